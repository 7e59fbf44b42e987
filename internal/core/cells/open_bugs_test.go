package cells_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The new store has other addresses and servers, and its operator's machine has no notes.
func TestBackupFromBeforeTheLinkBringsBackNoTenantThoughNothingRemembers(t *testing.T) {
	if knownbug.Expect(t, `is served by "ab"`) {
		return
	}
	w := newWorld(t, 1, 0, 0)
	a, b := w.cells[0], w.cells[1]
	old := a.backup()
	w.linkAll().transfer(a, b, 1)
	a.restore(old)
	w.heal(a)
	w.expect(1, "b")
}

func TestTenantIsServedThoughItsDestinationFailsJustAfterItHasLeft(t *testing.T) {
	if knownbug.Expect(t, `is served by ""`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	w.decide(w.cells[0], w.cells[1], 1)
	w.heal(w.cells[0])
	w.expect(1, "a")
}

func TestRecordOfAMoveDoesNotOutliveItsTenantForGood(t *testing.T) {
	if knownbug.Expect(t, `records of moves`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.transfer(a, b, 1)
	b.must(deletion(1))
	w.pass(365 * 24 * hour)
	w.heal()
	if kept := a.Cells.Moves.Len() + b.Cells.Moves.Len(); kept > 0 {
		t.Errorf("a year after the deletion, the cells keep %d records of moves", kept)
	}
}

func TestMovesBetweenCellsWhoseClocksDifferAddUpToNoLead(t *testing.T) {
	if knownbug.Expect(t, `ms ahead for good`) {
		return
	}
	const skew = 3 * stamp.Second
	w := newWorld(t, 1, skew, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	for range 4 {
		w.ask(1, false)
		w.transfer(a, b, 1)
		w.transfer(b, a, 1)
	}
	if offset, _ := a.OffsetOf(1); offset > 2*skew {
		t.Errorf("the tenant is %d ms ahead for good", offset/stamp.Millisecond)
	}
}

func TestTenantGoesOnAboveAnAdvanceThatItsLostCellToldNobodyOf(t *testing.T) {
	if knownbug.Expect(t, `below an earlier one`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.must(advance(1, w.now+hour))
	w.ask(1, true)
	w.lose(a, b)
	b.createsAgain(1)
}

func TestReservationEndsThoughTheRemovedCellHearsNoMoreOfItsSource(t *testing.T) {
	if knownbug.Expect(t, `still in use`) {
		return
	}
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	w.reserve(a, b, 1)
	a.must(remove("b", true))
	w.heal(b, c)
	c.retire(b)
}

func TestBystanderTakesOverNoOffsetOfATenantThatLivesOn(t *testing.T) {
	if knownbug.Expect(t, `has tenant 1 ahead`) {
		return
	}
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.must(advance(1, w.now+hour))
	w.transfer(a, b, 1)
	c.inherit(a)
	c.expectNoOffset(1)
}

func TestCellAnswersForARetiredOneThatHasSentNoTenant(t *testing.T) {
	if knownbug.Expect(t, `callers are refused`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.retire(b)
	if !a.answersFor(b) {
		t.Error("the removed cell's callers are refused")
	}
}
