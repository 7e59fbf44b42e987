package cells_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/wire"
)

// compare does what a leader does, and returns the step that records the result.
func (c *cell) compare(other *cell) (record func()) {
	result, tenants := c.ToCompare(other.id)
	if result == nil {
		return func() {}
	}
	call := c.Greeting(other.id)
	call.Probe = slices.Collect(tenants)
	result.Add(c.id, other.AnswerProbe(call, func(ids.TenantID) bool { return false }))
	return func() { c.exchange(catalog.CellOperands{Compared: result}) }
}

func (w *world) compareAll() *world {
	for _, c := range w.cells {
		for _, other := range w.cells {
			c.compare(other)()
		}
	}
	w.heal()
	return w
}

func (c *cell) vouches(other *cell, tenant ids.TenantID) bool {
	doubts := func(n wire.Neighbor) bool {
		return (&wire.Neighbors{Cells: []wire.Neighbor{n}, Runs: c.Cells.DoubtedRuns()}).Doubts(tenant)
	}
	return slices.ContainsFunc(c.Neighbors(), func(n wire.Neighbor) bool { return n.Founder == other.id && !doubts(n) })
}

func (w *world) expectDoubt(tenant ids.TenantID, a, b *cell, doubted bool) {
	w.t.Helper()
	if a.vouches(b, tenant) == doubted || b.vouches(a, tenant) == doubted {
		w.t.Errorf("for tenant %d, cell %s vouches: %v, and cell %s: %v; want %v", tenant, a.name, a.vouches(b, tenant), b.name, b.vouches(a, tenant), !doubted)
	}
}

func deletion(tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Delete, Tenants: tenants}
}

func TestCellsVouchOnlyForIDsThatTheyHaveCompared(t *testing.T) {
	w := newWorld(t, 3, 0, 0)
	a, b := w.cells[0], w.cells[1]
	b.must(create(2))
	w.linkAll().heal()
	w.expectDoubt(3, a, b, true)
	w.compareAll()
	w.expectDoubt(2, a, b, true)
	w.expectDoubt(3, a, b, false)
	old := b.backup()
	b.must(deletion(2))
	w.compareAll().expectDoubt(2, a, b, false)
	b.restore(old)
	w.heal()
	w.expectDoubt(2, a, b, true)
	w.compareAll().expectDoubt(2, a, b, true)
	w.expectDoubt(3, a, b, false)
}

func TestCreationThatRacesTheLinkIsDoubtedByBothCells(t *testing.T) {
	w := newWorld(t, 3, 0, 0)
	a, b := w.cells[0], w.cells[1]
	a.add(b)
	a.compare(b)()
	b.must(create(2)) // It has not heard of the link.
	w.heal()
	w.expectDoubt(2, a, b, true)
	w.compareAll().expectDoubt(2, a, b, true)
}

func TestForcedCreationIsComparedOnceTheOtherCellAnswers(t *testing.T) {
	w := newWorld(t, 3, 0, 0).linkAll().compareAll()
	a, b := w.cells[0], w.cells[1]
	force := func(tenant ids.TenantID) {
		op := create(tenant)
		op.Force = true
		probed := b.probe(op, 0, errors.New("down"))
		b.must(probed.With(op))
	}
	force(9)
	w.expectDoubt(9, a, b, false)
	record := b.compare(a)
	force(2)
	record()
	w.compareAll().expectDoubt(2, a, b, true)
	w.expectDoubt(9, a, b, false)
}

func TestTenantTakesItsDoubtAlongToAThirdCell(t *testing.T) {
	w := newWorld(t, 3, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	b.must(create(2))
	w.linkAll().compareAll().transfer(a, c, 2, 3)
	w.heal()
	w.expectDoubt(2, b, c, true)
	w.expectDoubt(3, b, c, false)
	w.compareAll().expectDoubt(2, b, c, true)
	c.must(offer("b", 2))
	w.heal()
	if at, _ := c.Cells.WithID(b.id); cells.Refusal(c.Cells.Cells[at].Refused.Get(2)) != cells.Exists {
		t.Error("a cell has not refused a tenant whose ID it has")
	}
}

func TestRestoredCellThatAwaitsAThirdLeavesTheOthersIDsInNoDoubt(t *testing.T) {
	w := newWorld(t, 3, 0, 0, 0).linkAll().compareAll()
	a, b := w.cells[0], w.cells[1]
	old := a.backup()
	w.transfer(a, b, 1)
	a.restore(old)
	w.heal(a, b)
	a.compare(b)()
	w.heal(a, b)
	if !a.Cells.Withholding || !b.vouches(a, 1) {
		t.Errorf("the restored cell withholds: %v, and the other vouches: %v; want both", a.Cells.Withholding, b.vouches(a, 1))
	}
}

func TestOnlyTheIDsInCommonAreInDoubt(t *testing.T) {
	const tenants = 90
	for seed := range uint64(30) {
		w, random := newWorld(t, tenants, 0, 0), rand.New(rand.NewPCG(seed, 3))
		a, b := w.cells[0], w.cells[1]
		var common []ids.TenantID
		for _, at := range random.Perm(tenants)[:seed+1] {
			common = append(common, ids.TenantID(at+1))
		}
		b.must(create(common...))
		w.linkAll().compareAll()
		for tenant := ids.TenantID(1); tenant <= tenants; tenant++ {
			if shared := slices.Contains(common, tenant); shared || len(common) <= cells.MaxRuns {
				w.expectDoubt(tenant, a, b, shared)
			}
		}
	}
}

func TestArrivalBetweenTwoIDsInCommonTakesItsDoubtAlong(t *testing.T) {
	w := newWorld(t, 5, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.must(deletion(1, 5))
	b.must(create(1, 3, 5))
	c.must(create(1, 5))
	w.linkAll().compareAll().transfer(a, c, 3)
	a.compare(b)()
	w.heal(a, c)
	c.must(remove("a", true))
	if c.vouches(b, 3) || !c.vouches(b, 2) {
		t.Errorf("the cell vouches for the namesake: %v, and for an ID that is not in common: %v", c.vouches(b, 3), c.vouches(b, 2))
	}
}
