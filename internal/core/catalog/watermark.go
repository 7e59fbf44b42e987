package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// A tenant that is created may have been deleted before, and must continue above its past. One watermark could stand for the
// pasts of all deleted tenants. But every creation lifts a group to it, so it would spread one group's lead to all the others.
// Each tenant's past therefore stays in the record of its deletion, and passes to the watermark only when that is dropped.

// keepPast records the deletion of some tenants, with their closing ceiling. It drops the oldest records if there is no room.
func (c *Catalog) keepPast(tenants []ids.TenantID, closing stamp.Timestamp) {
	if c.Version < version.CommandOutcomes {
		c.Watermark = max(c.Watermark, closing)
		return
	}
	c.HighestPast = max(c.HighestPast, closing)
	for _, tenant := range tenants {
		c.Deletions = append(c.Deletions, Deletion{Tenant: tenant, At: c.Time, Past: closing})
		c.deletions.add(tenant)
	}
	excess := max(0, len(c.Deletions)-maxDeletions)
	for _, dropped := range c.Deletions[:excess] {
		//plant:dropped-past drop
		c.Watermark = max(c.Watermark, dropped.Past)
		if c.Unrecorded != 0 {
			c.Unrecorded = max(c.Unrecorded, dropped.Past)
		}
	}
	c.Deletions = c.Deletions[excess:]
	c.deletions.drop(excess)
}

// pastOf returns a group value that none of some tenants had passed when it was last deleted.
func (c *Catalog) pastOf(tenants ...ids.TenantID) stamp.Timestamp {
	past := c.Watermark
	for _, tenant := range tenants {
		if at, found := c.lastDeletionOf(tenant); found {
			past = max(past, c.Deletions[at].Past)
		}
	}
	return past
}
