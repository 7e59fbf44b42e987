package view

import "github.com/ledgerline/tso/internal/core/owners"

// Among millions of tenants, each scattered one that a delta names costs a leaf of the table. A hundred thousand would hold a
// server up for longer than its lease. But a table never changes, so the next one can be made while the server uses the last.

// minPrepared is how many tenants some deltas must name to be worth that. So many take about a millisecond.
const minPrepared = 256

// preparedOwners is the table that a delta makes of another.
type preparedOwners struct{ from, to owners.Table }

// NameManyTenants reports whether some deltas should be given to PrepareOwners.
func NameManyTenants(deltas []Delta) bool {
	count := 0
	for i := range deltas {
		for _, owned := range deltas[i].Owners {
			count += len(owned.Tenants)
		}
	}
	return count >= minPrepared
}

// PrepareOwners does most of the work of following some deltas, and moves v past them. Only its Changed and Owners are
// used, and it may be a copy of a view that is in use. If that view's owners change meanwhile, Follow does the work again.
func (v *View) PrepareOwners(deltas []Delta) {
	for i := range deltas {
		d := &deltas[i]
		if !v.canFollow(d) {
			continue
		}
		if d.Table != nil || d.Whole {
			v.Owners = d.Table.Table()
		}
		from := v.Owners
		v.Own(d.Owners)
		v.Changed, d.prepared = d.Position, &preparedOwners{from, v.Owners}
	}
}
