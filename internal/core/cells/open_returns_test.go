package cells_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestReturnedClusterAsksACellThatItHadRemoved(t *testing.T) {
	if knownbug.Expect(t, `is served by "ab"`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.restore(a.backup())
	w.heal()
	a.retire(b)
	a.returnsPast(func() {
		w.linkAll().heal()
		w.transfer(a, b, 1)
	})
	if err := a.addAgain(b); err != nil {
		t.Fatal(err)
	}
	w.heal()
	w.expect(1, "b")
}

func TestReturnedClusterAsksThoughTheOtherCellHasForgottenTheLaterOne(t *testing.T) {
	if knownbug.Expect(t, `below an earlier one`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	saved, to := b.backup(), w.now+hour
	a.returnsPast(func() {
		w.transfer(a, b, 1)
		b.must(advance(1, to))
		w.ask(1, true)
	})
	b.restore(w.told(saved, to+stamp.Second*10, nil))
	w.heal()
	if err := a.addAgain(b); err != nil {
		t.Fatal(err)
	}
	w.heal()
	w.ask(1, false)
}

func TestRestoreAsksARemovedCellThatWasAddedAgainOnlyToIt(t *testing.T) {
	if knownbug.Expect(t, `is served by "ac"`) {
		return
	}
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.retire(c)
	b.retire(c)
	old := a.backup()
	a.add(c)
	c.add(a)
	w.heal()
	w.transfer(a, c, 1)
	a.restore(old)
	w.heal()
	w.expect(1, "c")
}
