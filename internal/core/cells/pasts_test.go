package cells_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

// inherit takes over another cell's pasts, as a leader does.
func (c *cell) inherit(other *cell) {
	at, _ := c.Cells.WithID(other.id)
	last := catalog.CellOperands{Pasts: new(cells.Pasts), To: at, EmptiedAt: c.Cells.Cells[at].Traffic()}
	for next := (&cells.PastsFrom{Tenant: 1}); next != nil; {
		answer := &cells.Answer{Header: other.Greeting(0).Header, Pasts: other.PastsFrom(*next, 0)}
		assert.NoError(answer.Check())
		c.exchange(catalog.CellOperands{Pasts: answer.Pasts})
		if answer.Pasts.Tenants > 0 {
			last.EmptiedAt = 0
		}
		next = answer.Pasts.Next
	}
	call := c.Greeting(other.id)
	call.Probe, call.JustLooks = slices.Collect(c.SentTo(at)), true
	last.Adopted = c.Redirections(other.AnswerProbe(call, func(ids.TenantID) bool { return false }))
	c.exchange(last)
}

func (c *cell) retire(other *cell) {
	c.w.t.Helper()
	call, removal := c.Greeting(other.id), remove(other.name, false)
	call.Retire, call.Bystander = true, c.Cells.IsBystander()
	owesPromise := other.Version >= version.InheritedPasts && other.Cells.Moves.Len() > 0 && c.Cells.Moves.Len() > 0 &&
		!slices.Contains(c.Cells.Heirs(), other.name)
	removal.Cell.Retired = !other.exchange(catalog.CellOperands{Call: call}).Answer.Declines
	c.inherit(other)
	c.must(removal)
	if at, _ := other.Cells.WithID(c.id); owesPromise != (other.Cells.Cells[at].ReopensAt != 0) {
		c.w.fail("cell %s owes cell %s a promise: %v, and its heirs are %v", other.name, c.name, owesPromise, other.Cells.Heirs())
	}
}

// cover takes a leader's steps between a probe and its Create.
func (c *cell) cover(probed *catalog.Probed, op catalog.Operation) {
	for c.CoverForgotten(probed, op); probed.Early; c.CoverForgotten(probed, op) {
		c.w.pass(stamp.Second)
	}
	for _, operands := range c.CoverForgotten(probed, op) {
		c.exchange(operands)
	}
}

// createAsLeader takes all of a leader's steps, and waits while it must.
func (c *cell) createAsLeader(op catalog.Operation, failure error) *catalog.Error {
	for range 20 {
		probed := c.probe(op, 0, failure)
		c.cover(&probed, op)
		err := c.submit(probed.With(op)).Err
		c.work()
		if err == nil || !err.Busy {
			return err
		}
		c.w.pass(stamp.Second)
	}
	c.w.fail("cell %s keeps a creation waiting", c.name)
	return nil
}

func (c *cell) createsAgain(tenants ...ids.TenantID) {
	c.w.t.Helper()
	if err := c.createAsLeader(create(tenants...), nil); err != nil {
		c.w.fail("creating in cell %s: %v", c.name, err)
	}
	for _, tenant := range tenants {
		c.w.expect(tenant, c.name)
		c.w.ask(tenant, false)
	}
}

func mentions(err *catalog.Error, words string) bool {
	return err != nil && strings.Contains(err.Error(), words)
}

func TestCreationThatRacesAnArrivalMakesNoNamesake(t *testing.T) {
	w := newWorld(t, 2, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.reserve(a, b, 1)
	op := create(1, 2)
	probed := b.probe(op, 0, nil)
	w.heal()
	b.submit(probed.With(op))
	w.expect(2, "a")
}

func TestCreationThatRacesTheEndOfARestoreMakesNoNamesake(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	b.restore(b.backup())
	op := create(1)
	probed := b.probe(op, 0, nil)
	if err := a.probe(create(2), 0, nil).Refusal; !mentions(err, "still asking") {
		t.Errorf("creating while the other cell does not know its tenants: got %v", err)
	}
	w.heal()
	b.submit(probed.With(op))
	w.expect(1, "a")
}

func TestPastsOfARetiredCellOutliveIt(t *testing.T) {
	const tenants = 2*cells.PastsPerPage + 1
	for _, ahead := range []stamp.Timestamp{0, 5 * stamp.Second, hour} {
		w := newWorld(t, tenants, ahead, 0, 0).linkAll()
		a, b, c := w.cells[0], w.cells[1], w.cells[2]
		var all []ids.TenantID
		for tenant := range ids.TenantID(tenants) {
			all = append(all, tenant+1)
		}
		a.must(catalog.Operation{Kind: catalog.Advance, Tenants: all[1:], To: w.now + 3*hour})
		for _, tenant := range []ids.TenantID{1, 2, 3, tenants} {
			w.ask(tenant, true)
		}
		a.must(deletion(all...))
		b.retire(a)
		c.retire(b) // Only b has heard a.
		c.must(remove("a", true))
		w.cells = w.cells[2:]
		if _, high := c.Bounds(); high < w.highest[2] || c.AbsenceOf(all[:1]).Bound < w.highest[1] || c.DeletedAt(tenants) == 0 {
			t.Error("the last cell's bounds or records lack the first's tenants")
		}
		c.createsAgain(1, 2, tenants)
		c.reload()
		c.restore(c.backup())
		c.createsAgain(3, tenants+1)
		if offset, _ := c.OffsetOf(tenants + 1); ahead < hour && offset != 0 {
			t.Errorf("a new ID is %d ms ahead for good", offset/stamp.Millisecond)
		}
	}
}

func TestTenantThatARestoreHasLostGoesOnAboveItsPastInAnotherCell(t *testing.T) {
	for _, retired := range []bool{false, true} {
		w := newWorld(t, 0, 0, 0).linkAll()
		a, b := w.cells[0], w.cells[1]
		old, to := a.backup(), w.now+hour
		a.must(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{1}, To: to})
		w.ask(1, true)
		b.must(create(2))
		a.restore(w.told(old, to, nil))
		w.heal()
		if retired {
			b.retire(a)
		}
		b.createsAgain(1)
		w.pass(2 * hour)
		b.createsAgain(3)
		for _, tenant := range []ids.TenantID{2, 3} {
			if offset, _ := b.OffsetOf(tenant); offset != 0 {
				t.Errorf("tenant %d, which the restored cell cannot have lost ahead of now, is %d ms ahead", tenant, offset/stamp.Millisecond)
			}
		}
	}
}

func TestOnlyACellThatIsStillEmptyIsRemoved(t *testing.T) {
	w := newWorld(t, 2, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.transfer(a, b, 1)
	w.decide(a, b, 2)
	b.inherit(a)
	b.refuses(remove("a", false), "still in use")
	w.heal()
	b.inherit(a)
	w.transfer(b, a, 1)
	b.refuses(remove("a", false), "still in use")
	w.transfer(a, b, 1)
	b.retire(a)
	call := a.Greeting(b.id)
	call.Probe = []ids.TenantID{3}
	if answer := b.AnswerProbe(call, func(ids.TenantID) bool { return false }); answer.Problem == "" {
		t.Error("the removed cell may go on creating tenants")
	}
}

func TestCellLearnsWhatBecameOfItsTenantsInOneThatItRemoves(t *testing.T) {
	w := newWorld(t, 2, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	w.transfer(a, b, 1, 2)
	b.must(advance(2, w.now+hour))
	w.ask(2, true)
	b.must(deletion(2))
	w.transfer(b, c, 1)
	a.retire(b)
	c.retire(b)
	a.refuses(create(1), "has moved to cell c")
	a.createsAgain(2)
	w.transfer(a, c, 2)
	w.ask(2, false)
}

func TestTenantThatHasMovedIsCreatedAgainAfterBothCellsAreRestored(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	w.transfer(a, b, 1)
	for _, c := range []*cell{b, a} {
		c.restore(c.backup())
		w.heal()
	}
	b.must(deletion(1))
	b.createsAgain(1)
}

func TestForceThatASlipNeedsSkipsNoSilentCell(t *testing.T) {
	w := newWorld(t, 0, 0, 0).linkAll()
	for to, refused := range map[stamp.Timestamp]bool{0: false, w.now + hour: false, w.now + 48*hour: true, 12: true} {
		op := catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{1}, To: to, Force: true}
		if err := w.cells[0].probe(op, 0, errors.New("down")).Refusal; mentions(err, "cannot be asked") != refused {
			t.Errorf("a forced creation above %d: got %v", to, err)
		}
	}
}

func TestTransferGoesOnThoughATenantHasBeenDeleted(t *testing.T) {
	w := newWorld(t, 2, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.must(deletion(2))
	a.refuses(offer("b", 2), "it was deleted")
	a.refuses(offer("b", 1, 3), "there is no tenant 3")
	w.transfer(a, b, 1, 2)
}

func TestTenantOfASilentOrLostCellGoesOnAboveItsPast(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := newWorld(t, 3, 0, 0).linkAll()
		a, b := w.cells[0], w.cells[1]
		a.must(advance(2, w.now+hour))
		a.must(deletion(1, 2, 3))
		a.createsAgain(2)
		a.must(deletion(2))
		a.reload()
		w.heal()
		op := create(2, 3)
		op.Force = !lost
		if lost {
			removal := remove("a", true)
			removal.Cell.Lost = true
			b.must(removal)
			b.restore(b.backup())
			if _, high := b.Bounds(); high < w.highest[2] {
				t.Error("the bounds lack the lost cell's tenants")
			}
		}
		if err := b.createAsLeader(op, errors.New("down")); err != nil {
			t.Fatal(err)
		}
		w.expect(2, "b")
		w.ask(2, false)
		if offset, _ := b.OffsetOf(3); offset != 0 {
			t.Errorf("an ID that was never advanced is %d ms ahead", offset/stamp.Millisecond)
		}
	}
}

// dropReplaced takes the step with which a restored cell's leader begins.
func (c *cell) dropReplaced(other *cell) {
	at, _ := c.Cells.WithID(other.id)
	call := c.Greeting(other.id)
	call.Probe, call.JustLooks, call.Restored = slices.Collect(c.WithheldToMend()), true, true
	if operands := c.MendWithheld(at, other.AnswerProbe(call, func(ids.TenantID) bool { return false })); operands != nil {
		c.exchange(*operands)
	}
}

func TestRestoreBringsBackNoTenantWhoseDeletionWasForgotten(t *testing.T) {
	w := newWorld(t, 2, 0, 0).linkAll().compareAll()
	a, b := w.cells[0], w.cells[1]
	old := a.backup()
	a.must(deletion(1))
	a.restore(a.backup()) // A backup holds no deletion.
	w.heal()
	b.createsAgain(1)
	a.restore(old)
	a.restore(a.backup())
	a.dropReplaced(b)
	w.heal()
	w.expect(1, "b")
	w.expect(2, "a")
}

func TestRestoreDropsNoTenantThatHadANamesakeOrWasOnItsWay(t *testing.T) {
	const forcedHere, forcedThere, reserved = 9, 1, 2
	w := newWorld(t, 2, 0, 0).linkAll().compareAll()
	a, b := w.cells[0], w.cells[1]
	force := func(c *cell, tenant ids.TenantID) {
		if err := c.createAsLeader(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{tenant}, Force: true}, errors.New("down")); err != nil {
			t.Fatal(err)
		}
	}
	b.createsAgain(forcedHere)
	force(a, forcedHere)
	old := a.backup()
	force(b, forcedThere)
	w.reserve(a, b, reserved)
	a.restore(old)
	a.dropReplaced(b)
	w.heal()
	w.expect(forcedHere, "ab")
	w.expect(forcedThere, "ab")
	w.expect(reserved, "a")
}

func TestDoubtFollowsANamesakeToAThirdCell(t *testing.T) {
	w := newWorld(t, 3, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	b.must(create(2))
	w.linkAll().compareAll().transfer(a, c, 2) // Cell b hears nothing of it.
	for _, when := range []string{"before", "after"} {
		if b.vouches(c, 2) || !b.vouches(c, 3) {
			t.Errorf("%s it has compared again, the cell vouches for the namesake: %v, and for another ID: %v", when, b.vouches(c, 2), b.vouches(c, 3))
		}
		a.compare(b)()
		a.call(b)
		w.deliverAll()
		b.compare(a)()
	}
}

func TestLateRemovalOfACellUndoesNoLaterLink(t *testing.T) {
	w := newWorld(t, 0, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	late := remove("b", true)
	late.ID, late.Basis = 1, new(a.Applied)
	a.must(catalog.Operation{Kind: catalog.AddCell, ID: 2, Members: b.members(), Cell: &catalog.CellOperands{Name: "b", Answer: b.Glance(a.Greeting(0))}})
	a.refuses(late, "could undo a later cell add")
}

func TestRestoreWaitsForACellThatDoesNotTrustItYet(t *testing.T) {
	w := newWorld(t, 2, 0, 0)
	a, b := w.cells[0], w.cells[1]
	old := a.backup()
	w.linkAll().transfer(a, b, 1)
	a.form()
	a.must(catalog.Operation{Kind: catalog.AddCell, Members: b.members(), Cell: &catalog.CellOperands{Name: "b", Authority: []byte("its ca.crt")}})
	a.finishRestore(old, nil)
	a.refuses(remove("b", false), "does not trust this one yet")
	w.expect(1, "b")
	a.add(b)
	w.heal()
	w.expect(1, "b")
	w.expect(2, "a")
}

func TestArrivalFromALostCellKeepsAnAdvanceThatIsOlderThanTheBackup(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	to := w.now + hour
	a.must(advance(1, to))
	w.heal()
	w.pass(hour / 2)
	old := b.backup()
	w.transfer(a, b, 1)
	w.ask(1, true)
	b.restore(w.told(old, 0, map[ids.TenantID]stamp.Timestamp{1: to}))
	removal := remove("a", true)
	removal.Cell.Lost = true
	b.must(removal)
	w.cells = w.cells[1:]
	b.createsAgain(1)
}
