// Package view holds what a server follows of the catalog: the records of servers, groups and store members, and the deltas that
// change them. The catalog embeds a View, and alone decides how it changes. Start with records.go.
package view

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/owners"
)

// View is the part of the catalog that says which group owns each tenant and which server leads each group. Every
// server keeps a view by applying deltas. A view's ceilings may be out of date, which is safe because an old ceiling
// is lower. So may the floors and seals of the groups that other servers lead: see brief.go.
type View struct {
	Cluster ids.ClusterID
	Version version.Cluster // The rules and formats that are in force; see catalog/upgrade.go.
	Changed ids.Position    // The last entry that changed the view.
	Servers map[ids.Address]*Server
	Groups  map[ids.GroupID]*Group
	Owners  owners.Table

	Membership Membership // The store's members.
	Drill      bool       // See Catalog.IsDrill.

	Offsets     map[ids.TenantID]Offset // The tenants that have been advanced; see catalog/offsets.go.
	LeastOffset stamp.Timestamp         // A lower bound on every tenant's offset. Only a restore sets one.
	// HighestArchived is the highest of the offsets that have left Offsets; see catalog/archive.go.
	HighestArchived stamp.Timestamp

	RevokedKeys KeyList
	Limits      map[ids.TenantID]Rates // The tenants that an operator has limited.
}

// New returns an empty view.
func New() View {
	return View{
		Servers: map[ids.Address]*Server{},
		Groups:  map[ids.GroupID]*Group{},
		Offsets: map[ids.TenantID]Offset{},
		Limits:  map[ids.TenantID]Rates{},
	}
}

// GroupOf returns the group that owns a tenant, or nil.
func (v *View) GroupOf(tenant ids.TenantID) *Group { return v.Groups[v.Owners.Of(tenant)] }

// Incarnation returns the record of one incarnation, or nil if the address has no record or another incarnation's.
func (v *View) Incarnation(address ids.Address, incarnation ids.Incarnation) *Server {
	if s := v.Servers[address]; s != nil && s.Incarnation == incarnation {
		return s
	}
	return nil
}

// ServersWhere returns the servers that match, by address. A nil match takes all.
func (v *View) ServersWhere(match func(*Server) bool) []*Server {
	return sortedWhere(v.Servers, match, func(a, b *Server) int { return cmp.Compare(a.Address, b.Address) })
}

// sortedWhere returns a map's matching values in order, so that no decision depends on Go's random map order.
func sortedWhere[K comparable, V any](all map[K]V, match func(V) bool, order func(a, b V) int) []V {
	var found []V
	for _, v := range all {
		if match == nil || match(v) {
			found = append(found, v)
		}
	}
	slices.SortFunc(found, order)
	return found
}

// SetLimit gives a tenant its limits, or removes them if rates is zero.
func (v *View) SetLimit(tenant ids.TenantID, rates Rates) {
	if rates == (Rates{}) {
		delete(v.Limits, tenant)
	} else {
		v.Limits[tenant] = rates
	}
}

// OffsetOf returns what must be added to a group's values for a tenant that exists, and whether the tenant is suspended.
func (v *View) OffsetOf(tenant ids.TenantID) (offset stamp.Timestamp, suspended bool) {
	record := v.Offsets[tenant]
	return max(v.LeastOffset, record.InUse), record.Suspended
}
