package cells_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// trust adds a cell that has its own authority, and does not trust this one yet.
func (c *cell) trust(other *cell) {
	c.must(catalog.Operation{Kind: catalog.AddCell, Members: other.members(), Cell: &catalog.CellOperands{Name: other.name, Authority: []byte("ca")}})
}

func TestBoundOfALostCellCountsThoughItsTrustIsAwaited(t *testing.T) {
	for name, knowsID := range map[string]bool{"the backup is older than the link": false, "the backup knows the cell": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 0, 0)
			a, b := w.cells[0], w.cells[1]
			old := a.backup()
			w.linkAll()
			if knowsID {
				old = a.backup()
			}
			w.transfer(a, b, 1)
			b.must(advance(1, w.now+hour))
			w.ask(1, true)
			w.lose(b)
			a.form()
			a.trust(b)
			a.finishRestore(old, nil)
			a.refuses(lossAbove("b", stamp.Timestamp(w.now.Time().UnixNano())), "looks like Unix nanoseconds")
			a.must(lossAbove("b", w.highest[1]))
			w.expect(1, "a")
			w.ask(1, false)
			a.createsAgain(2)
			if first := a.issue(2, false); first <= w.highest[1]-stamp.Second {
				t.Errorf("a new tenant starts at %d, below the bound", first)
			}
		})
	}
}

func TestCellThatLeavesWithoutAMoveClosesNoOther(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	w.transfer(a, b, 1)
	w.transfer(b, a, 1)
	c.retire(b)
	w.transfer(a, b, 1)
	b.createsAgain(2)
}

func TestRetiredCellReopensThoughALaterHeirIsAtVersion5(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	c.Version = version.InheritedPasts - 1
	a.add(b)
	b.add(a)
	w.transfer(a, b, 1)
	b.retire(a)
	b.add(c)
	c.add(b)
	b.add(a)
	w.heal(a, b)
	if err := a.submit(create(2)).Err; !mentions(err, "retired by cell c") {
		t.Fatalf("before the later heir has added the cell, a create got %v", err)
	}
	c.add(a)
	w.heal()
	a.createsAgain(2)
}

func TestNoCellAnswersForOneThatItRemovedBeforeItsOwnFirstMove(t *testing.T) {
	if knownbug.Expect(t, `answers under its ID`) {
		return
	}
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	w.transfer(a, b, 1)
	c.retire(a)
	w.transfer(b, c, 1)
	if a.submit(create(2)).Err == nil && c.answersFor(a) {
		t.Error("the cell has a new tenant, and another answers under its ID")
	}
}

func TestRestoredHeirAnswersForARetiredCellThatStillCallsIt(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.transfer(a, b, 1)
	b.retire(a)
	saved := b.backup()
	b.form()
	w.deliver(letter{from: a, to: b, call: a.Greeting(b.id)})
	b.finishRestore(saved, nil)
	w.heal()
	if !b.answersFor(a) {
		t.Error("the removed cell's callers are refused")
	}
}

func TestRetiredCellReopensThoughALaterHeirHasLeft(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.add(b)
	b.add(a)
	w.transfer(a, b, 1)
	b.retire(a)
	b.add(c)
	c.add(b)
	w.heal()
	b.retire(c)
	b.add(a)
	a.add(b)
	w.heal(a, b)
	w.lose(c)
	a.must(lossAbove("c", w.now))
	w.heal()
	if err := a.submit(create(2)).Err; err != nil {
		t.Errorf("a create got %v", err)
	}
}

func TestRemovalLinksNoCellThatIsKnownOnlyByHearsay(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	for _, spare := range []*cell{b, c} {
		a.add(spare)
		spare.add(a)
	}
	w.heal()
	standing := func() cells.Standing {
		at, _ := b.Cells.Named("c")
		return b.Cells.Cells[at].Standing
	}
	before := standing()
	c.retire(b)
	if before != cells.Linked && standing() == cells.Linked {
		t.Error("the cell has linked the one that removed it")
	}
}

func TestRetiredCellStaysClosedToAnHeirThatOnlyItHasGivenUp(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.transfer(a, b, 1)
	b.retire(a)
	w.lose(b, a)
	w.heal()
	a.refuses(create(2), "retired by cell b")
}

func TestRestoredHeirAsksACellThatWasAddedAgainSinceItsBackup(t *testing.T) {
	for _, retiredAgain := range []bool{false, true} {
		w := newWorld(t, 1, 0, 0).linkAll()
		a, b := w.cells[0], w.cells[1]
		w.transfer(a, b, 1)
		b.retire(a)
		saved := b.backup()
		b.add(a)
		w.heal()
		w.transfer(b, a, 1)
		a.must(advance(1, w.now+hour))
		w.ask(1, true)
		holder := a
		if retiredAgain {
			w.transfer(a, b, 1)
			b.retire(a)
			holder = b
		}
		b.form()
		w.deliver(letter{from: a, to: b, call: a.Greeting(b.id)})
		b.finishRestore(saved, nil)
		w.heal()
		w.expect(1, holder.name)
		w.ask(1, false)
	}
}

func TestRetiredCellReopensOnceAnHeirThatRunsOnIsRemoved(t *testing.T) {
	if knownbug.Expect(t, `retired by cell c`) {
		return
	}
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.add(b)
	b.add(a)
	w.transfer(a, b, 1)
	b.retire(a)
	b.add(c)
	w.heal()
	b.retire(c)
	a.retire(c)
	a.must(remove("c", true))
	b.add(a)
	w.heal(a, b)
	a.createsAgain(2)
}
