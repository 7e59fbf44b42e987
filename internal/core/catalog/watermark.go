package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// A tenant that is created may have been deleted before, and must continue above its past. One watermark stands for the pasts of
// nearly all deleted tenants. But every creation lifts a group to it, so it would spread one group's lead to all the others.
// A tenant that is deleted ahead of the clock therefore has a record of its own, until the clock has caught up.

// maxDeletedAhead bounds those records. It has room for 100 deletions a second through the longest lead, though every group has it.
const maxDeletedAhead = 1024

// keepPast remembers the closing ceiling of tenants that are being deleted.
func (c *Catalog) keepPast(tenants []ids.TenantID, closing stamp.Timestamp) {
	present := c.Time + timeMargin
	for tenant, past := range c.DeletedAhead {
		if past <= present {
			c.Watermark = max(c.Watermark, past)
			delete(c.DeletedAhead, tenant)
		}
	}
	if closing <= present || len(c.DeletedAhead)+len(tenants) > maxDeletedAhead || c.Version < version.ClosingCeilings {
		c.Watermark = max(c.Watermark, closing)
		return
	}
	if c.DeletedAhead == nil {
		c.DeletedAhead = map[ids.TenantID]stamp.Timestamp{}
	}
	for _, tenant := range tenants {
		c.DeletedAhead[tenant] = closing
	}
}

// pastOf returns a group value that none of some tenants had passed when it was last deleted.
func (c *Catalog) pastOf(tenants ...ids.TenantID) stamp.Timestamp {
	past := c.Watermark
	for _, tenant := range tenants {
		past = max(past, c.DeletedAhead[tenant])
	}
	return past
}
