package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
)

// Rates is the most that an operator lets a tenant take in a second. Zero means no limit. Limits are kept by tenant, so no
// transfer between groups needs to carry them.
type Rates struct {
	_                struct{} `cbor:",toarray"`
	Requests, Values uint32
}

// checkLimit returns an error if op would limit too many tenants.
func (c *Catalog) checkLimit(op Operation) *Error {
	limited := len(c.Limits)
	for _, tenant := range op.Tenants {
		if _, found := c.Limits[tenant]; !found && op.Rates != (Rates{}) {
			limited++
		}
	}
	if limited > MaxLimits {
		return refuse("remove the limits of some others", "a cluster can limit %d tenants at most", MaxLimits)
	}
	return nil
}

// setLimits gives tenants new limits, or removes their limits if rates is zero.
func (c *Catalog) setLimits(tenants []ids.TenantID, rates Rates) {
	for _, tenant := range tenants {
		if c.Limits[tenant] != rates {
			c.setLimit(tenant, rates)
			c.change.Limits[tenant] = rates
		}
	}
}

func (v *View) setLimit(tenant ids.TenantID, rates Rates) {
	if rates == (Rates{}) {
		delete(v.Limits, tenant)
	} else {
		v.Limits[tenant] = rates
	}
}
