package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Limit is the most that an operator lets a tenant take in a second. Zero means no limit.
type Limit struct {
	Tenant   ids.TenantID `json:"tenant"`
	Requests uint32       `json:"requests"`
	Values   uint32       `json:"values"`
}

// Throttled is a tenant that was refused in about the last second, for taking too much.
type Throttled struct {
	Tenant  ids.TenantID `json:"tenant"`
	ByLimit bool         `json:"by_limit"` // Otherwise by its share of its group's values.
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

// throttlingNotes returns sentences that name the limited tenants and the throttled ones. They are not problems, because
// the cluster is doing what it should.
func (r Status) throttlingNotes() (notes []string) {
	throttled := func(byLimit bool) []ids.TenantID {
		return pick(r.Throttled, func(t Throttled) (ids.TenantID, bool) { return t.Tenant, t.ByLimit == byLimit })
	}
	if limited := r.Totals().Limits; limited > 0 {
		named := abridgeOf(List(r.Limits, func(l Limit) ids.TenantID { return l.Tenant }), limited)
		notes = append(notes, fmt.Sprintf("Limited by an operator: %s %s.", plural("tenant", limited), named))
	}
	note(&notes, "Being refused, for exceeding the limit: %s. `tso tenant limit` changes it.", "tenant", throttled(true))
	note(&notes, "Being refused, for taking over a fair share of the group's values: %s.", "tenant", throttled(false))
	return notes
}

// LimitOf returns a tenant's limit, or the zero Limit.
func (r Status) LimitOf(tenant ids.TenantID) Limit {
	return findSorted(r.Limits, tenant, func(l Limit) ids.TenantID { return l.Tenant })
}

// describeLimit adds a tenant's limit to its Detail, and says whether the tenant is being throttled.
func (r Status) describeLimit(d *Detail) {
	if limit := r.LimitOf(d.Tenant); limit.Tenant != 0 {
		d.Limit = &limit
		d.Summary += fmt.Sprintf(" The tenant is limited to %v.", d.Limit)
	}
	if slices.ContainsFunc(r.Throttled, func(t Throttled) bool { return t.Tenant == d.Tenant }) {
		d.Summary += " Some of its requests are being refused, because it takes too much."
	}
}
