package catalog

import (
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Rates is the most that an operator lets a tenant take in a second. Zero means no limit.
type Rates struct {
	_                struct{} `cbor:",toarray"`
	Requests, Values uint32
}

// TenantLimit is the record of a tenant that an operator has limited. The record is kept by tenant, so no transfer
// between groups needs to carry it. In a delta, zero Rates remove the record.
type TenantLimit struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	Rates  Rates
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
			record := TenantLimit{Tenant: tenant, Rates: rates}
			c.followLimit(record)
			c.change.limits = append(c.change.limits, record)
		}
	}
}

func (v *View) followLimit(record TenantLimit) {
	if record.Rates == (Rates{}) {
		delete(v.Limits, record.Tenant)
	} else {
		v.Limits[record.Tenant] = record.Rates
	}
}

// SortedLimits returns a record for each of some limits, by tenant.
func SortedLimits(limits map[ids.TenantID]Rates) []TenantLimit {
	records := slices.Grow([]TenantLimit(nil), len(limits))
	for _, tenant := range slices.Sorted(maps.Keys(limits)) {
		records = append(records, TenantLimit{Tenant: tenant, Rates: limits[tenant]})
	}
	return records
}
