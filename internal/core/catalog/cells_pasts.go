package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/view"
)

// These are the two sides of cells/pasts.go, by which the pasts of IDs outlive their cell.

// forgotten returns a value that no ID has exceeded of which the catalog has no record. A restore has lost such records, and old
// ones are dropped.
func (c *Catalog) forgotten() stamp.Timestamp {
	return min(max(c.Watermark, cmp.Or(c.Unrecorded, c.Watermark)+c.LeastOffset, c.Cells.Forgotten), stamp.Max)
}

// liftWatermark raises the watermark for a reason that forgets no tenant of this cell.
func (c *Catalog) liftWatermark(to stamp.Timestamp) {
	if c.Version >= version.InheritedPasts && c.LeastOffset > 0 {
		c.Unrecorded = cmp.Or(c.Unrecorded, c.Watermark)
	}
	c.Watermark = max(c.Watermark, to)
}

func (h host) Advances() (_ cells.Advances, kept bool) {
	switch {
	case h.Version < version.InheritedPasts:
		return cells.Advances{}, false
	case h.LeastOffset > 0:
		return cells.Advances{IDs: ids.EveryTenant, Offset: max(h.LeastOffset, h.highestOffset), Forgotten: h.Cells.Forgotten}, true
	}
	return cells.Advances{IDs: h.advancedIDs, Offset: h.highestOffset, Forgotten: h.Cells.Forgotten}, true
}

// guessedPast is a value that none of some IDs has exceeded, in a cell that cannot say more.
type guessedPast struct {
	ids  ids.Span
	past stamp.Timestamp
	// No other ID has exceeded both forgotten and clock. The second passes in a few seconds, so a new tenant waits for it.
	forgotten, clock stamp.Timestamp
}

func guessPast(a cells.Advances, until stamp.Timestamp) guessedPast {
	g := guessedPast{forgotten: a.Forgotten, clock: until + usualLimit}
	if a.Offset > 0 {
		g.ids, g.past = a.IDs, min(g.clock+a.Offset, stamp.Max)
	}
	return g
}

// UsualLeadWait returns how long after a cell has stopped its tenants' timestamps may be ahead of this one's clocks, with no advance.
// A leader waits for that before an operation, unless the catalog sees to it. Below version 6 that keeps no record of a loss. And news of one
// may at once end the wait of any restored cell.
func (c *Catalog) UsualLeadWait(op Operation) time.Duration {
	if c.Version >= version.InheritedPasts && (op.Kind != RemoveCell || !op.Cell.Lost) {
		return 0
	}
	return time.Duration((usualLimit+ClockSkew)/stamp.Millisecond) * time.Millisecond
}

// lostPasts returns a guess for each cell that was removed without a word.
func (c *Catalog) lostPasts() (all []guessedPast) {
	for i := range c.Cells.Cells {
		if cell := &c.Cells.Cells[i]; cell.LostAt != 0 {
			all = append(all, guessPast(cell.Advances, cell.LostAt))
		}
	}
	return all
}

// highestOf returns the highest of the guesses that concern some tenants, or with nil any.
func highestOf(guesses []guessedPast, tenants []ids.TenantID) (highest stamp.Timestamp) {
	for _, g := range guesses {
		highest = max(highest, g.forgotten)
		if tenants == nil || slices.ContainsFunc(tenants, g.ids.Has) {
			highest = max(highest, g.past)
		}
	}
	return highest
}

// checkLoss refuses to give up a cell that has sent no summary, unless the operator gives one [asks_for_bound].
func (c *Catalog) checkLoss(cell *cells.Cell, operands *CellOperands) *Error {
	_, known := c.Bounds()
	known = max(known, c.Time, highestOf([]guessedPast{guessPast(cell.Advances, c.Time)}, nil))
	switch {
	case c.Version < version.InheritedPasts && operands.Above != 0:
		return refuse("run `tso upgrade finalize` first", "a cluster at version %d cannot keep a bound for another cell", c.Version)
	case operands.Above > stamp.Max || operands.Above != 0 && c.Time.Past(operands.Above) > stamp.Ancient:
		return refuse("check the value with `tso decode`", "nothing was removed: %d cannot bound a cell's timestamps", operands.Above)
	case operands.Above.Past(known) > maxUnforcedJump: // Force is needed anyway, so it does not say that the value is meant.
		return refuse("nothing can undo it, so check the value with `tso decode`. If it is right, first advance a spare tenant of this cell to it, "+
			"or while this cell waits after a restore, restore again with it as --advanced-to",
			"nothing was removed: %d is over a day beyond all that this cell knows of, at %s", operands.Above, c.dateOf(operands.Above))
	//plant:pasts-no-summary-means-none cond = false
	case c.Version >= version.InheritedPasts && operands.Lost && operands.Above == 0 && !cell.Summarized:
		return refuse(fmt.Sprintf("add --above, with a timestamp that none of its tenants has passed, deleted ones included. If it has never advanced one, %d will do", c.Time),
			"nothing was removed: "+noSummary, cell.Label())
	}
	return nil
}

// checkAwaitedLoss is checkLoss for a cell that does not trust this one yet. If at is cells.Here, only its name is known. Nobody has
// tried to ask it then, but a restored cell that waits for it loses its answer all the same.
func (c *Catalog) checkAwaitedLoss(at cells.Index, operands CellOperands) *Error {
	if at != cells.Here {
		return c.checkLoss(&c.Cells.Cells[at], &operands)
	}
	operands.Lost = c.Cells.Withholding
	return c.checkLoss(standInFor(operands.Name), &operands)
}

// standInFor returns a record of a cell whose ID is unknown. It is not kept, so its bound goes into State.Forgotten.
func standInFor(name string) *cells.Cell { return &cells.Cell{Contact: cells.Contact{Name: name}} }

const noSummary = "cell %s has never said which tenants it has advanced, as none does below cluster version 6, so any ID may be ahead"

// noteFate records what is known of a cell as it is removed, perhaps not for the first time.
func (c *Catalog) noteFate(cell *cells.Cell, operands *CellOperands) {
	retired := cell.Standing == cells.Removed && !cell.Unbound || operands.Retired && cell.IsEmptied()
	cell.RunsOn, cell.Unbound = operands.RunsOn, c.Version >= version.InheritedPasts && (operands.RunsOn || !retired)
	//plant:pasts-bound-skips-withheld cond = false
	if operands.Above != 0 && c.Cells.Withholding && !cell.Asked { // Any withheld tenant may have gone there since the backup.
		c.host().Inherit(cell.Contact, c.offsetOfWithheldAbove(operands.Above), nil)
	}
	if operands.Above > c.Time {
		cell.Advances = cell.Advances.Join(cells.Advances{IDs: ids.EveryTenant, Offset: offsetFor(operands.Above, c.Time)})
	}
	if operands.Lost || operands.Above != 0 { // It may have served until now, whatever was known of it before [silent_is_lost].
		c.Cells.NoteLoss(cell, c.Time)
		cell.Summarized = true
	}
}

// raiseAboveLoss puts the tenants that a restore brings back above what a lost cell may have given their IDs, as a create would.
func (c *Catalog) raiseAboveLoss(lost cells.Cell, restored owners.Table) {
	guess := guessPast(lost.Advances, lost.LostAt)
	least, offset := c.offsetOfWithheldAbove(guess.forgotten), c.offsetOfWithheldAbove(guess.past)
	var raised []cells.Offset
	for _, table := range []owners.Table{restored, c.Cells.Due.Table} {
		for tenant := range table.From(guess.ids.First) {
			if offset == 0 || tenant > guess.ids.Last || len(raised) > MaxOffsets {
				break
			}
			raised = append(raised, cells.Offset{Tenant: tenant, Offset: offset})
		}
	}
	if guess.ids == ids.EveryTenant || len(raised) > MaxOffsets {
		least, raised = max(least, offset), nil
	}
	c.host().Inherit(lost.Contact, least, raised)
}

// offsetOfWithheldAbove returns the offset with which a tenant of any restored group begins above a past.
func (c *Catalog) offsetOfWithheldAbove(past stamp.Timestamp) (offset stamp.Timestamp) {
	for _, g := range c.inOrder {
		offset = max(offset, offsetFor(past, c.startOfWithheld(g)))
	}
	return offset
}

// startOfWithheld returns a value that a restored group will begin above.
func (c *Catalog) startOfWithheld(g *view.Group) stamp.Timestamp {
	return max(g.Floor, c.Time.Past(ClockSkew))
}

// WithheldToMend yields the tenants to ask each cell about, for MendWithheld. They can be read outside the core.
func (c *Catalog) WithheldToMend() iter.Seq[ids.TenantID] {
	withheld, mends := c.Cells.Withheld, c.Version >= version.InheritedPasts
	return func(yield func(ids.TenantID) bool) {
		for tenant := range withheld.All() {
			if !mends || !yield(tenant) {
				return
			}
		}
	}
}

// MendWithheld returns the Exchange that a cell's answer about some withheld tenants calls for, or nil. An ID that the cell has deleted
// may have been there before the backup or since, so its tenant stays, and goes on above that past.
func (c *Catalog) MendWithheld(from cells.Index, a *cells.Answer) *CellOperands {
	operands := &CellOperands{To: from, Replaced: c.Cells.Replaced(from, a.Replaced)}
	for _, f := range a.Found {
		g := c.Groups[c.Cells.Withheld.Table.Of(f.Tenant)]
		if f.Use != cells.Deleted || g == nil {
			continue
		}
		past, start := min(f.Past, stamp.Max), c.startOfWithheld(g)
		//plant:pasts-restored-below-namesake cond = false
		if c.floorFor(f.Tenant, past) > start {
			operands.Raised = append(operands.Raised, cells.Offset{Tenant: f.Tenant, Offset: offsetFor(past, start)})
		}
	}
	if len(operands.Replaced)+len(operands.Raised) == 0 {
		return nil
	}
	return operands
}

// dropReplaced deletes some withheld tenants again, as the cluster that they were backed up in has done.
func (c *Catalog) dropReplaced(tenants []ids.TenantID) {
	tenants = slices.DeleteFunc(sortedSet(slices.Clone(tenants)), func(t ids.TenantID) bool { return !c.Cells.Withheld.Has(t) })
	if len(tenants) == 0 {
		return
	}
	c.Cells.Withheld.Put(tenants, 0)
	c.keepPast(tenants, c.Watermark)
	c.forgetTenants(tenants)
	c.record(Event{Kind: MoveEvent, What: fmt.Sprintf("drop %s, which another cell has created again since the backup", someTenants(tenants)), By: "cell", Tenants: tenants})
}

func (h host) Tenants() int {
	tenants := h.Owners.Len() + len(h.queued) + h.Cells.Withheld.Len() + h.Cells.Expected()
	for i := range h.Cells.Cells {
		tenants += len(h.Cells.Cells[i].Leaving)
	}
	return tenants
}

// PastsFrom returns a page of this cell's pasts. Its leader has undertaken so many creations.
func (c *Catalog) PastsFrom(from cells.PastsFrom, creating int) *cells.Pasts {
	h, s := c.host(), &c.Cells
	p := &cells.Pasts{Bound: max(c.Watermark, c.HighestPast), Least: c.LeastOffset, Forgotten: s.Forgotten, Lost: c.Greeting(0).Header.Losses(), Tenants: uint64(h.Tenants() + creating)}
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
	c.liftWatermark(base)
	fold := func(past stamp.Timestamp) {
		if past > c.forgotten() {
			c.Cells.Forgotten = min(past, stamp.Max)
		}
	}
	fold(max(p.Forgotten, p.Bound+p.Least))
	for _, l := range c.Cells.TakeSummaries(h, p.Lost) {
		fold(highestOf([]guessedPast{guessPast(l.Advances, l.LostAt)}, nil))
	}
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
	for _, l := range p.Lost {
		ahead = ahead || highestOf([]guessedPast{guessPast(l.Advances, l.LostAt)}, nil) > c.Time+cells.MaxLift
	}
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
		return refuse("start it, or upgrade it, so that this cell can take over the pasts of its tenants. Give --force only if it is gone for good; "+
			"new tenants whose IDs it may have advanced then start ahead",
			"nothing was removed: cell %s cannot be asked whether it is empty: %.200v", cell.Label(), failure)
	}
	return refuse("empty it with `tso tenant transfer --all`, and stop creating tenants there; or give --force if this cell is to go on without them",
		"nothing was removed: cell %s has %s, counting those that are on their way", cell.Label(), report.Count(int(tenants), "tenant"))
}

// CoverForgotten returns the Exchanges that must precede a Create of some new tenants, since a cell may have had those IDs ahead, and
// cannot say which. It objects if they cannot help. An operator who forces a value knows better than a guess.
func (c *Catalog) CoverForgotten(p *Probed, op Operation) (exchanges []CellOperands) {
	var offsets []cells.Offset
	var lift, highest stamp.Timestamp
	inherits, waits := c.Version >= version.InheritedPasts, false
	p.Advanced, p.AdvancedTo, p.Early = nil, nil, false
	for i, tenant := range p.Tenants {
		past, clock := p.Forgotten, stamp.Timestamp(0)
		if !op.Force || op.To == 0 {
			past, clock = max(past, highestOf(p.Guessed, p.Tenants[i:i+1])), p.guessedClock()
		}
		if offset, _ := c.OffsetOf(tenant); offset > c.LeastOffset && past > max(op.To, c.Horizon.Time) { // Perhaps by an earlier attempt.
			p.Advanced, p.AdvancedTo = append(p.Advanced, tenant), append(p.AdvancedTo, past)
		}
		switch floor := c.floorFor(tenant, clock); {
		//plant:pasts-usual-lead-ignored cond = true
		case !inherits || clock <= past || c.startsAbove(op, tenant, clock):
		case floor > c.Horizon.Time+Lead && floor <= c.Time+usualLimit+ClockSkew:
			p.Early = p.Refusal == nil
		default:
			past = clock
		}
		switch floor := c.floorFor(tenant, past); {
		case c.startsAbove(op, tenant, past):
			continue
		case floor <= c.Horizon.Time+Lead && inherits:
			lift = max(lift, floor)
		case floor <= c.Time+cells.MaxLift && past == p.Forgotten: // Better a short wait than an offset for good.
			waits = true
		default:
			offsets = append(offsets, cells.Offset{Tenant: tenant, Offset: offsetFor(past, c.Horizon.Time)})
		}
		highest = max(highest, past)
	}
	const problem = "a cell that is restored, removed or silent may have given these IDs timestamps up to %d"
	switch {
	case highest == 0 || p.Refusal != nil || p.Early:
	case waits:
		p.object(busy(problem, highest))
	case !inherits:
		p.object(refuse(fmt.Sprintf("give --above %d, or run `tso upgrade finalize`", highest), "nothing was created: "+problem, highest))
	case len(offsets) == 0:
		return []CellOperands{{Pasts: &cells.Pasts{Bound: lift}}}
	case len(offsets) > 0 && len(c.Offsets)+len(offsets) > MaxOffsets || c.archive.Len()+len(c.Offsets)+len(offsets) > MaxArchived:
		p.object(refuse("create them in the restored cell, or once that time has passed; for a cell that is gone, --above with --force overrules this",
			"nothing was created: "+problem+", and this one has no room for more advanced tenants", highest))
	default:
		for page := range slices.Chunk(offsets, cells.PastsPerPage) {
			exchanges = append(exchanges, CellOperands{Pasts: &cells.Pasts{Bound: max(lift, c.Horizon.Time), Offsets: page}})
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
