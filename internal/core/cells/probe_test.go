package cells_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

// probe asks every linked cell about a creation, as a leader does. Each of those is creating the tenants in creating.
func (c *cell) probe(op catalog.Operation, creating ids.TenantID, failure error) (probed catalog.Probed) {
	probed = c.BeginProbe(op)
	for _, other := range c.w.cells {
		if at, known := c.Cells.WithID(other.id); known && c.Cells.Cells[at].Standing == cells.Linked {
			call := c.Greeting(other.id)
			call.Probe = probed.Tenants
			c.Judge(&probed, op, c.Cells.Cells[at].Contact, other.AnswerProbe(call, func(t ids.TenantID) bool { return t == creating }), failure)
		}
	}
	return probed
}

func TestCreationIsRefusedAnIDThatAnotherCellHasOrHasHadAhead(t *testing.T) {
	const living, ahead, moved, coming, racing, free = 1, 2, 3, 4, 5, 6
	w := newWorld(t, 4, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.must(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{ahead}, To: w.now + hour})
	a.must(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{ahead}})
	w.transfer(a, b, moved)
	b.must(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{moved}})
	w.pass(catalog.HorizonLead)
	w.decide(a, b, coming)
	for tenant, mention := range map[ids.TenantID]string{living: "lives in cell a", ahead: "give --above", moved: "has moved to cell b", coming: "cell b", racing: "too"} {
		if err := c.probe(create(tenant, free), racing, nil).Refusal; err == nil || !strings.Contains(err.Error(), mention) || err.Busy != (tenant == racing) {
			t.Errorf("creating tenant %d: got %v; want a mention of %q", tenant, err, mention)
		}
	}
	if a.probe(create(racing), racing, nil).Yield || !b.probe(create(racing), racing, nil).Yield {
		t.Error("of two cells that create one tenant, the later should yield, and only it")
	}
	if err := b.probe(create(moved, free), 0, nil).Refusal; err != nil {
		t.Errorf("creating a tenant again in the cell that deleted it: %v", err)
	}
	if c.probe(create(free), 0, errors.New("down")).Refusal == nil {
		t.Error("a cell that cannot be asked is taken to lack the ID")
	}
}

func TestRestoreBringsBackNoTenantThatWasDeletedAndCreatedInAnotherCell(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.restore(a.backup())
	w.heal()
	old := a.backup()
	a.must(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{1}})
	op := create(1)
	op.To = a.BoundOfDeleted(op.Tenants)
	probed := b.probe(op, 0, nil)
	b.must(probed.With(op))
	a.restore(old)
	w.heal()
	w.expect(1, "b")
}

func TestInitMakesNoTenantsInAStoreThatIsLinkedAlready(t *testing.T) {
	w := newWorld(t, 1, 0, 0)
	a, b := w.cells[0], w.cells[1]
	b.form()
	b.add(a)
	b.refuses(catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 1, Tenants: 1}}, "--tenants 0")
	b.must(catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 1}})
}
