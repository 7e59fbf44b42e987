package catalog

import (
	"fmt"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/view"
)

// A tenant arrives much as it is created above a value. Its offset is announced when its ID is reserved, so that it is in use
// before the tenant stops at the source, and the arrival takes one entry.

func (h host) Prepare(offer cells.Record, far bool) cells.Refusal {
	expected, terms := h.Cells.Expected()+cells.Batch, offer.Move.Terms
	switch tenants := h.Owners.Len() + len(h.queued) + expected; {
	case tenants > min(h.maxTenants()-h.movesAsTenants(), len(h.Groups)*MaxGroupTenants):
		return cells.NoRoom
	case ratesOf(terms) != (view.Rates{}) && len(h.Limits)+expected > MaxLimits:
		return cells.NoRoomForLimit
	case (far || h.needsPlace(offer.Tenant, terms.Offset)) && len(h.Offsets)+expected > MaxOffsets:
		return cells.NoRoomForOffset
	case !h.bringOffset(offer.Tenant, terms.Offset):
		return cells.NotYet
	}
	return cells.Welcome
}

func (h host) Settle() { h.settleMoves() }

func (h host) StartOver() { h.withholdAgain() }

// needsPlace reports whether a tenant would add a record to Offsets, if it had at least some offset.
func (c *Catalog) needsPlace(tenant ids.TenantID, offset stamp.Timestamp) bool {
	_, recorded := c.Offsets[tenant]
	return !recorded && (offset > c.LeastOffset || c.isArchived(tenant))
}

// bringOffset takes the next step toward giving a tenant at least some offset, and reports whether that is in use.
func (c *Catalog) bringOffset(tenant ids.TenantID, offset stamp.Timestamp) (inUse bool) {
	if c.needsPlace(tenant, offset) && len(c.Offsets) >= MaxOffsets {
		return false
	}
	c.recallOffsets([]ids.TenantID{tenant})
	if present, _ := c.OffsetOf(tenant); present >= offset {
		return true
	}
	if record := c.OffsetRecord(tenant); offset > record.Announced {
		record.Announced, record.AnnouncedAt, record.Term, record.Withdrawn = offset, c.Applied.Revision, c.Applied.Term, false
		c.setOffset(tenant, record)
	}
	return false
}

// settleMoves ends the withholding of a restored cell's tenants if it can, and then creates and deletes the next of those tenants
// that disagree with their moves. What must wait is left for a later Exchange, which the leader sees to.
func (c *Catalog) settleMoves() {
	//plant:cells-trusted-unasked cond = false
	if c.awaitsTrust() {
		return
	}
	if tenants, untold, released := c.Cells.Release(); released {
		//plant:pasts-restore-ignores-losses value = untold[:0]
		for _, lost := range untold {
			c.raiseAboveLoss(lost, tenants)
		}
		lists := tenants.Lists(MaxGroups)
		c.populate(tenants, func(id ids.GroupID) owners.List { return lists[id] })
		c.change.forceDelta = true
		c.record(Event{Kind: MoveEvent, What: "began to serve the restored tenants", Reason: "no other cell is left to ask"})
	}
	if c.Cells.Withholding || c.Cells.Due.Len() == 0 {
		return
	}
	var coming, going, gone []ids.TenantID
	inTransfer := c.tenantsInTransfer()
	for _, tenant := range c.Cells.Due.First(4 * cells.Batch) {
		switch {
		case inTransfer[tenant]:
		case c.Cells.Moves.Of(tenant).To == cells.Here:
			coming = append(coming, tenant)
		case c.Owners.Of(tenant) != 0:
			going = append(going, tenant)
		default:
			gone = append(gone, tenant)
		}
	}
	c.arrive(coming)
	c.queueDepartures(0, cells.Here, going)
	c.forgetTenants(gone)
	c.Cells.Settled(gone)
}

// awaitsTrust reports whether a restored cell has been told of one that it cannot ask yet.
func (c *Catalog) awaitsTrust() bool {
	return c.Version >= version.RestoresAwaitTrust && c.Cells.Withholding && len(c.Cells.Awaited()) > 0
}

// arrive creates those of some tenants that can start above their past without a longer lift of their groups than a failover's.
func (c *Catalog) arrive(coming []ids.TenantID) {
	reach, limits := max(c.Horizon.Time+Lead, c.Watermark), len(c.Limits)
	pastOf := func(tenant ids.TenantID) stamp.Timestamp {
		//plant:cells-offset-left-behind drop term2
		return c.Cells.Cells[cells.Here].Floor + c.Cells.Moves.Of(tenant).Terms.Offset
	}
	var setBack stamp.Timestamp // The reach stands still for so long.
	if c.Version >= version.ArrivalsOutrunSteps {
		//plant:cells-arrival-awaits-clock drop
		setBack = c.Horizon.Time.Past(c.Time)
	}
	var ready []ids.TenantID
	for _, tenant := range coming {
		terms := c.Cells.Moves.Of(tenant).Terms
		//plant:cells-offset-left-behind cond = false
		if !c.bringOffset(tenant, terms.Offset) {
			continue
		}
		floor := c.floorFor(tenant, pastOf(tenant))
		if floor > reach && floor+setBack > reach+cells.MaxLift { // This cell's clocks have gone back since it made room.
			c.bringOffset(tenant, min(offsetFor(pastOf(tenant), c.Horizon.Time), stamp.Max+1))
		}
		if _, limited := c.Limits[tenant]; !limited && ratesOf(terms) != (view.Rates{}) {
			if limits == MaxLimits {
				continue
			}
			limits++
		}
		if floor <= reach {
			ready = append(ready, tenant)
		}
	}
	op := Operation{Kind: Create, Tenants: ready, Automatic: true}
	if _, err := c.planCreate(op); err != nil || len(ready) == 0 {
		return
	}
	c.create(op)
	for _, tenant := range ready {
		//plant:cells-arrives-below drop
		c.liftAbove(c.GroupOf(tenant), []ids.TenantID{tenant}, pastOf(tenant))
		c.setLimits([]ids.TenantID{tenant}, ratesOf(c.Cells.Moves.Of(tenant).Terms))
	}
	c.Cells.Settled(ready)
	c.record(Event{Kind: MoveEvent, What: fmt.Sprintf("receive %s from another cell", someTenants(ready)), By: "cell", Tenants: ready, Churn: true})
}

// withholdAgain is for a cell that has given up some commands as lost, or a whole later cluster. Those may be its half of a move, so it
// serves no tenant until it has asked the other cells, as after a restore.
func (c *Catalog) withholdAgain() {
	if len(c.Groups) == 0 || len(c.Cells.Cells) < 2 {
		return
	}
	for _, t := range c.Transfers {
		if len(t.Tenants) == 0 && t.Kind != Merge {
			continue
		}
		if t.Sealed != 0 {
			c.unseal(t)
		}
		c.end(t, Outcome{Err: refuse("give it anew", "the %s was under way when the store went back", t.Kind)})
	}
	c.dropEnded()
	c.Unrecorded = 0 // The lost entries may have had any tenant.
	c.Cells.StartOver(c.host(), c.Owners)
	c.populate(owners.Table{}, func(ids.GroupID) owners.List { return owners.List{} })
	c.settleMoves()
}

// foundCell gives a cluster that has just laid out its groups its place among the cells. It reports whether the tenants are
// withheld. A drill takes no cell's place, and asks none.
func (c *Catalog) foundCell(op Operation, saved cells.State, tenants owners.Table) (withheld bool) {
	if !c.hasCells() || c.IsDrill() {
		c.Cells = cells.State{}
		return false
	}
	var recollected []cells.Contact
	if op.Cell != nil {
		recollected = op.Cell.Recollected
	}
	c.Cells.Found(c.host(), saved, recollected, tenants)
	c.Cells.UndoRenewals(c.isRevoked)
	return c.Cells.Withholding
}
