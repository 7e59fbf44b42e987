package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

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

// TenantsOf returns the tenants of some groups, in order.
func (r Status) TenantsOf(groups []Group) []Tenant {
	tenants := []Tenant{}
	for _, g := range groups {
		for _, id := range g.Tenants {
			tenants = append(tenants, Tenant{id, g.ID, g.Primary, r.OffsetOf(id).OffsetMS})
		}
	}
	slices.SortFunc(tenants, func(a, b Tenant) int { return cmp.Compare(a.ID, b.ID) })
	return tenants
}

// TenantsText formats a list of tenants for a person.
func TenantsText(tenants []Tenant) string {
	return wholeTable("There are no such tenants.", "TENANT\tGROUP\tPRIMARY\tADVANCED BY", tenants, func(t Tenant) string {
		advanced := "-"
		if t.OffsetMS != 0 {
			advanced = Brief(int64(min(t.OffsetMS, centuryMS)))
		}
		return fmt.Sprintf("%d\t%d\t%s\t%s", t.ID, t.Group, cmp.Or(t.Primary, "-"), advanced)
	})
}

// GroupsText formats a list of groups for a person.
func GroupsText(groups []Group) string {
	return wholeTable("There are no such groups.", groupHeader, groups, Group.row)
}

// ServersText formats a list of servers for a person.
func ServersText(servers []Server) string {
	return wholeTable("No server has registered.", serverHeader, servers, Server.row)
}

// MembersText formats a list of store members for a person.
func MembersText(members []Member) string { return wholeTable("", memberHeader, members, Member.row) }

func wholeTable[T any](none, header string, items []T, row func(T) string) string {
	return cmp.Or(strings.TrimPrefix(aligned(func(w io.Writer) { table(w, header, items, 0, row) }), "\n"), none)
}
