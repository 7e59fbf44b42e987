package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/wire"
)

// These are the leaders' two sides of a probe: see cells/probe.go. They change nothing, and are no rules of the log.

// AnswerProbe says what this cell has to do with some IDs. Creating reports whether its leader has undertaken to create one.
func (c *Catalog) AnswerProbe(call *cells.Call, creating func(ids.TenantID) bool) *cells.Answer {
	a := c.Glance(&cells.Call{Header: call.Header})
	if a.Problem == "" && call.To != 0 && call.To != c.Line() {
		a.Problem = "its addresses now belong to another cell, " + c.Line().Hex()
	}
	if a.Problem != "" {
		return a
	}
	h := c.host()
	for _, tenant := range call.Probe {
		move := c.Cells.Moves.Of(tenant)
		found := cells.Finding{Tenant: tenant, Number: move.Number}
		switch {
		case h.Has(tenant) || c.Cells.Withheld.Has(tenant) || c.Cells.Expects(tenant):
			found.Use = cells.InUse
		//plant:namesake-intent-ignored cond = false
		case creating(tenant):
			found.Use = cells.Creating
		case move.To != cells.Here:
			found.Use, found.To = cells.MovedOn, move.To
		case c.DeletedAt(tenant) != 0 || c.OffsetRecord(tenant).InUse != 0 || move.Number != 0:
			found.Use, found.Number, found.Past = cells.Deleted, max(move.Number, c.Cells.Rank), c.BoundOfDeleted([]ids.TenantID{tenant})
		default:
			continue
		}
		a.Found = append(a.Found, found)
	}
	return a
}

// ToProbe returns the tenants of a Create that the linked cells must be asked about, if there are any such cells.
func (c *Catalog) ToProbe(op Operation) []ids.TenantID {
	if op.Kind != Create || len(c.Cells.Others()) == 0 || c.Carries(op) || len(op.Tenants) > MaxCommandTenants || c.checkWhereabouts(op) != nil {
		return nil
	}
	h := c.host()
	return sortedSet(slices.DeleteFunc(slices.Clone(op.Tenants), h.Has))
}

// ToCompare begins a comparison with a linked cell, and yields the IDs to ask it about. They can be read outside the core. It
// returns nil if there is nothing to compare yet: a restored cell may still have tenants that have gone there.
func (c *Catalog) ToCompare(with ids.ClusterID) (*cells.Comparison, iter.Seq[ids.TenantID]) {
	at, known := c.Cells.WithID(with)
	if !known || c.Cells.Cells[at].Common.ToCompare() == (ids.Span{}) || c.Cells.Cells[at].AskFrom != 0 {
		return nil, nil
	}
	common, here, withheld, coming := c.Cells.Cells[at].Common, c.Owners, c.Cells.Withheld, c.Cells.Due
	coming.Put(slices.Sorted(maps.Keys(c.queuedCreations())), 1)
	span, moves := common.ToCompare(), c.Cells.Moves
	return &cells.Comparison{With: with, Changes: common.Changes}, func(yield func(ids.TenantID) bool) {
		for _, table := range []owners.Table{here, withheld.Table, coming.Table} {
			for tenant := range table.From(span.First) {
				if tenant > span.Last {
					break
				}
				if moves.Of(tenant).To == cells.Here && !yield(tenant) {
					return
				}
			}
		}
	}
}

// Neighbors returns what a caller of several cells may assume of those that it cannot hear.
func (c *Catalog) Neighbors() (all []wire.Neighbor) {
	if len(c.FormerMembers) > 0 { // Of the clusters that this one has replaced.
		all = append(all, wire.Neighbor{Founder: c.Line(), Store: c.FormerMembers})
	}
	for i := 1; i < len(c.Cells.Cells); i++ {
		cell := &c.Cells.Cells[i]
		n := wire.Neighbor{Founder: cell.ID, Store: slices.Concat(cell.SeenAt, cell.Members)}
		if cell.Standing != cells.Removed { // An operator has said that such a cell is gone.
			n.Doubted = cell.Common.Doubted()
		}
		if cell.Standing != cells.Mentioned {
			all = append(all, n)
		}
	}
	return all
}

// Probed gathers what the linked cells have said about the tenants of a Create.
type Probed struct {
	Refusal *Error // It is Busy if the Create should be tried again.
	// Yield says that a cell which comes first is creating one of the tenants too. This leader must then give up its intent for a
	// while. Otherwise it keeps it, and that cell's leader yields.
	Yield   bool
	Adopted []cells.Record
	Unasked uint64
}

// Judge adds one cell's answer, or the reason that there is none.
func (c *Catalog) Judge(p *Probed, op Operation, cell cells.Contact, a *cells.Answer, failure error) {
	at, _ := c.Cells.WithID(cell.ID)
	if failure != nil {
		p.Unasked |= 1 << at
		//plant:namesake-silence-trusted cond = false
		if !op.Force {
			p.object(refuse("repeat the command once it is back, or give --force if you know that the IDs are free there; `tso cell remove` gives up a cell that is gone",
				"nothing was created: cell %s cannot be asked whether it has tenants with these IDs: %.200v", cell.Label(), failure))
		}
		return
	}
	for _, f := range a.Found {
		switch {
		//plant:namesake-created cond = false
		case f.Use == cells.InUse:
			p.object(refuse("choose another ID, or transfer that tenant here", "nothing was created: tenant %d lives in cell %s", f.Tenant, cell.Label()))
		case f.Use == cells.Creating:
			p.Yield = p.Yield || cell.ID < c.Line()
			p.object(busy("cell %s is creating tenant %d too", cell.Label(), f.Tenant))
		case f.Use == cells.MovedOn && f.Number > c.Cells.Moves.Of(f.Tenant).Number:
			p.object(c.checkMovedOn(op, f, a.Header[f.To]))
		case f.Use == cells.Deleted:
			p.object(c.checkAbovePast(op, f, cell))
			p.adopt(f, at)
		}
	}
}

// object keeps the first refusal that is final, or else the first.
func (p *Probed) object(err *Error) {
	if p.Refusal == nil || err != nil && p.Refusal.Busy && !err.Busy {
		p.Refusal = err
	}
}

func (p *Probed) adopt(f cells.Finding, from cells.Index) {
	p.Adopted = append(p.Adopted, cells.Record{Tenant: f.Tenant, Move: cells.Move{Number: f.Number + 1, Visited: 1 << from}})
}

// checkMovedOn refuses an ID whose tenant has gone to a third cell. That may have had no word of it yet when it was asked.
func (c *Catalog) checkMovedOn(op Operation, f cells.Finding, to cells.Listing) *Error {
	if to.Removed && op.To != 0 {
		return nil
	}
	return refuse("choose another ID, or create it there", "nothing was created: tenant %d %s %s", f.Tenant, MovedProblem, to.Label())
}

// checkAbovePast keeps a tenant that another cell has deleted from starting below its timestamps there.
func (c *Catalog) checkAbovePast(op Operation, f cells.Finding, cell cells.Contact) *Error {
	switch past := c.floorFor(f.Tenant, f.Past); {
	//plant:namesake-below-its-past cond = true
	case op.To >= f.Past || c.Time > past+ClockSkew:
		return nil
	case past <= c.Time+cells.MaxLift:
		return busy("tenant %d has only just been deleted in cell %s", f.Tenant, cell.Label())
	}
	return refuse(fmt.Sprintf("create it there, or give --above %d", min(f.Past, stamp.Max)),
		"nothing was created: cell %s has deleted a tenant %d whose timestamps are ahead of this cell's", cell.Label(), f.Tenant)
}

// With returns the Create as it is to be proposed. A refusal goes through the log, so that it binds the command's other attempts.
func (p *Probed) With(op Operation) Operation {
	op.Refusal = cmp.Or(op.Refusal, p.Refusal)
	if p.Refusal == nil && (len(p.Adopted) > 0 || p.Unasked != 0) {
		slices.SortFunc(p.Adopted, func(a, b cells.Record) int { return cmp.Compare(a.Move.Number, b.Move.Number) }) // The last counts.
		op.Cell = &CellOperands{Adopted: p.Adopted, Unasked: p.Unasked}
	}
	return op
}
