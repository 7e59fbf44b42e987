package cells_test

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

// Cell b has the pasts of a as they were. The later advance is of the same ID, and no higher than one that a had made before.
func TestAdvanceWithinTheOldSummaryOfARetiredCellIsCoveredOnceThatIsLost(t *testing.T) {
	for name, leave := range map[string]func(b, a *cell){"emptied": (*cell).inherit, "removed": (*cell).retire} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 0, 0, 0).linkAll()
			a, b, c := w.cells[0], w.cells[1], w.cells[2]
			a.must(advance(1, w.now+2*hour))
			a.must(advance(3, w.now+2*hour))
			a.must(deletion(1, 2, 3))
			w.heal()
			leave(b, a)
			a.forces(create(2), errDown)
			a.must(advance(2, w.now+hour))
			w.ask(2, true)
			w.deliver(letter{from: a, to: c, call: a.Greeting(c.id)})
			w.lose(a, c)
			w.deliver(letter{from: c, to: b, call: c.Greeting(b.id)})
			if name == "emptied" {
				w.lose(a, b)
			}
			w.lose(c, b)
			b.createsAgain(2)
		})
	}
}

func TestForcedCreateHeedsAThirdCellsSummaryOfOneThatIsSilent(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.must(advance(1, w.now+hour))
	w.ask(1, true)
	w.deliver(letter{from: a, to: c, call: a.Greeting(c.id)})
	w.lose(a, c)
	op := forced(create(1))
	probed := b.probe(op, 0, nil)
	at, _ := b.Cells.WithID(a.id)
	b.Judge(&probed, op, b.Cells.Cells[at].Contact, nil, errDown)
	b.cover(&probed, op)
	b.must(probed.With(op))
	w.ask(1, false)
}

// greetsAsVersion5 delivers a greeting that has no summary.
func (c *cell) greetsAsVersion5(other *cell) {
	call := c.Greeting(other.id)
	call.Header[0].Advances, call.Header[0].Summarized = cells.Advances{}, false
	c.w.deliver(letter{from: c, to: other, call: call})
}

func TestCellThatSentNoSummaryIsGivenUpOnlyWithABound(t *testing.T) {
	for _, advanced := range []bool{false, true} {
		w := newWorld(t, 1, 0, 0, 0).linkAll()
		a, b, c := w.cells[0], w.cells[1], w.cells[2]
		if advanced {
			a.must(advance(1, w.now+hour))
		}
		w.ask(1, false)
		a.greetsAsVersion5(b)
		b.restore(b.backup())
		removal := remove("a", true)
		removal.Cell.Lost = true
		b.refuses(removal, "add --above")
		for _, slip := range []stamp.Timestamp{12, stamp.Max + 1} {
			removal.Cell.Above = slip
			b.refuses(removal, "cannot bound")
		}
		removal.Cell.Above = w.highest[1]
		b.must(removal)
		w.lose(a, c)
		w.heal()
		w.lose(b, c)
		c.createsAgain(1)
		if !advanced {
			c.expectNoOffset(1)
		}
	}
}

func TestCreateIsForcedPastACellThatSentNoSummaryOnlyWithABound(t *testing.T) {
	w := newWorld(t, 0, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.greetsAsVersion5(b)
	if err := b.createAsLeader(forced(create(1)), errDown); !mentions(err, "add --above") {
		t.Errorf("without a bound: got %v", err)
	}
	b.forces(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{1}, To: w.now}, errDown)
	w.heal() // The cell has been finalized.
	b.forces(create(2), errDown)
}

func (c *cell) answersFor(other *cell) bool {
	at, _ := c.Cells.WithID(other.id)
	return c.Cells.Cells[at].IsFormer()
}

func TestRetiredCellTakesNoTenantUntilItIsAddedAgain(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	c.createsAgain(5)
	w.transfer(a, b, 1)
	late := letter{from: b, to: a, call: b.Greeting(a.id)}
	b.retire(a)
	w.deliver(late)
	a.reload()
	a.must(remove("b", true))
	a.add(b)
	c.must(offer("a", 5))
	w.heal()
	w.expect(5, "c")
	if err := a.createAsLeader(forced(create(1)), errDown); !mentions(err, "retired by cell b") || !b.answersFor(a) {
		t.Fatalf("a forced create got %v, and the heir answers for the cell: %v", err, b.answersFor(a))
	}
	b.add(a)
	w.heal()
	a.createsAgain(2)
	w.transfer(c, a, 5)
	if b.answersFor(a) {
		t.Error("the heir still answers for the cell")
	}
}

func TestNoCellAnswersForOneThatMayTakeTenants(t *testing.T) {
	t.Run("its first tenant comes later, by way of a third cell", func(t *testing.T) {
		w := newWorld(t, 0, 0, 0, 0).linkAll()
		a, b, c := w.cells[0], w.cells[1], w.cells[2]
		b.retire(a)
		a.forces(create(1), errDown)
		w.transfer(a, c, 1)
		w.transfer(c, b, 1)
		if b.answersFor(a) {
			t.Error("the cell has promised nothing")
		}
	})
	t.Run("it is restored from before its promise", func(t *testing.T) {
		w := newWorld(t, 1, 0, 0).linkAll()
		a, b := w.cells[0], w.cells[1]
		old := a.backup()
		w.transfer(a, b, 1)
		b.retire(a)
		a.restore(old)
		w.heal()
		if b.answersFor(a) {
			t.Error("the cell has forgotten its promise")
		}
	})
}

func TestCellThatIsLinkedLaterAnswersForARetiredOne(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.add(b)
	b.add(a)
	w.transfer(a, b, 1)
	b.retire(a)
	w.cells = slices.Delete(slices.Clone(w.cells), 0, 1)
	w.linkAll().transfer(b, c, 1)
	if !c.answersFor(a) {
		t.Error("the first cell's callers are refused")
	}
}

func TestRestoredTenantGoesOnAboveWhatItsIDHasSinceHadInAnotherCell(t *testing.T) {
	w := newWorld(t, 2, 0, 0).linkAll().compareAll()
	a, b := w.cells[0], w.cells[1]
	old := a.backup()
	a.must(deletion(1, 2))
	a.restore(a.backup()) // A backup holds no deletion.
	w.heal()
	b.createsAgain(1, 2)
	b.must(advance(1, w.now+hour))
	w.ask(1, true)
	w.ask(2, true)
	b.must(deletion(1, 2))
	a.restore(old)
	a.dropReplaced(b)
	w.heal()
	w.expect(1, "a")
	w.ask(1, false)
	w.ask(2, false)
	a.expectNoOffset(2)
}
