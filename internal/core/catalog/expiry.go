package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// A deleted tenant keeps its offset, so that it continues above its past if it is created again. Once real time has passed its
// last timestamp, the watermark can stand for that past, and the offset is needless. Such offsets are dropped only when a command
// needs their room, so that a cluster which stays within MaxOffsets never lowers one.

// notePastOfAdvanced remembers the closing ceiling of those tenants that are being deleted and have offsets.
func (c *Catalog) notePastOfAdvanced(tenants []ids.TenantID, past stamp.Timestamp) {
	if c.Version < version.ExpiringOffsets {
		return
	}
	for _, tenant := range tenants {
		if _, advanced := c.Offsets[tenant]; !advanced {
			continue
		}
		if c.PastOfAdvanced == nil {
			c.PastOfAdvanced = map[ids.TenantID]stamp.Timestamp{}
		}
		c.PastOfAdvanced[tenant] = past
	}
}

// renewPastOfAdvanced falls back on the watermark, where the log may not show all of a tenant's past. Before a restart or a restore
// the tenant may have been created again, and served, in entries that are lost.
func (c *Catalog) renewPastOfAdvanced() {
	for tenant := range c.Offsets {
		if c.Owners.Of(tenant) == 0 {
			c.notePastOfAdvanced([]ids.TenantID{tenant}, c.pastOf(tenant))
		}
	}
}

// lastValueOf returns a group value above which a deleted tenant would continue in order, without an offset of its own.
func (c *Catalog) lastValueOf(tenant ids.TenantID) stamp.Timestamp {
	return c.PastOfAdvanced[tenant] + c.Offsets[tenant].InUse.Past(c.LeastOffset)
}

// offsetsToExpire returns, in no order, the needless offsets, if those in needs do not fit beside them. It spares op's own tenants,
// whose needs were worked out with their offsets.
func (c *Catalog) offsetsToExpire(op Operation, needs []need) (needless []ids.TenantID) {
	if len(needs) == 0 || len(c.Offsets)+len(needs) <= MaxOffsets {
		return nil
	}
	for tenant := range c.PastOfAdvanced {
		_, pending := c.Creations[tenant]
		if c.lastValueOf(tenant) <= c.Time && !pending && !c.announced[tenant] && !contains(op.Tenants, tenant) {
			needless = append(needless, tenant)
		}
	}
	return needless
}

func (c *Catalog) makeRoomForOffsets(op Operation, needs []need) {
	for _, tenant := range sortedSet(c.offsetsToExpire(op, needs)) {
		c.Watermark = max(c.Watermark, c.lastValueOf(tenant))
		delete(c.PastOfAdvanced, tenant)
		delete(c.Offsets, tenant)
		delete(c.change.Offsets, tenant)
		c.change.ExpiredOffsets = append(c.change.ExpiredOffsets, tenant)
	}
}
