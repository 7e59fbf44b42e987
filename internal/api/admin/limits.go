package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Limit is the most that an operator lets a tenant take in a second. Zero means no limit.
type Limit struct {
	Tenant   uint64 `json:"tenant"`
	Requests uint32 `json:"requests"`
	Values   uint32 `json:"values"`
}

// Throttled is a tenant that was refused in about the last second, for taking too much.
type Throttled struct {
	Tenant  uint64 `json:"tenant"`
	ByLimit bool   `json:"by_limit"` // Otherwise by its share of its group's values.
}

func limitsOf(p *tsov1.StatusResponse) []Limit {
	return list(p.Limits, func(l *tsov1.Limit) Limit { return Limit{l.Tenant, l.Requests, l.Values} })
}

// throttledOf lists each throttled tenant once, though several servers may name it.
func throttledOf(p *tsov1.StatusResponse) []Throttled {
	all := list(p.Throttled, func(t *tsov1.Throttled) Throttled { return Throttled{t.Tenant, t.ByLimit} })
	slices.SortStableFunc(all, func(a, b Throttled) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return slices.CompactFunc(all, func(a, b Throttled) bool { return a.Tenant == b.Tenant })
}

// String words the limit: "100 requests and 5000 values a second".
func (l Limit) String() string {
	var rates []string
	if l.Requests != 0 {
		rates = append(rates, Count(int(l.Requests), "request"))
	}
	if l.Values != 0 {
		rates = append(rates, Count(int(l.Values), "value"))
	}
	return strings.Join(rates, " and ") + " a second"
}

// throttlingNotes returns sentences that name the limited tenants and the throttled ones. They are not Faults, because
// the cluster is doing what it should.
func (r Report) throttlingNotes() (notes []string) {
	throttled := func(byLimit bool) []uint64 {
		return pick(r.Throttled, func(t Throttled) (uint64, bool) { return t.Tenant, t.ByLimit == byLimit })
	}
	note(&notes, "Limited by an operator: %s.", "tenant", list(r.Limits, func(l Limit) uint64 { return l.Tenant }))
	note(&notes, "Being refused, for exceeding the limit: %s. `tso tenant limit` changes it.", "tenant", throttled(true))
	note(&notes, "Being refused, for taking over a fair share of the group's values: %s.", "tenant", throttled(false))
	return notes
}

// describeLimit adds a tenant's limit to its Detail, and says whether the tenant is being throttled.
func (r Report) describeLimit(d *Detail) {
	if at := slices.IndexFunc(r.Limits, func(l Limit) bool { return l.Tenant == d.Tenant }); at >= 0 {
		d.Limit = &r.Limits[at]
		d.Summary += fmt.Sprintf(" The tenant is limited to %v.", d.Limit)
	}
	if slices.ContainsFunc(r.Throttled, func(t Throttled) bool { return t.Tenant == d.Tenant }) {
		d.Summary += " Some of its requests are being refused, because it takes too much."
	}
}
