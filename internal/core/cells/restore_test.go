package cells_test

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

func TestRestoredCellServesNothingUntilEveryOtherHasAnswered(t *testing.T) {
	w := newWorld(t, 2, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	old := a.backup()
	w.transfer(a, b, 1)
	a.restore(old)
	w.heal(a, c)
	w.expect(2, "")
	a.refuses(create(3), "until it hears from cell b")
	a.refuses(remove("b", false), "--force")
	if !a.Cells.Find(3).Expected {
		t.Error("a cell that cannot tell which tenants it has calls one unknown")
	}
	a.restore(a.backup())
	w.heal()
	w.expect(1, "b")
	w.expect(2, "a")
	a.refuses(create(1), "has moved to cell b")
}

func TestOperatorCanGiveUpACellThatIsLost(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a := w.cells[0]
	a.restore(a.backup())
	a.must(remove("b", true))
	w.expect(1, "a")
	a.restore(a.backup())
	w.expect(1, "a")
}

func TestBackupFromBeforeTheLinkBringsBackNoTenant(t *testing.T) {
	for name, evidence := range map[string]func(a, b *cell) *catalog.CellOperands{
		"the other cell calls": func(a, b *cell) *catalog.CellOperands {
			b.call(a)
			a.w.deliverAll()
			return nil
		},
		"an operator adds it first": func(a, b *cell) *catalog.CellOperands {
			a.add(b)
			return nil
		},
		"a server's file names it": func(a, b *cell) *catalog.CellOperands {
			return &catalog.CellOperands{Recollected: []cells.Contact{b.Greeting(0).Header[0].Contact}}
		},
	} {
		play := func(t *testing.T, removed bool) {
			w := newWorld(t, 2, 0, 0)
			a, b := w.cells[0], w.cells[1]
			if removed {
				w.linkAll()
				a.retire(b)
			}
			old := a.backup()
			w.linkAll().transfer(a, b, 1)
			a.form()
			a.finishRestore(old, evidence(a, b))
			w.expect(1, "b")
			w.heal()
			w.expect(1, "b")
			w.expect(2, "a")
		}
		t.Run(name, func(t *testing.T) { play(t, false) })
		t.Run(name+", though the backup has it as removed", func(t *testing.T) { play(t, true) })
	}
}

func TestCellThatWasRestoredWithoutEvidenceDropsTheTenantOnceTheyMeet(t *testing.T) {
	w := newWorld(t, 2, 0, 0)
	a, b := w.cells[0], w.cells[1]
	old := a.backup()
	w.linkAll().transfer(a, b, 1)
	a.restore(old)
	w.expect(1, "ab")
	w.heal()
	w.expect(1, "b")
	w.expect(2, "a")
}

func TestRestoredDestinationTakesAnArrivalAgainAboveItsPast(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	b.must(create(1)) // An earlier tenant of that ID, with no offset.
	withNamesake := b.backup()
	b.must(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{1}})
	without := b.backup()
	a.must(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{1}, To: w.now + hour})
	w.transfer(a, b, 1)
	for _, old := range []*catalog.Backup{without, withNamesake} {
		w.ask(1, true)
		b.restore(old)
		w.heal()
		w.expect(1, "b")
		w.ask(1, false)
	}
}

func TestRestoreKeepsACellsOwnTenantThoughAnotherOfThatIDHasMoved(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	c.must(create(1))
	w.transfer(a, b, 1)
	for _, restored := range []*cell{c, b} {
		restored.restore(restored.backup())
		w.heal()
		w.expect(1, "bc")
	}
}

func TestLongRecordOfMovesIsRestoredInParts(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a := w.cells[0]
	random, records := rand.New(rand.NewPCG(1, 2)), make([]cells.Record, 100_000)
	for i := range records {
		records[i] = cells.Record{Tenant: ids.TenantID(random.Uint64()), Move: cells.Move{Number: 1, To: 1, Visited: 3, Terms: cells.Terms{Values: uint32(i % 2)}}}
	}
	a.Cells.Moves.Set(records)
	a.restore(a.backup())
	for _, r := range records {
		if got := a.Cells.Moves.Of(r.Tenant); got != r.Move {
			t.Fatalf("tenant %d has the move %v; want %v", r.Tenant, got, r.Move)
		}
	}
	if !a.Cells.Withheld.Has(1) {
		t.Error("the tenant is lost")
	}
}

func TestDrillAsksNobody(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a := w.cells[0]
	drill := a.backup()
	drill.Detach(99)
	a.restore(drill)
	w.expect(1, "a")
	a.refuses(offer("b", 1), "is a drill")
}

// The rest are the traces that spec/cells.pml found.

func TestReplacedSourceIsNotHeeded(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	old := a.backup()
	w.decide(a, b, 1)
	late := w.mail[0]
	a.restore(old)
	w.heal()
	w.deliver(late)
	w.expect(1, "a")
}

func TestSourceDecidesNothingOnTheWordOfAReplacedDestination(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	old := b.backup()
	w.reserve(a, b, 1)
	w.deliverAll() // The tenant is sealed.
	b.restore(old)
	b.call(a)
	w.deliverAll()
	w.deliverAll()
	b.must(create(1))
	a.work()
	w.expect(1, "ab")
}

func TestRestoredCellAsksAgainAfterNewsOfAnotherRestore(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	oldA, oldB := a.backup(), b.backup()
	w.transfer(a, b, 1)
	a.restore(oldA)
	w.heal(a, c)
	w.decide(b, c, 1)
	w.deliverAll()
	w.expect(1, "c")
	b.restore(oldB)
	w.heal(a, b)
	w.expect(1, "c")
	w.heal()
	w.expect(1, "c")
}

func TestRestoredCellsTenantOutranksAMoveThatALaterRestoreRemembers(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	oldA, oldB := a.backup(), b.backup()
	w.transfer(a, b, 1)
	newB := b.backup()
	a.restore(oldA)
	b.restore(oldB)
	w.heal()
	w.expect(1, "a")
	b.restore(newB)
	w.heal()
	w.expect(1, "a")
}

func TestRestoredCellHandsOnAMoveThatItsDestinationHasLost(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	oldA, oldB := a.backup(), b.backup()
	w.transfer(a, b, 1)
	newA := a.backup()
	a.restore(oldA)
	b.restore(oldB)
	for range 2 {
		w.mail = nil
		b.call(a)
		w.deliverAll()
		w.deliverAll()
	}
	if b.Cells.Withholding || !a.Cells.Withholding {
		t.Fatal("only the destination should have finished asking")
	}
	a.restore(newA)
	w.heal()
	w.expect(1, "b")
}

func TestBackupHoldsATenantWhoseArrivalIsUnconfirmed(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.decide(a, b, 1)
	a.restore(a.backup())
	w.heal()
	w.expect(1, "a")
}
