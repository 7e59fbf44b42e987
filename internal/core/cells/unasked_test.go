package cells_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

func TestRestoreGivesUpACellThatItKnowsOnlyByNameOnlyWithABound(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	old := a.backup()
	a.add(b)
	b.createsAgain(2, 3)
	for _, tenant := range []ids.TenantID{2, 3} {
		b.must(advance(tenant, w.now+3*hour))
		w.ask(tenant, true)
	}
	w.lose(b)
	a.form()
	a.trust(b)
	a.finishRestore(old, nil)
	w.pass(hour)
	a.refuses(remove("b", true), "add --above")
	a.must(lossAbove("b", w.highest[3]))
	w.linkAll().heal()
	c.createsAgain(2)
	w.lose(a, c)
	c.createsAgain(3)
}

func TestBoundOfACellThatHasNeverAnsweredIsKept(t *testing.T) {
	w := newWorld(t, 1, 0, 0)
	a, b := w.cells[0], w.cells[1]
	a.must(advance(1, w.now+hour))
	w.ask(1, true)
	b.trust(a)
	w.lose(a)
	unforced := lossAbove("a", w.highest[1])
	unforced.Force = false
	b.refuses(unforced, "--above is for a cell that is lost")
	b.must(lossAbove("a", w.highest[1]))
	b.restore(b.backup())
	b.createsAgain(1)
}

// Only cell b has heard how far the lost cell c had advanced tenant 1.
func TestRestoredTenantGoesOnAboveWhatAThirdCellKnowsOfALostOne(t *testing.T) {
	for _, way := range []string{"linked after the backup", "linked before", "not yet removed by the third cell", "arrived after the backup"} {
		t.Run(way, func(t *testing.T) {
			w := newWorld(t, 2, 0, 0, 0)
			a, b, c := w.cells[0], w.cells[1], w.cells[2]
			a.add(b)
			if way == "linked before" || way == "not yet removed by the third cell" {
				w.linkAll()
			}
			if way == "arrived after the backup" {
				w.transfer(a, b, 1)
			}
			old := a.backup()
			w.linkAll()
			if way == "arrived after the backup" {
				w.transfer(b, a, 1)
			}
			w.transfer(a, c, 1)
			c.must(advance(1, w.now+hour))
			w.ask(1, true)
			w.heal(b, c)
			w.lose(c)
			if way != "not yet removed by the third cell" {
				w.lose(c, b)
			}
			a.restore(old)
			w.heal()
			if a.Cells.Withholding {
				w.lose(c, a)
			}
			w.heal()
			w.expect(1, "a")
			w.ask(1, false)
			a.expectNoOffset(2)
		})
	}
}

func TestLossThatTheBackupKnowsOfRaisesNoTenant(t *testing.T) {
	w := newWorld(t, 3, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	w.transfer(a, c, 1, 3)
	c.must(advance(1, w.now+hour))
	c.must(advance(3, w.now+hour))
	w.heal()
	w.lose(c, a)
	w.pass(stamp.Second)
	w.lose(c, b)
	w.heal()
	a.restore(a.backup())
	w.heal()
	w.expect(2, "a")
	a.expectNoOffset(2)
}

func TestRestoreAsksARemovedCellThatAnotherIsLinkedTo(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := newWorld(t, 1, 0, 0, 0).linkAll()
		a, b, c := w.cells[0], w.cells[1], w.cells[2]
		a.retire(c)
		b.retire(c)
		old := a.backup()
		w.linkAll().transfer(a, c, 1)
		c.must(advance(1, w.now+hour))
		w.ask(1, true)
		w.heal()
		holder := "c"
		if lost {
			w.lose(c)
			holder = "a"
		}
		a.restore(old)
		w.heal()
		if lost {
			w.lose(c, a)
			w.heal()
		}
		w.expect(1, holder)
		w.ask(1, false)
	}
}
