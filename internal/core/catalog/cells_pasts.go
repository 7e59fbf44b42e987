package catalog

import (
	"fmt"
	"iter"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/view"
)

// These are the two sides of cells/pasts.go, by which the pasts of IDs outlive their cell.

// forgotten returns a value that no ID has exceeded of which the catalog has no record. A restore has lost such records, and old
// ones are dropped.
func (c *Catalog) forgotten() stamp.Timestamp {
	return min(max(c.Watermark+c.LeastOffset, c.Cells.Forgotten), stamp.Max)
}

// PastsFrom returns a page of this cell's pasts. Its leader has undertaken so many creations.
func (c *Catalog) PastsFrom(from cells.PastsFrom, creating int) *cells.Pasts {
	h, s := c.host(), &c.Cells
	tenants := c.Owners.Len() + len(h.queued) + s.Withheld.Len() + s.Expected() + creating
	for i := range s.Cells {
		tenants += len(s.Cells[i].Leaving)
	}
	p := &cells.Pasts{Bound: max(c.Watermark, c.HighestPast), Least: c.LeastOffset, Forgotten: s.Forgotten, Tenants: uint64(tenants)}
	for _, g := range c.inOrder {
		if c.tenants[g.ID].Len() > 0 {
			p.Bound = max(p.Bound, g.Ceiling)
		}
	}
	var next cells.PastsFrom
	if from.Tenant != 0 {
		_, p.Offsets = h.OffsetsFrom(from.Tenant, cells.PastsPerPage+1)
	}
	if len(p.Offsets) > cells.PastsPerPage {
		p.Offsets, next.Tenant = p.Offsets[:cells.PastsPerPage], p.Offsets[cells.PastsPerPage].Tenant
	}
	for next.Deletion = from.Deletion; int(next.Deletion) < len(c.Deletions) && len(p.Deletions) < cells.PastsPerPage; next.Deletion++ {
		if d := c.Deletions[next.Deletion]; c.DeletedAt(d.Tenant) == d.At && s.Moves.Of(d.Tenant).To == cells.Here {
			p.Deletions = append(p.Deletions, cells.Deletion{Tenant: d.Tenant, At: d.At})
		}
	}
	if next.Tenant != 0 || int(next.Deletion) < len(c.Deletions) {
		p.Next = &next
	}
	return p
}

// inherit makes some pasts this cell's own, as if it had deleted those tenants itself. It leaves alone the tenants that are here.
//
// The offsets need no announcement: no tenant has them yet, and the entry is confirmed like a command before a create relies on it.
func (c *Catalog) inherit(p *cells.Pasts) {
	h, base := c.host(), p.Bound
	if base > max(c.Horizon.Time+Lead, c.Watermark) { // Further than a create may lift a group. The rest goes into the offsets.
		base = max(c.Horizon.Time, c.Watermark)
	}
	c.Watermark = max(c.Watermark, base)
	fold := func(past stamp.Timestamp) {
		if past > c.forgotten() {
			c.Cells.Forgotten = min(past, stamp.Max)
		}
	}
	fold(max(p.Forgotten, p.Bound+p.Least))
	isHere := func(t ids.TenantID) bool {
		return h.Has(t) || c.Cells.Withheld.Has(t) || c.Cells.Expects(t) || c.announced[t]
	}
	for _, o := range p.Offsets {
		offset := min(o.Offset+offsetFor(p.Bound, base), stamp.Max+1)
		switch present, _ := c.OffsetOf(o.Tenant); {
		case offset <= present || isHere(o.Tenant):
		case c.archive.Len()+len(c.Offsets) >= MaxArchived:
			fold(p.Bound + o.Offset)
		default:
			//plant:pasts-offsets-dropped drop
			c.setOffset(o.Tenant, view.Offset{InUse: offset})
		}
	}
	for _, d := range p.Deletions {
		if !isHere(d.Tenant) && c.DeletedAt(d.Tenant) < d.At {
			c.keepPast([]ids.TenantID{d.Tenant}, max(base, c.pastOf(d.Tenant)))
			c.Deletions[len(c.Deletions)-1].At = d.At
		}
	}
}

// takePasts carries out an Exchange that has Pasts.
func (c *Catalog) takePasts(operands *CellOperands) {
	if c.Cells.IsZero() || int(operands.To) >= len(c.Cells.Cells) {
		return
	}
	c.inherit(operands.Pasts)
	if operands.To != cells.Here {
		c.Cells.Redirect(operands.To, operands.Adopted)
		c.Cells.Cells[operands.To].EmptiedAt = operands.EmptiedAt
	}
}

// CheckCanInherit returns an error if a page must be taken over, and this cluster cannot do that yet.
func (c *Catalog) CheckCanInherit(p *cells.Pasts) *Error {
	lacks := func(o cells.Offset) bool {
		offset, _ := c.OffsetOf(o.Tenant)
		return offset < o.Offset
	}
	ahead := p.Next != nil && p.Next.Tenant != 0 || slices.ContainsFunc(p.Offsets, lacks) || max(p.Bound+p.Least, p.Forgotten) > c.Time+cells.MaxLift
	if c.Version >= version.InheritedPasts || !ahead {
		return nil
	}
	return refuse("run `tso upgrade finalize` first", "a cluster at version %d cannot take over the advances of another cell", c.Version)
}

// SentTo yields the tenants that have arrived at a cell, for all that this one knows. They can be read outside the core.
func (c *Catalog) SentTo(to cells.Index) iter.Seq[ids.TenantID] {
	state := c.Cells.Frozen()
	stageOf := state.StageOf(to)
	return func(yield func(ids.TenantID) bool) {
		for tenant, place := range state.Moves.Places.All() {
			if cells.Index(place%cells.MaxCells) == to && stageOf(tenant) == cells.Arrived && !yield(tenant) {
				return
			}
		}
	}
}

// Redirections returns the moves that a cell's answer to a probe shows this one to lack. A tenant that it has deleted counts as
// deleted here, so its pasts must have been taken over.
func (c *Catalog) Redirections(a *cells.Answer) (records []cells.Record) {
	for _, f := range a.Found {
		move := c.Cells.Moves.Of(f.Tenant)
		switch to, known := c.Cells.WithID(a.Header[f.To].ID); {
		case f.Use == cells.MovedOn && known:
			move.Number, move.To, move.Visited = f.Number, to, move.Visited|1<<to
		case f.Use == cells.Deleted:
			move.Number, move.To = f.Number+1, cells.Here
		default:
			continue
		}
		offset, _ := c.OffsetOf(f.Tenant)
		move.Terms.Offset = max(move.Terms.Offset, offset)
		records = append(records, cells.Record{Tenant: f.Tenant, Move: move})
	}
	return records
}

// RefuseRemoval is the refusal to remove a cell that has said that it has so many tenants, or else cannot be asked.
func RefuseRemoval(cell cells.Contact, tenants uint64, failure error) *Error {
	if failure != nil {
		return refuse("start it, so that this cell can take over the pasts of its tenants. Give --force only if it is gone for good; "+
			"any tenant that it has advanced must then be created with --above, and a value that it cannot have passed",
			"nothing was removed: cell %s cannot be asked whether it is empty: %.200v", cell.Label(), failure)
	}
	return refuse("empty it with `tso tenant transfer --all`, and stop creating tenants there; or give --force if this cell is to go on without them",
		"nothing was removed: cell %s has %s, counting those that are on their way", cell.Label(), report.Count(int(tenants), "tenant"))
}

// CoverForgotten returns the Exchanges that must precede a Create of some new tenants, since a cell may have forgotten that it had
// those IDs, and how far ahead. It objects if they cannot help.
func (c *Catalog) CoverForgotten(p *Probed, op Operation) (exchanges []CellOperands) {
	var lacking []cells.Offset
	var furthest stamp.Timestamp
	for _, tenant := range p.Tenants {
		if !c.startsAbove(op, tenant, p.Forgotten) {
			lacking, furthest = append(lacking, cells.Offset{Tenant: tenant}), max(furthest, c.floorFor(tenant, p.Forgotten))
		}
	}
	const problem = "a cell that was restored or removed may have given these IDs timestamps up to %d"
	inherits, reach := c.Version >= version.InheritedPasts, c.Horizon.Time+Lead
	switch {
	case len(lacking) == 0 || p.Refusal != nil:
		return nil
	case furthest <= c.Time+cells.MaxLift && (furthest > reach || !inherits): // Better a short wait than an offset for good.
		p.object(busy(problem, p.Forgotten))
	case !inherits:
		p.object(refuse(fmt.Sprintf("give --above %d, or run `tso upgrade finalize`", p.Forgotten), "nothing was created: "+problem, p.Forgotten))
	case furthest > reach && (len(c.Offsets)+len(lacking) > MaxOffsets || c.archive.Len()+len(c.Offsets)+len(lacking) > MaxArchived):
		p.object(refuse("create them in the restored cell, or once that time has passed",
			"nothing was created: "+problem+", and this one has no room for more advanced tenants", p.Forgotten))
	default:
		for page := range slices.Chunk(lacking, cells.PastsPerPage) {
			exchanges = append(exchanges, CellOperands{Pasts: &cells.Pasts{Bound: p.Forgotten, Offsets: page}})
		}
	}
	return exchanges
}

// startsAbove reports whether a Create puts a new tenant above a past.
func (c *Catalog) startsAbove(op Operation, tenant ids.TenantID, past stamp.Timestamp) bool {
	floor := c.floorFor(tenant, past)
	//plant:namesake-below-its-past value = true
	return op.To >= past || floor <= c.Watermark || c.Time > floor+ClockSkew
}
