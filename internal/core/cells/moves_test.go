package cells_test

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

func create(tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Create, Tenants: tenants}
}

func remove(name string, force bool) catalog.Operation {
	return catalog.Operation{Kind: catalog.RemoveCell, Cell: &catalog.CellOperands{Name: name}, Force: force}
}

func (c *cell) refuses(op catalog.Operation, mention string) {
	c.w.t.Helper()
	if err := c.submit(op).Err; err == nil || !strings.Contains(err.Error(), mention) {
		c.w.fail("%s in cell %s: got %v; want a refusal that mentions %q", op.Kind, c.name, err, mention)
	}
}

// reserve offers a tenant, and leaves the destination's answer in the mail.
func (w *world) reserve(from, to *cell, tenant ids.TenantID) {
	from.must(offer(to.name, tenant))
	from.call(to)
	w.deliverAll()
}

// decide goes on until the source has decided, and leaves its next call in the mail.
func (w *world) decide(from, to *cell, tenant ids.TenantID) {
	w.reserve(from, to, tenant)
	w.deliverAll()
	from.work()
	w.expect(tenant, "")
}

func TestTenantGoesOnAboveItsPastWhateverTheClocks(t *testing.T) {
	for _, ahead := range []stamp.Timestamp{0, stamp.Second, 5 * stamp.Second, hour} {
		w := newWorld(t, 2, ahead, 0).linkAll()
		a, b := w.cells[0], w.cells[1]
		a.must(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{2}, To: w.now + 2*hour})
		for range 2 {
			for tenant := range ids.TenantID(2) {
				w.ask(tenant+1, true)
				a.must(offer(b.name, tenant+1))
				a.call(b)
				for trips := 0; b.Owners.Of(tenant+1) == 0 && trips < 100; trips++ {
					w.deliverAmong(w.cells)
					w.pass(100 * stamp.Millisecond)
				}
				w.expect(tenant+1, b.name)
				w.ask(tenant+1, false)
				w.heal()
			}
			a, b = b, a
		}
	}
}

func TestMovesBuildUpNoLeadEvenFromARestartedStore(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	for range 10 {
		a.restartStore()
		w.ask(1, false)
		w.transfer(a, b, 1)
		a, b = b, a
	}
	if lead := a.issue(1, false).Past(w.now); lead > stamp.Second {
		t.Errorf("the tenant is %d ms ahead", lead/stamp.Millisecond)
	}
}

func TestCommandsOnATenantThatHasLeftSayWhereItWent(t *testing.T) {
	w := newWorld(t, 2, 0, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.transfer(a, b, 1)
	for _, kind := range []catalog.Kind{catalog.Create, catalog.Delete, catalog.Limit, catalog.Advance} {
		a.refuses(catalog.Operation{Kind: kind, Tenants: []ids.TenantID{1}}, "tenant 1 has moved to cell b; give the command there, with --store b:1")
	}
	a.refuses(offer("c", 1, 2), "has moved to cell b")
	a.must(offer("B", 1)) // A repeat.
	a.refuses(offer("d", 2), "it knows b, c")

	a.must(remove("b", true))
	a.refuses(create(1), "which has been removed")
	a.must(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{1}, To: w.now})
	if got := a.Cells.Find(1); got.Left {
		t.Errorf("a tenant that is here again is said to be in %+v", got)
	}
}

func TestDestinationThatHasTheIDRefusesAndStopsNobody(t *testing.T) {
	w := newWorld(t, 2, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	b.must(create(1))
	w.transfer(a, b, 2)
	a.must(offer("b", 1))
	w.heal()
	w.expect(1, "ab")
	if to := a.Cells.Cells[1]; to.Offered.Len() != 0 || cells.Refusal(to.Refused.Get(1)) != cells.Exists {
		t.Errorf("the offer stands as %+v; want it refused", to)
	}
}

func TestLateCallEndsNoLaterReservation(t *testing.T) {
	w := newWorld(t, 2, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.must(offer("b", 2))
	a.call(b)
	late := w.mail[0]
	w.mail = nil
	w.reserve(a, b, 1)
	w.deliver(late)
	b.refuses(create(1), "on its way here")
}

func TestLateAnswerDecidesNothing(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.reserve(a, b, 1)
	late := w.mail[0]
	a.must(offer("", 1))
	w.heal()
	b.must(create(1))
	a.must(offer("b", 1))
	w.deliver(late)
	a.work()
	w.expect(1, "ab")
}

func TestNewLeaderKeepsTheReservationOfASealedTenant(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.reserve(a, b, 1)
	w.deliverAll()
	a.call(b)
	if len(w.mail) > 0 {
		t.Fatal("a call has left while a tenant was sealed, whose move it lacks")
	}
	a.work()
	w.deliverAll()
	w.expect(1, "b")
}

func TestDecisionCountsAsACommand(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a := w.cells[0]
	w.reserve(a, w.cells[1], 1)
	w.deliverAll()
	a.fence(a.GroupOf(1).Primary)
	w.expect(1, "")
	if a.Trail.Command.Revision != a.Applied.Revision {
		t.Error("servers' marks would not show that old disks had lost the decision")
	}
}

func TestManyTenantsMoveInBatchesAndOutlastRestoresOfBothCells(t *testing.T) {
	const tenants = 9000
	w := newWorld(t, tenants, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	oldA, oldB := a.backup(), b.backup()
	var most []ids.TenantID
	for tenant := ids.TenantID(2); tenant <= tenants; tenant++ {
		most = append(most, tenant)
	}
	w.transfer(a, b, most...)
	for _, restore := range []func(){func() {}, func() { a.restore(oldA) }, func() { b.restore(oldB) }} {
		restore()
		w.heal()
		if a.Owners.Len() != 1 || b.Owners.Len() != tenants-1 {
			t.Fatalf("the cells have %d and %d tenants; want 1 and %d", a.Owners.Len(), b.Owners.Len(), tenants-1)
		}
	}
}

func TestAnotherCellCannotAdvanceOrLimitATenantThatHasAlwaysBeenHere(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	call := b.Greeting(a.id)
	call.Turn, call.Moves = b.Applied, []cells.Record{{Tenant: 1, Move: cells.Move{Number: 1, To: 1, Visited: 3, Terms: cells.Terms{Offset: hour, Values: 1}}}}
	answer := a.exchange(catalog.CellOperands{Call: call}).Answer
	a.work()
	if len(answer.Arrived)+len(a.Offsets)+len(a.Limits) > 0 {
		t.Errorf("the answer is %+v, the offsets %v, and the limits %v", answer, a.Offsets, a.Limits)
	}
}

func TestSenselessCallChangesNothing(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	for name, move := range map[string]cells.Move{
		"no number":       {To: 1},
		"a huge number":   {Number: 1 << 63, To: 1},
		"no such cell":    {Number: 1, To: 2},
		"no such visit":   {Number: 1, To: 1, Visited: 4},
		"a broken offset": {Number: 1, To: 1, Terms: cells.Terms{Offset: 1}},
	} {
		call := a.Greeting(b.id)
		call.Turn, call.Moves = a.Applied, []cells.Record{{Tenant: 5, Move: move}}
		if answer := b.exchange(catalog.CellOperands{Call: call}).Answer; answer.Problem == "" || b.Cells.Moves.Len() > 0 {
			t.Errorf("a move with %s was taken", name)
		}
	}
}
