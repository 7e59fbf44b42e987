package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// A Create above a distant target first announces an offset, and nothing cancels an announcement (see offsets.go). So
// the command cannot be undone, and must finish even if its operator gives up. Its new tenants wait in the queue of transfers,
// where they hold their places and keep other commands off. The entry that puts the last of their offsets in use makes them all.

// planCreations returns a transfer for each group that op gives new tenants. It has no seal, since they have no issuer yet.
func (c *Catalog) planCreations(op Operation) (transfers []*Transfer) {
	for _, share := range c.distribute(op) {
		transfers = append(transfers, op.from(share.Group, Operation{Tenants: share.Tenants, Target: share.Group, To: op.To}))
	}
	return transfers
}

// carryCreations makes the tenants of each command that waits for no more offsets.
func (c *Catalog) carryCreations() {
	waiting := map[uint64]bool{}
	for _, t := range c.Transfers {
		if t.Kind == Create && c.awaitsOffset(t) {
			waiting[t.ID] = true
		}
	}
	for _, t := range c.Transfers {
		if t.Kind == Create && !waiting[t.ID] {
			c.create(t.Operation)
			c.end(t, Outcome{})
		}
	}
	c.dropEnded()
}

// awaited returns a function that reports whether a command has yet to make a tenant. It holds until the catalog changes.
func (c *Catalog) awaited() func(ids.TenantID) bool {
	var queued map[ids.TenantID]bool // Filled at the first call, which most entries never make.
	return func(tenant ids.TenantID) bool {
		if queued == nil {
			queued = c.queuedCreations()
		}
		_, deferred := c.Creations[tenant]
		return deferred || queued[tenant]
	}
}

func (c *Catalog) queuedCreations() map[ids.TenantID]bool {
	queued := map[ids.TenantID]bool{}
	for _, t := range c.Transfers {
		if t.Kind != Create {
			continue
		}
		for _, tenant := range t.Tenants {
			queued[tenant] = true
		}
	}
	return queued
}

// The rest of this file is for commands that began below version.CarriedCommands. There the catalog remembers only the tenants
// that need an offset, makes each in the Saved entry that follows, and leaves the rest to a further attempt: see remainderOf.

// Creation says how to make a tenant that waits for its offset.
type Creation struct {
	_      struct{} `cbor:",toarray"`
	Target ids.GroupID
	Above  stamp.Timestamp
}

// deferCreations remembers those tenants in needs that op has yet to make.
func (c *Catalog) deferCreations(op Operation, needs []need) {
	for _, need := range needs {
		if c.Owners.Of(need.tenant) != 0 {
			continue
		}
		if c.Creations == nil {
			c.Creations = map[ids.TenantID]Creation{}
		}
		c.Creations[need.tenant] = Creation{Target: op.Target, Above: max(op.To, c.Creations[need.tenant].Above)}
	}
}

// homesToCome returns how many groups the tenants that op would defer can end up in. The attempt that finds those tenants made
// has a transfer for each such group, and by then it is too late to refuse the command.
func (c *Catalog) homesToCome(op Operation, needs []need) int {
	if c.Version >= version.CarriedCommands {
		return 0
	}
	deferred := 0
	for _, need := range needs {
		if c.Owners.Of(need.tenant) == 0 {
			deferred++
		}
	}
	if op.Target != 0 {
		return min(deferred, 1)
	}
	return min(deferred, MaxCommandGroups)
}

// cancelCreations keeps tenants that an operator has deleted from being made by an earlier command.
func (c *Catalog) cancelCreations(tenants []ids.TenantID) {
	for _, tenant := range tenants {
		delete(c.Creations, tenant)
	}
	c.mayArchive(tenants...)
}

// finishCreations makes the tenants whose offsets have come into use.
func (c *Catalog) finishCreations() {
	ready := map[Creation][]ids.TenantID{}
	for tenant, creation := range c.Creations {
		if c.announced[tenant] {
			continue
		}
		delete(c.Creations, tenant)
		c.mayArchive(tenant) // In case it cannot be made.
		if c.Owners.Of(tenant) == 0 {
			ready[creation] = append(ready[creation], tenant)
		}
	}
	inOrder := func(a, b Creation) int { return cmp.Or(cmp.Compare(a.Above, b.Above), cmp.Compare(a.Target, b.Target)) }
	for _, creation := range slices.SortedFunc(maps.Keys(ready), inOrder) {
		op := Operation{Kind: Create, Tenants: sortedSet(ready[creation]), Target: creation.Target, To: creation.Above}
		if !c.canCreate(op) {
			op.Target = 0 // The group has meanwhile filled up, or is being merged away.
		}
		if op.Target != 0 || c.canCreate(op) {
			c.create(op)
		}
	}
}

func (c *Catalog) canCreate(op Operation) bool {
	_, err := c.planTransfers(op)
	return err == nil && c.checkConflicts(op) == nil
}
