package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Advance gives some tenants offsets that cover any advance up to their targets, even one that came just after the backup. A
// tenant need not be in the backup: its offset then waits for it to be created again.
func (b *Backup) Advance(targets map[ids.TenantID]stamp.Timestamp) *Error {
	if b.Offsets == nil {
		b.Offsets = map[ids.TenantID]stamp.Timestamp{}
	}
	for tenant, target := range targets {
		if offset := offsetFor(target, b.Time); offset > max(b.Offsets[tenant], b.archive().offsetOf(tenant), b.LeastOffset) {
			b.Offsets[tenant] = offset
		}
	}
	if len(b.Offsets) > MaxOffsets {
		return refuse("give the highest target without a tenant", "a cluster can advance %d different tenants at most", MaxOffsets)
	}
	return nil
}

// TargetAfter is AdvancedToAfter for a target that was given to Advance. The other backup may be dated as late as the old
// clocks could have read by now, and must give the tenant as great an offset.
func (b *Backup) TargetAfter(target, now stamp.Timestamp) stamp.Timestamp {
	return now + RestoreSlack + offsetFor(target, b.Time)
}

// hasOffsetsOf reports whether every tenant is at least as far advanced as in a backup.
func (c *Catalog) hasOffsetsOf(b *Backup) bool {
	for tenant, saved := range b.Offsets {
		if offset, _ := c.OffsetOf(tenant); offset < saved {
			return false
		}
	}
	return true
}
