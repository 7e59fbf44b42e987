package placement

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

// A round's moves start a batch at a time. All in one entry would hold each member and server for over 10 ms, and every
// moved tenant would wait for all the others. The last batch starts before the next round.
const (
	batchMoves    = 32
	BatchInterval = 2 * time.Second / 3 / (maxMoves / batchMoves)
)

// Backlog holds the moves of a round that have yet to start.
type Backlog struct{ moves []plannedMove }

type plannedMove struct {
	catalog.Operation
	source, target standing // When it was planned.
}

// standing is what a move takes for granted about a group. An operator's command or a failover changes it.
type standing struct {
	epoch   ids.Epoch
	touched stamp.Timestamp
	pinned  bool
}

func standingOf(g *view.Group) standing {
	if g == nil {
		return standing{}
	}
	return standing{g.Epoch, g.Touched, g.Pinned}
}

// Begin replaces the backlog with a plan's moves. It returns the plan's other operations, and the first batch.
func (b *Backlog) Begin(c *catalog.Catalog, plan []catalog.Operation) (first []catalog.Operation) {
	b.moves = nil
	for _, op := range plan {
		if op.Kind == catalog.Move {
			b.moves = append(b.moves, plannedMove{op, standingOf(c.Groups[op.Groups[0]]), standingOf(c.Groups[op.Target])})
		} else {
			first = append(first, op)
		}
	}
	return append(first, b.TakeBatch(c)...)
}

// Empty reports whether no move is left.
func (b *Backlog) Empty() bool { return len(b.moves) == 0 }

// TakeBatch returns the next moves. It drops those that something else has overtaken.
func (b *Backlog) TakeBatch(c *catalog.Catalog) (batch []catalog.Operation) {
	for len(b.moves) > 0 && len(batch) < batchMoves {
		if b.moves[0].current(c) {
			batch = append(batch, b.moves[0].Operation)
		}
		b.moves = b.moves[1:]
	}
	return batch
}

func (m *plannedMove) current(c *catalog.Catalog) bool {
	for _, tenant := range m.Tenants {
		if c.Owners.Of(tenant) != m.Groups[0] {
			return false
		}
	}
	return m.source == standingOf(c.Groups[m.Groups[0]]) && m.target == standingOf(c.Groups[m.Target])
}
