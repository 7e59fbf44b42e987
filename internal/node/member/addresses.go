package member

import (
	"context"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/net/convert"
)

// Once a cell's members change, it is called at the addresses that they advertise. Those may mean nothing outside its own site. So while
// it is silent there, the leader also tries the others that it has had, among which are those that the operator gave.

// addressesOf returns where to call a cell. The core's lock must be held.
func (n *Node) addressesOf(c *catalog.Catalog, id ids.ClusterID) []string {
	at, _ := c.Cells.WithID(id)
	cell := &c.Cells.Cells[at]
	if unreachable := n.cells.unreachable[id]; unreachable != nil && slices.Equal(unreachable, cell.Members) {
		return otherAddressesOf(cell)
	}
	return convert.Strings[string](cell.Members)
}

func otherAddressesOf(cell *cells.Cell) []string {
	return convert.Strings[string](slices.DeleteFunc(slices.Clone(cell.SeenAt), func(a ids.Address) bool { return slices.Contains(cell.Members, a) }))
}

// tryOtherAddresses greets the cell where it is not being called, and has it called there if it answers. That holds up no call.
func (l *cellLink) tryOtherAddresses(ctx context.Context) {
	var cell cells.Cell
	var others []string
	var unreachable []ids.Address
	var greeting *cells.Call
	l.Do(func(clock.Instant) {
		c := l.member.Catalog()
		at, known := c.Cells.WithID(l.cell)
		if !known {
			return
		}
		cell, greeting = c.Cells.Cells[at], c.Greeting(0)
		others, unreachable = otherAddressesOf(&cell), cell.Members
		if slices.Equal(others, l.addressesOf(c, l.cell)) {
			others, unreachable = convert.Strings[string](cell.Members), nil
		}
	})
	if len(others) == 0 || l.searching.Swap(true) {
		return
	}
	client := l.clientOf(others, l.authority)
	go func() {
		defer l.searching.Store(false)
		answer, err := probe(ctx, client, cell.Contact, greeting)
		if err == nil && answer.Header[0].ID == cell.ID {
			l.Do(func(clock.Instant) { l.cells.unreachable[cell.ID] = unreachable })
		}
	}()
}
