package cells_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestHeirAnswersForACellThatItHasRemovedWithNoFault(t *testing.T) {
	for name, removeA := range map[string]func(a, b *cell){
		"that cell is at version 5": func(a, b *cell) {
			a.Version = version.InheritedPasts - 1
			b.retire(a)
		},
		"the heir is at version 5 until afterwards": func(_, b *cell) {
			b.Version = version.InheritedPasts - 1
			b.must(remove("a", false))
			b.Version = version.InheritedPasts
			b.must(remove("a", false))
		},
		"that cell has removed the heir first": func(a, b *cell) {
			a.must(remove("b", true))
			b.retire(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 0, 0).linkAll()
			a, b := w.cells[0], w.cells[1]
			w.transfer(a, b, 1)
			removeA(a, b)
			if !b.answersFor(a) {
				t.Error("the removed cell's callers are refused")
			}
		})
	}
}

func TestNoCellAnswersForOneThatTakesTenantsAtVersion5(t *testing.T) {
	if knownbug.Expect(t, `answers under its ID`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.transfer(a, b, 1)
	a.Version = version.InheritedPasts - 1
	b.retire(a)
	if a.submit(create(2)).Err == nil && b.answersFor(a) {
		t.Error("the cell has a new tenant, and another answers under its ID")
	}
}

func TestEmptyCellsThatRemoveEachOtherAreNotBothClosed(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.transfer(a, b, 1)
	b.must(deletion(1))
	b.retire(a)
	a.retire(b)
	b.createsAgain(2)
}

func TestRetiredCellAwaitsAnHeirThatWasLinkedLater(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.add(b)
	b.add(a)
	w.transfer(a, b, 1)
	b.retire(a)
	b.add(c)
	c.add(b)
	w.transfer(b, c, 1)
	b.add(a)
	w.heal(a, b)
	if err := a.createAsLeader(create(2), nil); !mentions(err, "retired by cell c") {
		t.Fatalf("a create got %v, and the later heir answers for the cell: %v", err, c.answersFor(a))
	}
	c.add(a)
	w.heal()
	a.createsAgain(2)
}

func lossAbove(name string, bound stamp.Timestamp) catalog.Operation {
	removal := remove(name, true)
	removal.Cell.Lost, removal.Cell.Above = true, bound
	return removal
}

func TestBoundOfALostCellCoversTheTenantsThatItsRemovalReleases(t *testing.T) {
	for _, ahead := range []stamp.Timestamp{0, hour} {
		w := newWorld(t, 1, 0, 0).linkAll()
		a, b := w.cells[0], w.cells[1]
		old := a.backup()
		w.transfer(a, b, 1)
		b.must(advance(1, w.now+ahead))
		w.ask(1, true)
		w.lose(b)
		a.restore(old)
		a.must(lossAbove("b", max(w.highest[1], w.now)))
		w.expect(1, "a")
		w.ask(1, false)
		if ahead == 0 {
			a.expectNoOffset(1)
		}
	}
}

func TestBoundFarAheadIsRefusedUntilATenantHereHasIt(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, far := w.cells[0], w.now+48*hour
	a.refuses(lossAbove("b", stamp.Timestamp(w.now.Time().UnixNano())), "looks like Unix nanoseconds")
	a.refuses(lossAbove("b", far), "over a day")
	a.must(forced(advance(1, far)))
	a.must(lossAbove("b", far))
}

func TestIDGoesOnAboveTheUsualLeadOfACellThatHasJustFailed(t *testing.T) {
	for _, removed := range []bool{false, true} {
		w := newWorld(t, 1, 0, 0).linkAll()
		a, b := w.cells[0], w.cells[1]
		w.heal()
		a.restartStore()
		w.ask(1, true)
		if removed {
			w.lose(a, b)
			b.createsAgain(1)
		} else {
			w.lose(a)
			at, _ := b.Cells.WithID(a.id)
			op := forced(create(1))
			probed := b.BeginProbe(op)
			b.Judge(&probed, op, b.Cells.Cells[at].Contact, nil, errDown)
			b.cover(&probed, op)
			b.must(probed.With(op))
			w.ask(1, false)
		}
		b.expectNoOffset(1)
	}
}

// restoresPastANamesake has cell c, which is linked after a backup of a, take the ID of a tenant that a has deleted and forgotten.
func restoresPastANamesake(t *testing.T, deleted bool) *world {
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.add(b)
	b.add(a)
	old := a.backup()
	w.linkAll().compareAll()
	a.must(deletion(1))
	a.restore(a.backup())
	w.heal()
	c.createsAgain(1)
	c.must(advance(1, w.now+hour))
	w.ask(1, true)
	if deleted {
		c.must(deletion(1))
	}
	a.restore(old)
	w.deliver(letter{from: b, to: a, call: b.Greeting(a.id)})
	a.dropReplaced(c)
	w.heal()
	return w
}

func TestRestoredTenantGoesOnAboveADeletedNamesakeInACellLinkedLater(t *testing.T) {
	w := restoresPastANamesake(t, true)
	w.expect(1, "a")
	w.ask(1, false)
}

func TestRestoreBringsBackNoNamesakeOfATenantInACellLinkedLater(t *testing.T) {
	if knownbug.Expect(t, `is served by "ac"`) {
		return
	}
	restoresPastANamesake(t, false).expect(1, "c")
}
