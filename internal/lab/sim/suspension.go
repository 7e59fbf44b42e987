package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// An advance is first announced in the log and then put to use. A restart of the store that finds an advance
// between the two steps suspends the tenant until every store member has saved the announcement. That is the one
// case in which the judge lets a tenant wait for over 10 s.

const suspensionPoll = 100 * ms

// suspensions tracks the tenants that have been suspended since the healing.
type suspensions struct {
	tenants map[ids.TenantID]bool
	missing []*Machine // The store members that were not healed.
	undo    []func()   // The functions that end the missing members' faults.
}

// watchSuspensions notes the tenants that are suspended while an unhealed member may be unable to save the log.
func (r *run) watchSuspensions() {
	c, s := r.Catalog(), &r.suspensions
	lagging := func(m *Machine) bool {
		return !m.running() || r.hasLinkFault(m, r.Members) || m.drive.last().Before(c.Applied)
	}
	for _, record := range c.Announcements() {
		if !record.Suspended || !slices.ContainsFunc(s.missing, lagging) {
			continue
		}
		// The judge does not trust the catalog here: an operator must really have begun an advance that may not have
		// finished.
		if !r.judge.advances[record.Tenant].unconfirmed() && !r.judge.excused {
			r.failf("needless suspension: every advance of tenant %d was confirmed", record.Tenant)
		}
		s.tenants[record.Tenant] = true
	}
	r.After(suspensionPoll, r.watchSuspensions)
}

// endSuspensions heals the missing members, and demands service for the tenants that waited for them.
func (r *run) endSuspensions(servers []*Machine) {
	s := &r.suspensions
	if len(s.tenants) == 0 || r.failure != nil {
		return
	}
	tenants := slices.Sorted(maps.Keys(s.tenants))
	r.tracef("tenants %v were suspended", tenants)
	for _, undo := range s.undo {
		undo()
	}
	r.heal(s.missing)
	r.suspended, s.missing = true, nil
	clear(s.tenants)
	r.demand(recoveryLimit, tenants, []*Machine{r.NewClient()}, nil, servers)
}

// advances is what operators have asked for one tenant, by `advance` or by `create --above`.
type advances struct {
	ahead     time.Duration // The furthest that any advance reached beyond the store's time.
	begun     int
	confirmed []confirmedAdvance
}

func (a advances) unconfirmed() bool { return a.begun > len(a.confirmed) }
