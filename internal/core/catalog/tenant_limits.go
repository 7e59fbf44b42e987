package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// checkLimit returns an error if op would limit too many tenants.
func (c *Catalog) checkLimit(op Operation) *Error {
	limited := len(c.Limits)
	for _, tenant := range op.Tenants {
		if _, found := c.Limits[tenant]; !found && op.Rates != (view.Rates{}) {
			limited++
		}
	}
	if limited > len(c.Limits) && limited+c.Cells.Expected() > MaxLimits {
		return refuse("remove the limits of some others", "a cluster can limit %d tenants at most", MaxLimits)
	}
	return nil
}

// setLimits gives tenants new limits, or removes their limits if rates is zero.
func (c *Catalog) setLimits(tenants []ids.TenantID, rates view.Rates) {
	for _, tenant := range tenants {
		if c.Limits[tenant] != rates {
			c.SetLimit(tenant, rates)
			c.change.Limits[tenant] = rates
		}
	}
}
