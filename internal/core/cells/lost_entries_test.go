package cells_test

import (
	"fmt"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/trail"
)

// goBack starts a cell from an earlier catalog, once an operator has accepted the loss.
func (c *cell) goBack(to *catalog.Catalog) {
	limit := c.Horizon.Limit
	c.Catalog, c.term = to, (c.Era + 1).FirstTerm()
	c.commit(catalog.Command{Restart: &catalog.Restart{Waiver: trail.Waiver{Limit: limit, Commands: true}}})
	c.reload()
	c.register()
	c.commit(catalog.Command{Adopt: new(struct{})})
}

func TestCellThatGivesUpCommandsAsLostKeepsEachTenantInOneCell(t *testing.T) {
	for side := range 2 {
		for steps := range 6 { // How far the move had got on the disks that come back.
			t.Run(fmt.Sprint(side, "-", steps), func(t *testing.T) {
				w := newWorld(t, 2, 0, 0).linkAll()
				a, b := w.cells[0], w.cells[1]
				a.must(advance(1, w.now+hour))
				old := w.cells[side].Clone()
				a.must(offer("b", 1))
				for _, step := range []func(){func() { a.call(b); w.deliverAll(); b.save(); w.deliverAll() }, w.deliverAll, w.deliverAll, a.work, w.deliverAll}[:steps] {
					step()
					old = w.cells[side].Clone()
				}
				w.heal()
				w.ask(1, true)
				w.cells[side].goBack(old)
				if got := w.cells[side].backup().Tenants(); side == 0 && got != 2 {
					t.Errorf("a backup of the cell has %d tenants", got)
				}
				w.heal()
				for tenant, holder := range map[ids.TenantID]string{1: "b", 2: "a"} {
					w.expect(tenant, holder)
					w.ask(tenant, false)
				}
				w.transfer(b, a, 1)
				w.ask(1, false)
			})
		}
	}
}

func TestTenantArrivesThoughBothClocksHaveBeenSetBack(t *testing.T) {
	w := newWorld(t, 1, hour, hour).linkAll()
	a, b := w.cells[0], w.cells[1]
	b.ahead = 0
	w.pass(5 * stamp.Second)
	w.ask(1, false)
	a.ahead = 0
	w.pass(stamp.Second)
	w.transfer(a, b, 1)
	w.ask(1, false)
}
