package cells_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

var errDown = errors.New("down")

func forced(op catalog.Operation) catalog.Operation {
	op.Force = true
	return op
}

// lose takes a cell out of the world, and has some others remove it.
func (w *world) lose(lost *cell, by ...*cell) {
	w.cells = slices.DeleteFunc(slices.Clone(w.cells), func(c *cell) bool { return c == lost })
	for _, c := range by {
		removal := remove(lost.name, true)
		removal.Cell.Lost = true
		c.must(removal)
	}
}

func (c *cell) forces(op catalog.Operation, failure error) {
	c.w.t.Helper()
	if err := c.createAsLeader(forced(op), failure); err != nil {
		c.w.fail("creating by force in cell %s: %v", c.name, err)
	}
}

func (c *cell) expectNoOffset(tenant ids.TenantID) {
	c.w.t.Helper()
	if offset, _ := c.OffsetOf(tenant); offset != 0 {
		c.w.t.Errorf("cell %s has tenant %d ahead by %d ms", c.name, tenant, offset/stamp.Millisecond)
	}
}

func TestEmptiedCellThatGetsATenantUnaskedCanBeLost(t *testing.T) {
	for _, arrives := range []bool{false, true} {
		w := newWorld(t, 0, 0, 0, 0).linkAll()
		a, b, c := w.cells[0], w.cells[1], w.cells[2]
		b.inherit(a)
		if arrives {
			c.must(create(1))
			w.transfer(c, a, 1)
		} else {
			a.forces(create(1), errDown)
		}
		a.must(advance(1, w.now+hour))
		w.ask(1, true)
		a.must(deletion(1))
		w.heal()
		w.lose(c, b)
		w.lose(a, b)
		b.createsAgain(1)
	}
}

func TestLateHeaderOfAnEmptiedCellDoesNotReopenIt(t *testing.T) {
	w := newWorld(t, 0, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.createsAgain(1)
	late := letter{from: a, to: b, call: a.Greeting(b.id)}
	w.transfer(a, b, 1)
	b.inherit(a)
	w.deliver(late)
	w.heal()
	b.must(remove("a", false))
}

func TestSummaryOfALostCellReachesOneThatIsLinkedLater(t *testing.T) {
	for _, fate := range []string{"answers", "is silent", "is lost", "is retired"} {
		t.Run(fate, func(t *testing.T) {
			w := newWorld(t, 3, 0, 0, 0)
			a, b, c := w.cells[0], w.cells[1], w.cells[2]
			b.add(a)
			a.must(advance(3, w.now+hour))
			w.ask(3, true)
			w.heal(a, b)
			b.add(c)
			c.add(b)
			w.lose(a, b)
			var failure error
			switch fate {
			case "is silent":
				w.heal()
				failure = errDown
			case "is lost":
				w.heal()
				w.lose(b, c)
			case "is retired":
				c.retire(b)
			}
			c.forces(create(3, 700), failure)
			w.expect(3, "c")
			w.ask(3, false)
			c.expectNoOffset(700)
		})
	}
}

func TestOperatorOverrulesASummaryThatAnotherCellHasToo(t *testing.T) {
	w := newWorld(t, 3, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.must(advance(3, w.now+hour))
	w.heal()
	w.lose(a, b, c)
	b.forces(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{3}, To: w.now}, nil)
	b.expectNoOffset(3)
}

func TestBoundThatACellHasTakenOverOutlivesItsLoss(t *testing.T) {
	w := newWorld(t, 0, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	old, to := a.backup(), w.now+hour
	c.retire(a)
	a.must(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{1}, To: to})
	w.ask(1, true)
	a.restore(w.told(old, to, nil))
	w.heal()
	b.retire(a)
	w.lose(a)
	w.heal()
	w.lose(b, c)
	c.createsAgain(1)
}

func TestRestoresBoundStaysWhereItIs(t *testing.T) {
	w := newWorld(t, 0, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.restore(w.told(a.backup(), w.now+hour, nil))
	w.heal()
	w.pass(2 * hour)
	a.restartStore()
	a.reload()
	b.createsAgain(1)
	b.expectNoOffset(1)

	c.createsAgain(2)
	c.must(deletion(2))
	a.inherit(c)
	b.createsAgain(3)
	b.expectNoOffset(3)
}

func TestRestoresBoundCoversTheDeletionsThatAreDroppedAfterARestart(t *testing.T) {
	const batch = catalog.MaxCommandTenants
	w := newWorld(t, 2*batch+1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.restore(w.told(a.backup(), w.now+hour, nil))
	w.heal()
	a.restartStore()
	w.pass(2 * hour)
	w.ask(1, true)
	a.must(deletion(1))
	for first := ids.TenantID(2); first < 2*batch; first += batch {
		var tenants []ids.TenantID
		for i := range ids.TenantID(batch) {
			tenants = append(tenants, first+i)
		}
		a.must(deletion(tenants...))
	}
	if a.DeletedAt(1) != 0 {
		t.Fatal("the record of the first deletion is still there")
	}
	b.createsAgain(1)
}

func TestRemovedCellEndsTheReservationsOfTheOneThatRemovedIt(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	w.reserve(a, b, 1)
	a.must(remove("b", true))
	w.heal()
	w.expect(1, "a")
	c.retire(b)
}

func TestOffsetOfARetiredCellsTenantOutlivesAnHeirThatSentNoSummary(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.must(advance(1, w.now+hour))
	w.ask(1, true)
	w.transfer(a, b, 1)
	c.retire(a)
	w.lose(a)
	heir, _ := c.Cells.WithID(b.id)
	c.Cells.Cells[heir].Advances = cells.Advances{} // As with a cell below version 6.
	w.lose(b, c)
	c.createsAgain(1)
}

func TestRepeatedRemovalCoversWhatALostCellServedMeanwhile(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.must(advance(1, w.now+hour))
	w.heal()
	removal := remove("a", true)
	removal.Cell.Lost = true
	b.must(removal)
	w.pass(hour / 2)
	w.ask(1, true)
	w.lose(a, b)
	b.createsAgain(1)
}

func TestRetiredCellThatGetsATenantCanBeLost(t *testing.T) {
	for _, heard := range []string{"itself", "a third cell"} {
		t.Run(heard, func(t *testing.T) {
			w := newWorld(t, 0, 0, 0, 0).linkAll()
			a, b, c := w.cells[0], w.cells[1], w.cells[2]
			b.retire(a)
			a.forces(create(1), errDown)
			a.must(advance(1, w.now+hour))
			w.ask(1, true)
			if heard == "itself" {
				w.deliver(letter{from: a, to: b, call: a.Greeting(b.id)})
				w.lose(c, b)
				w.lose(a, b)
			} else {
				w.deliver(letter{from: a, to: c, call: a.Greeting(c.id)})
				w.lose(a, c, b)
			}
			b.createsAgain(1)
		})
	}
}

func TestEmptiedCellThatGetsATenantUnheardIsLostAndNotRetired(t *testing.T) {
	w := newWorld(t, 0, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	b.inherit(a)
	a.forces(create(1), errDown)
	a.must(advance(1, w.now+hour))
	w.ask(1, true)
	w.deliver(letter{from: a, to: c, call: a.Greeting(c.id)})
	w.lose(a, c)
	w.deliver(letter{from: c, to: b, call: c.Greeting(b.id)})
	w.lose(a, b)
	b.createsAgain(1)
}

func TestCreateReportsNoHigherAdvanceThanATenantGot(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	c.createsAgain(500)
	a.must(advance(1, w.now+20*hour))
	c.must(advance(500, w.now+hour))
	w.heal()
	w.lose(a, b)
	w.lose(c, b)
	op := create(1, 500)
	probed := b.probe(op, 0, nil)
	for _, operands := range b.CoverForgotten(&probed, op) {
		b.exchange(operands)
	}
	b.CoverForgotten(&probed, op)
	if !slices.Equal(probed.Advanced, op.Tenants) {
		t.Fatalf("tenants %v are reported as advanced", probed.Advanced)
	}
	for i, tenant := range probed.Advanced {
		if offset, _ := b.OffsetOf(tenant); probed.AdvancedTo[i].Apart(w.now+offset) > cells.MaxLift {
			t.Errorf("tenant %d is %d ms ahead, but is reported as advanced by %d ms", tenant, offset/stamp.Millisecond, (probed.AdvancedTo[i]-w.now)/stamp.Millisecond)
		}
	}
}
