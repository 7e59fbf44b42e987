package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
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

// depart carries a fenced Depart, and returns the tenants that have left.
func (c *Catalog) depart(t *Transfer, source *view.Group, closing stamp.Timestamp) (left []ids.TenantID) {
	if to := t.Cell.To; to != cells.Here {
		left = c.Cells.Decide(c.host(), to, t.Tenants, source.ID, closing)
	} else {
		left = slices.DeleteFunc(slices.Clone(t.Tenants), func(tenant ids.TenantID) bool { return c.Cells.Moves.Of(tenant).To == cells.Here })
		c.Cells.Settled(left)
	}
	if len(left) > 0 {
		//plant:cells-source-serves-on drop
		c.deleteTenants(source, left, closing)
		//plant:cells-decision-unmarked drop
		c.change.result.decidesMove = true
	}
	return left
}

// saveMoves adds the cells to a backup, and the tenants whose moves it does not hold yet.
func (c *Catalog) saveMoves(b *Backup) {
	var undone []cells.Departure
	b.Cells, undone = c.Cells.Saved()
	if c.Cells.Withholding {
		b.Owners = c.Cells.Withheld.Encoded()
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
	with := view.View{Owners: c.Owners}
	with.Own(shares)
	b.Owners = with.Owners.Encoded()
}

func ratesOf(terms cells.Terms) view.Rates {
	return view.Rates{Requests: terms.Requests, Values: terms.Values}
}
