package cells_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func advance(tenant ids.TenantID, to stamp.Timestamp) catalog.Operation {
	return catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{tenant}, To: to}
}

// told returns a backup as a restore takes it, if it is told of an advance of any tenant, or of some.
func (w *world) told(b *catalog.Backup, ofAny stamp.Timestamp, targets map[ids.TenantID]stamp.Timestamp) *catalog.Backup {
	b, _, err := b.WithAdvances(0, targets)
	if err != nil {
		w.fail("%v", err)
	}
	b.LeastOffset += b.OffsetFor(ofAny)
	return b
}

func TestCellsThatHaveBothForgottenAMoveShareItsAdvance(t *testing.T) {
	for name, word := range map[string]func(w *world, old *catalog.Backup, to stamp.Timestamp) *catalog.Backup{
		"of that tenant": func(w *world, old *catalog.Backup, to stamp.Timestamp) *catalog.Backup {
			return w.told(old, 0, map[ids.TenantID]stamp.Timestamp{1: to})
		},
		"of any tenant": func(w *world, old *catalog.Backup, to stamp.Timestamp) *catalog.Backup { return w.told(old, to, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2, 0, 0).linkAll()
			a, b := w.cells[0], w.cells[1]
			oldA, oldB, to := a.backup(), b.backup(), w.now+hour
			w.transfer(a, b, 1)
			b.must(advance(1, to))
			w.ask(1, true)
			b.restore(word(w, oldB, to))
			a.restore(oldA)
			b.call(a) // It hears of the other's restore, but of no offset yet.
			w.deliverAll()
			withheld := a.backup()
			for _, again := range []*catalog.Backup{oldA, withheld, nil} {
				w.heal()
				w.expect(1, "a")
				w.ask(1, false)
				if again != nil {
					a.restore(again)
				}
			}
		})
	}
}

func TestRestoredCellTakesEveryPageOfOffsets(t *testing.T) {
	const tenants = 5000
	w := newWorld(t, tenants, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	targets := map[ids.TenantID]stamp.Timestamp{}
	for tenant := range ids.TenantID(tenants) {
		targets[tenant+1] = w.now + hour
	}
	oldA := a.backup()
	b.restore(w.told(b.backup(), 0, targets))
	a.restore(oldA)
	w.heal()
	for tenant := range targets {
		if offset, _ := a.OffsetOf(tenant); offset < hour {
			t.Fatalf("tenant %d has the offset %d", tenant, offset)
		}
	}
}

func TestRestoreTakesNoOffsetsFromACellThatHasForgottenNothingSinceTheBackup(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	b.restore(w.told(b.backup(), w.now+hour, nil))
	w.heal()
	a.restore(a.backup())
	w.heal()
	if offset, _ := a.OffsetOf(1); offset != 0 {
		t.Errorf("the tenant is %d ms ahead for good", offset/stamp.Millisecond)
	}
}

func TestTenantIsCreatedAgainThoughAnotherCellHasTakenOverItsOffset(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.must(advance(1, w.now+hour))
	oldA, oldB := a.backup(), b.backup()
	a.restore(oldA)
	b.restore(oldB)
	w.heal()
	a.must(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{1}})
	if err := a.probe(create(1), 0, nil).Refusal; err != nil {
		t.Error(err)
	}
}

// Only the source knew of the arrival. No file of a server or of the operator's is left, and the operator gives the source up.
func TestRestoreThatIsNotToldOfAnArrivalFromALostCellSendsNoTimestampBack(t *testing.T) {
	if knownbug.Expect(t, `below an earlier one`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	old := b.backup()
	a.must(advance(1, w.now+hour))
	w.transfer(a, b, 1)
	w.ask(1, false)
	b.restore(old)
	b.must(remove("a", true))
	b.must(create(1))
	w.ask(1, false)
}
