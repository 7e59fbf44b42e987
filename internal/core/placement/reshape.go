package placement

import (
	"fmt"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// A tenant is very busy if its rate is at least busyShare of the mean server's, busyTenants times the mean
	// tenant's, and minBusyRate requests a second.
	busyShare   = 0.5
	busyTenants = 10
	minBusyRate = 2 * QuietRate

	// Merging leaves at least minGroupsPerServer groups for each server, and makes no group heavy, so that load can
	// still be balanced.
	minGroupsPerServer = 8
)

// splitBusy gives a very busy tenant a group of its own, so that the other tenants of its group can be moved to other
// servers.
func (r *round) splitBusy() {
	c, rate := r.Catalog, 0.0
	for _, g := range r.groups {
		rate += g.rate // By the time that a tenant is measured, every server has reported.
	}
	busy := max(busyShare*rate/float64(len(r.donors)), busyTenants*rate/float64(c.Owners.Len()), minBusyRate)
	for _, s := range r.weighed {
		for _, g := range s.leads {
			if g.hottestLoad.rate < busy || !g.hottestLoad.measured() || !r.movable(g) {
				continue
			}
			if c.Owners.Of(g.hottest) == g.ID && c.TenantList(g.ID).Len() > 1 && r.withinBudget(catalog.Split) {
				// The group's rate is averaged over a longer time than the tenant's, so the two are not compared.
				reason := fmt.Sprintf("the tenant had %.0f requests a second, and a tenant is busy from %.0f", g.hottestLoad.rate, busy)
				r.start(g, catalog.Operation{Kind: catalog.Split, Tenants: []ids.TenantID{g.hottest}, Reason: reason})
			}
		}
	}
}

// mergeSmall merges small, quiet groups. A group that a split made is not merged while it has tenants.
func (r *round) mergeSmall() {
	surplus := len(r.groups) - minGroupsPerServer*len(r.servers)
	var (
		target  *group
		tenants int
		rate    float64
	)
	for _, g := range r.groups {
		if surplus <= 0 || !r.withinBudget(catalog.Merge) {
			return
		}
		if g.taken || g.weight == 0 || !g.measured() || g.rate > heavy*r.level || r.Now.Apart(max(g.Touched, g.Churned)) < stamp.Span(r.MergeAfter) {
			continue
		}
		switch size := r.Catalog.TenantList(g.ID).Len(); {
		case 2*size >= r.GroupSize, g.SplitFrom != 0 && size > 0:
		case target == nil || tenants+size > r.GroupSize || rate+g.rate > heavy*r.level:
			target, tenants, rate = g, size, g.rate
		default:
			reason := fmt.Sprintf("both were small and quiet, with %d and %d tenants", size, tenants)
			r.start(g, catalog.Operation{Kind: catalog.Merge, Target: target.ID, Reason: reason})
			target.taken = true
			tenants += size
			rate += g.rate
			surplus--
		}
	}
}
