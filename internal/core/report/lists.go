package report

import (
	"cmp"
	"fmt"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Tenant is one row of a list of tenants.
type Tenant struct {
	ID       ids.TenantID `json:"id"`
	Group    ids.GroupID  `json:"group"`
	Primary  ids.Address  `json:"primary"`
	OffsetMS uint64       `json:"offset_ms"`
}

// GroupsOf returns the subject's groups: all of them, one of them, or those that a server is primary of.
func (r Status) GroupsOf(s Subject) ([]Group, error) {
	if _, err := r.Detail(s); err != nil {
		return nil, err
	}
	return where(r.Groups, func(g Group) bool {
		return (s.Group == 0 || g.ID == s.Group) && (s.Server == "" || g.Primary == s.Server)
	}), nil
}

// TenantsOf returns the tenants of the subject's groups, in order.
func (r Status) TenantsOf(s Subject) (tenants []Tenant, _ error) {
	groups, err := r.GroupsOf(s)
	for _, g := range groups {
		for _, id := range g.Tenants {
			tenants = append(tenants, Tenant{id, g.ID, g.Primary, r.OffsetOf(id).OffsetMS})
		}
	}
	return sortedBy(tenants, func(t Tenant) ids.TenantID { return t.ID }), err
}

func (t Tenant) row() (header, cells string) {
	advanced := "-"
	if t.OffsetMS != 0 {
		advanced = Brief(int64(min(t.OffsetMS, centuryMS)))
	}
	return "TENANT\tGROUP\tPRIMARY\tADVANCED BY", fmt.Sprintf("%d\t%d\t%s\t%s", t.ID, t.Group, cmp.Or(t.Primary, "-"), advanced)
}
