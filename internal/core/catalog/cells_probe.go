package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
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
	at, known := c.Cells.WithID(call.Header[0].ID)
	//plant:pasts-removed-cell-creates cond = false
	if known && c.Cells.Cells[at].Standing == cells.Removed && call.Pasts == nil && !call.JustLooks {
		a.Problem = "it has removed this cell, so a tenant that is made here would be lost; create it in another cell"
	}
	if a.Problem != "" {
		return a
	}
	h := c.host()
	//plant:pasts-forgotten-untold drop
	a.Forgotten = c.forgotten()
	for _, tenant := range call.Probe {
		//plant:pasts-replaced-untold cond = false
		if call.Restored && known && c.Owners.Of(tenant) != 0 && c.Cells.IsAloneWith(tenant, at) {
			a.Replaced = append(a.Replaced, tenant)
		}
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
		case call.Restored && known && move.Visited&(1<<at) != 0: // The caller will learn of that move, and of its offset.
			continue
		case c.DeletedAt(tenant) != 0 || c.OffsetRecord(tenant).InUse != 0 || move.Number != 0:
			found.Use, found.Number, found.Past = cells.Deleted, max(move.Number, c.Cells.Rank), c.BoundOfDeleted([]ids.TenantID{tenant})
		default:
			continue
		}
		a.Found = append(a.Found, found)
	}
	return a
}

// BeginProbe returns whom to ask about which tenants, for an operation that rests on what other cells have: a Create of new tenants,
// a Delete of those that are gone already, or an Offer of those that have arrived.
func (c *Catalog) BeginProbe(op Operation) Probed {
	p := Probed{Cells: c.Cells.Others(), Forgotten: c.Cells.Forgotten, Guessed: c.lostPasts()}
	if c.Carries(op) || len(op.Tenants) > MaxCommandTenants {
		return p
	}
	// The objection may be gone when the entry is applied, and nobody has been asked [refuses_unasked].
	if objection := cmp.Or(c.CheckMayJudge(op), c.checkWhereabouts(op)); objection != nil {
		//plant:pasts-unasked-create drop
		p.Refusal = objection
		return p
	}
	p.Tenants = sortedSet(slices.DeleteFunc(slices.Clone(op.Tenants), c.host().Has))
	if op.Kind == Offer {
		to, _ := c.Cells.Named(op.Cell.Name)
		if to == cells.Here {
			return Probed{}
		}
		stageOf := c.Cells.StageOf(to)
		p.Tenants = slices.DeleteFunc(p.Tenants, func(t ids.TenantID) bool { return stageOf(t) != cells.Arrived })
		p.Cells = slices.DeleteFunc(p.Cells, func(cell cells.Contact) bool { return cell.ID != c.Cells.Cells[to].ID })
	}
	return p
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
	return &cells.Comparison{With: with, Changes: common.Changes, Narrows: c.Version >= version.NarrowDoubts}, func(yield func(ids.TenantID) bool) {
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
		n := wire.Neighbor{Founder: cell.ID, Cluster: cell.Cluster, Store: slices.Concat(cell.SeenAt, cell.Members)}
		if cell.Standing != cells.Removed { // An operator has said that such a cell is gone.
			//plant:common-doubt-stays value = cell.Common.Doubted()
			n.Doubted = c.Cells.Doubted()
		}
		if cell.Standing != cells.Mentioned && !cell.RunsOn {
			all = append(all, n)
		}
	}
	return all
}

// Probed gathers what some cells have said about some tenants of an operation.
type Probed struct {
	Cells   []cells.Contact
	Tenants []ids.TenantID

	Refusal *Error // It is Busy if the operation should be tried again.
	// Yield says that a cell which comes first is creating one of the tenants too. This leader must then give up its intent for a
	// while. Otherwise it keeps it, and that cell's leader yields.
	Yield     bool
	Adopted   []cells.Record
	Unasked   uint64
	Forgotten stamp.Timestamp // The highest of any cell.
	Past      stamp.Timestamp // The highest of any tenant that another cell has deleted.
	Guessed   []guessedPast   // For the cells that are silent or lost.
	// Early says that such a cell's usual lead has yet to pass. CoverForgotten must be called again, with no new probe.
	Early bool

	// Advanced are the new tenants that start ahead though the operator has not asked for that, and AdvancedTo is how far, for each.
	// A restore from an earlier backup must be told of them.
	Advanced   []ids.TenantID
	AdvancedTo []stamp.Timestamp
}

// Bound returns a value that none of the tenants has exceeded in any other cell.
func (p *Probed) Bound() stamp.Timestamp {
	bound := max(p.Past, p.Forgotten)
	if len(p.Tenants) == 0 {
		return bound
	}
	return max(bound, p.guessedClock(), highestOf(p.Guessed, p.Tenants))
}

// guessedClock returns a value that no silent or lost cell's tenant has exceeded without an advance.
func (p *Probed) guessedClock() (clock stamp.Timestamp) {
	for _, g := range p.Guessed {
		clock = max(clock, g.clock)
	}
	return clock
}

// Judge adds one cell's answer, or the reason that there is none.
func (c *Catalog) Judge(p *Probed, op Operation, cell cells.Contact, a *cells.Answer, failure error) {
	at, _ := c.Cells.WithID(cell.ID)
	if failure != nil {
		a = new(cells.Answer)
	} else if a.Withholding { // A tenant may have arrived there since its backup [awaits_restored].
		failure = cells.ErrWithholding
	}
	if failure != nil {
		p.Unasked |= 1 << at
		p.Guessed = append(p.Guessed, guessPast(c.Cells.Cells[at].Advances, c.Time))
		//plant:namesake-silence-trusted drop
		p.object(c.checkSilence(op, &c.Cells.Cells[at], failure))
	}
	p.Forgotten = max(p.Forgotten, a.Forgotten)
	for _, l := range a.Header.Losses() {
		if guess := guessPast(l.Advances, l.LostAt); l.ID != c.Line() && !slices.Contains(p.Guessed, guess) {
			p.Guessed = append(p.Guessed, guess)
		}
	}
	h := c.host()
	for _, f := range a.Found {
		//plant:cells-moved-to-itself value.term2 = f.Number > c.Cells.Moves.Of(f.Tenant).Number+0*c.Cells.Latest(h, f.Tenant)
		movedOn := f.Use == cells.MovedOn && f.Number > c.Cells.Latest(h, f.Tenant)
		switch {
		case op.Kind == Offer:
			p.object(checkStillThere(f, cell, a.Header[f.To]))
		//plant:namesake-created cond = false
		case f.Use == cells.InUse:
			p.object(refuseFor(op, "choose another ID, or transfer that tenant here", "tenant %d lives in cell %s", f.Tenant, cell.Label()))
		case f.Use == cells.Creating:
			p.Yield = p.Yield || cell.ID < c.Line()
			p.object(busy("cell %s is creating tenant %d too", cell.Label(), f.Tenant))
		case movedOn && !(a.Header[f.To].Removed && op.To != 0): // The cell that it went to may have had no word of it when it was asked.
			p.object(refuseFor(op, "choose another ID, or create it there", "tenant %d %s %s", f.Tenant, MovedProblem, a.Header[f.To].Label()))
		case f.Use == cells.Deleted && op.Kind == Delete:
			p.Past = max(p.Past, f.Past)
		case f.Use == cells.Deleted:
			p.object(c.checkAbovePast(op, f, cell))
			p.adopt(f, at)
		}
	}
}

// refuseFor refuses a Create with some advice, or a Delete with its own.
func refuseFor(op Operation, next, problem string, args ...any) *Error {
	if op.Kind == Delete {
		return refuse("give the command there", "this cell can give no bound: "+problem, args...)
	}
	return refuse(next, "nothing was created: "+problem, args...)
}

// checkSilence judges an operation for which a cell has not answered. A Force that a slip needs says nothing about that cell.
func (c *Catalog) checkSilence(op Operation, cell *cells.Cell, failure error) *Error {
	const problem = "cell %s cannot be asked whether it has tenants with these IDs: %.200v"
	unforced := op
	unforced.Force = false
	switch {
	case op.Kind == Offer:
		return busy(problem, cell.Label(), failure)
	case op.Kind == Delete:
		return refuse("repeat the command once it is back", "this cell can give no bound: "+problem, cell.Label(), failure)
	case !op.Force:
		return refuse("repeat the command once it is back, or give --force if you know that the IDs are free there; `tso cell remove` gives up a cell that is gone",
			"nothing was created: "+problem, cell.Label(), failure)
	//plant:cells-force-for-slip cond = false
	case c.checkGuards(unforced, c.Time) != nil:
		return refuse(fmt.Sprintf("repeat the command once it is back; or if you know that the IDs are free there, create them with --force and --above %d, "+
			"and advance them before their first use", c.Time),
			"nothing was created: "+problem, cell.Label(), failure)
	case c.Version >= version.InheritedPasts && op.To == 0 && !cell.Summarized:
		return refuse("repeat the command once it is back, or add --above, with a timestamp that these IDs have not passed there",
			"nothing was created: "+noSummary+", and it cannot be asked: %.200v", cell.Label(), failure)
	}
	return nil
}

// checkStillThere refuses the repeat of an Offer whose tenant did arrive, but is no longer there.
func checkStillThere(f cells.Finding, cell cells.Contact, to cells.Listing) *Error {
	switch f.Use {
	case cells.MovedOn:
		return refuse("give the command there, with --store "+joinAddresses(to.Members), "tenant %d %s %s, by way of cell %s", f.Tenant, MovedProblem, to.Label(), cell.Label())
	case cells.Deleted:
		return refuse("leave it out", "tenant %d went to cell %s, and has been deleted there", f.Tenant, cell.Label())
	}
	return nil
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

// checkAbovePast keeps a tenant that another cell has deleted from passing for new, or starting below its timestamps there.
func (c *Catalog) checkAbovePast(op Operation, f cells.Finding, cell cells.Contact) *Error {
	switch {
	case op.MustChange && op.To == 0 && !op.Force:
		return refuse("if its database has used another oracle since, give --above; or add --force if its database is gone for good",
			"nothing was created: tenant %d was deleted in cell %s", f.Tenant, cell.Label())
	case c.startsAbove(op, f.Tenant, f.Past):
		return nil
	case c.floorFor(f.Tenant, f.Past) <= c.Time+cells.MaxLift:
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
