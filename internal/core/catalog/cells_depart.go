package catalog

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/view"
)

// A tenant leaves by a transfer, just as it is deleted. The entry that carries the transfer is the one that decides the move.

// queueDepartures queues the transfers of tenants that a cell has made room for. Those that it leaves out are offered again.
func (c *Catalog) queueDepartures(request RequestID, to cells.Index, tenants []ids.TenantID) {
	if len(tenants) == 0 {
		return
	}
	inTransfer := c.tenantsInTransfer()
	tenants = slices.DeleteFunc(tenants, func(tenant ids.TenantID) bool {
		g := c.GroupOf(tenant)
		return g == nil || inTransfer[tenant] || to != cells.Here && c.Cells.ShouldWait(to, g.Floor, Lead)
	})
	transfers := c.planDepartures(Operation{Kind: Depart, Tenants: tenants, Cell: &CellOperands{To: to}})
	if c.checkQueue(transfers) != nil {
		return
	}
	for _, t := range transfers {
		t.Request, t.Queued = request, c.Time
	}
	c.Transfers = append(c.Transfers, transfers...)
}

func (c *Catalog) planDepartures(op Operation) []*Transfer {
	return c.bySource(op, Operation{Cell: op.Cell})
}

func (c *Catalog) tenantsInTransfer() map[ids.TenantID]bool {
	named := map[ids.TenantID]bool{}
	for _, t := range c.Transfers {
		for _, tenant := range t.Tenants {
			named[tenant] = true
		}
	}
	return named
}

// carryDepartures carries the Departs that are fenced. A batch has a tenant or two in each of hundreds of groups, so they share
// each change of a table.
func (c *Catalog) carryDepartures() {
	for to := range cells.Index(len(c.Cells.Cells)) {
		var fenced []*Transfer
		var parts []cells.Sealed
		for _, t := range c.Transfers {
			if t.Kind == Depart && t.Cell.To == to && t.Sealed != 0 && c.fenced(t) {
				fenced, parts = append(fenced, t), append(parts, cells.Sealed{Tenants: t.Tenants, Group: t.Source, Closing: c.closingCeilingOf(t)})
				c.unseal(t)
			}
		}
		if len(fenced) > 0 {
			c.depart(to, parts)
		}
		for _, t := range fenced {
			c.end(t, Outcome{})
		}
	}
}

// depart deletes those of some sealed tenants that go to a cell, or with cells.Here that have gone already.
func (c *Catalog) depart(to cells.Index, parts []cells.Sealed) {
	if to != cells.Here {
		c.Cells.Decide(c.host(), to, parts)
	}
	var left []ids.TenantID
	for _, part := range parts {
		tenants := slices.DeleteFunc(slices.Clone(part.Tenants), func(t ids.TenantID) bool { return c.Cells.Moves.Of(t).To == cells.Here })
		if len(tenants) == 0 {
			continue
		}
		c.keepPast(tenants, part.Closing)
		//plant:cells-source-serves-on drop
		c.setTenants(part.Group, c.tenants[part.Group].Changed(tenants, difference))
		c.touch(Depart, c.Groups[part.Group])
		left = append(left, tenants...)
	}
	if len(left) == 0 {
		return
	}
	slices.Sort(left)
	//plant:cells-source-serves-on drop
	c.reassign(0, view.Owned{Tenants: left})
	c.forgetTenants(left)
	c.Cells.Settled(left)
	//plant:cells-decision-unmarked drop
	c.change.result.DecidesMove = true
	what := fmt.Sprintf("transfer %s to cell %s", someTenants(left), c.Cells.Cells[to].Label())
	if to == cells.Here {
		what = fmt.Sprintf("drop %s, which had left for another cell after the backup", someTenants(left))
	}
	c.record(Event{Kind: MoveEvent, What: what, By: "cell", Tenants: left, Churn: true})
}

// saveMoves adds the cells to a backup, and the tenants whose moves it does not hold yet.
func (c *Catalog) saveMoves(b *Backup) {
	var undone []cells.Departure
	b.Cells, undone = c.Cells.Saved()
	c.Version.OmitLater(&b.Cells)
	held := c.Owners
	if c.Cells.Withholding {
		held = c.Cells.Withheld.Table
		b.Owners = held.Encoded()
	}
	if len(undone) == 0 {
		return
	}
	var shares []view.Owned
	for _, d := range undone {
		if c.Groups[d.Group] == nil {
			d.Group = c.forecast().homesFor(1)[0]
		}
		shares = append(shares, view.Owned{Group: d.Group, Tenants: []ids.TenantID{d.Tenant}})
		if offset := c.OffsetRecord(d.Tenant).InUse; offset != 0 {
			b.Offsets[d.Tenant] = max(b.Offsets[d.Tenant], offset)
		}
		if rates := ratesOf(c.Cells.Moves.Of(d.Tenant).Terms); rates != (view.Rates{}) {
			b.Limits[d.Tenant] = rates
		}
	}
	with := view.View{Owners: held}
	with.Own(shares)
	b.Owners = with.Owners.Encoded()
}

func ratesOf(terms cells.Terms) view.Rates {
	return view.Rates{Requests: terms.Requests, Values: terms.Values}
}
