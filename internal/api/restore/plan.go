package restore

import (
	"fmt"
	"maps"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// maxNamed is how many tenants a value that is printed may add. Beyond that it advances every tenant.
const maxNamed = 100

// plan is what a restore will do. Every check, the receipt and the advice go by its leads, and never by the words that led to them.
type plan struct {
	file  *catalog.Backup
	given Advances
	now   stamp.Timestamp // By the new store's clocks.

	sent  *catalog.Backup // With to, what the store is asked to restore.
	to    stamp.Timestamp
	leads catalog.Leads
}

func newPlan(file *catalog.Backup, given Advances, now stamp.Timestamp) (plan, error) {
	sent, to, refusal := file.WithAdvances(given.Any, given.Tenants)
	if refusal != nil {
		return plan{}, refusal
	}
	return plan{file: file, given: given, now: now, sent: sent, to: to, leads: sent.Leads(to, now)}, nil
}

// keepGroupsLead gives the groups a lead that they had in an earlier cluster. No offset can stand in for that, since a tenant
// that was advanced there has had both. And unlike an offset, it is worked off.
func (p *plan) keepGroupsLead(lead stamp.Timestamp) {
	if lead > p.leads.Groups {
		p.sent, p.leads.Groups = p.sent.WithGroupsLead(lead, p.now), lead
	}
}

// evidence shows how far ahead the tenants have been in an earlier cluster.
type evidence struct {
	leads    catalog.Leads
	furthest stamp.Timestamp // The lead of some tenant, which need not be among those.

	what, unless string // Where it comes from, and how the operator can set it aside.
}

// shortfall is how much more lead a plan must give: to every tenant, and to some.
type shortfall struct {
	all     stamp.Timestamp
	tenants map[ids.TenantID]stamp.Timestamp
}

func newShortfall() *shortfall { return &shortfall{tenants: map[ids.TenantID]stamp.Timestamp{}} }

// add makes s cover what some leads lack of some evidence, and reports whether they lack anything.
func (s *shortfall) add(leads catalog.Leads, e evidence) (lacks bool) {
	const unlisted = 0 // No tenant has this ID.
	// A greater lead of the groups makes up for no offset. It may shrink by the second, and no value would stay enough.
	leads.Groups = min(leads.Groups, e.leads.Groups)
	all := e.leads.Of(unlisted).Past(leads.Of(unlisted))
	if e.furthest != 0 && e.furthest > max(leads.Furthest(), e.leads.Furthest()) {
		all = e.furthest - leads.Of(unlisted)
	}
	s.all, lacks = max(s.all, all), all > 0
	for tenant := range e.leads.Tenants {
		if more := e.leads.Of(tenant).Past(leads.Of(tenant)); more > 0 {
			s.tenants[tenant], lacks = max(s.tenants[tenant], more), true
		}
	}
	return lacks
}

// check returns an error unless the plan covers all of some evidence. The error has one value of --advanced-to that does.
func (p plan) check(all []evidence) error {
	if err := p.lacks(all); err != nil {
		return fmt.Errorf("nothing was restored, since %w", err)
	}
	return nil
}

func (p plan) lacks(all []evidence) error {
	short := newShortfall()
	var what, unless string
	for _, e := range all {
		if short.add(p.leads, e) {
			what, unless = what+"\n  "+e.what, unless+"\n  "+e.unless
		}
	}
	if what == "" {
		return nil
	}
	return fmt.Errorf("timestamps would go back:%s\ngive --advanced-to %v; or else:%s", what, p.covering(short), unless)
}

// covering returns the value of --advanced-to that makes up for a shortfall.
func (p plan) covering(short *shortfall) Advances {
	maps.DeleteFunc(short.tenants, func(_ ids.TenantID, more stamp.Timestamp) bool { return more <= short.all })
	if len(short.tenants) > maxNamed {
		for _, more := range short.tenants {
			short.all = max(short.all, more)
		}
		clear(short.tenants)
	}
	from, raised := p.file.CompleteUntil(), p.file.OffsetFor(p.given.Any) // The store adds that to each tenant's offset.
	_, value := p.given.split(from)
	if short.all > 0 {
		value.Any = from + raised + short.all
	}
	for tenant, more := range short.tenants {
		value.Tenants[tenant] = from + p.leads.OffsetOf(tenant).Past(raised) + more - short.all
	}
	return value
}

// after returns what a restore of another backup of the old cluster must be given, if it cannot see this one's receipt. That
// is nothing unless this restore goes beyond its file. The other may be dated as late as the old clocks could have read by now.
func (p plan) after() Advances {
	_, ahead := p.given.split(p.file.CompleteUntil())
	switch ofAll := p.sent.Advances(p.to); {
	case !ofAll && ahead.isEmpty():
		return Advances{}
	case ofAll || len(p.leads.Tenants) > maxNamed+len(ahead.Tenants):
		return Advances{Any: p.sent.AdvancedToAfter(p.to, p.now)}
	}
	for tenant, offset := range p.leads.Tenants {
		ahead.Tenants[tenant] = p.now + catalog.RestoreSlack + offset
	}
	return ahead
}

// adviceAfter says what a restore that amounts to an advance means for any later restore of another backup. That one would
// add the old cluster's least offset and its backup's age to a value for every tenant, and refuse a sum above stamp.Max.
func adviceAfter(after Advances, leastOffset stamp.Timestamp, ofAll bool) string {
	switch {
	case after.isEmpty():
		return ""
	case after.Any != 0 && leastOffset+stamp.Ancient > stamp.Max.Past(after.Any):
		return fmt.Sprintf(advancedPastTheLimit, after)
	case ofAll:
		return fmt.Sprintf(advancedByRestore, "every tenant", after)
	}
	return fmt.Sprintf(advancedByRestore, "some tenants", after)
}

const advancedByRestore = `
this restore advances %s: if you ever restore another backup of the old cluster, give --advanced-to %v`

const advancedPastTheLimit = `
this restore amounts to an advance to %v, which a restore of another backup of the old cluster may have to refuse:
no lower value is safe, so keep this file`
