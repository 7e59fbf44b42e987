package client

import (
	"container/heap"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
)

// queue holds tenants, each at most once. Some may have nothing left to ask for.
//
// The tenant that has gone longest without a reply comes first, as a lost packet's data does in TCP. If it went to the back after
// each loss, a lossy path would leave some tenants waiting many times as long as most.
type queue struct {
	turns  turns
	joined uint64 // How many tenants have.
}

type turn struct {
	tenant  *tenant
	unheard clock.Instant // The tenant's, when it joined.
	number  uint64        // Breaks ties.
}

func (q *queue) len() int { return len(q.turns) }

func (q *queue) front() *tenant { return q.turns[0].tenant }

func (q *queue) holds(t *tenant) bool { return slices.Contains(t.queuedAt, q) }

// before reports whether a queue's first turn comes before another's. Neither may be empty.
func (q *queue) before(other *queue) bool { return q.turns[0].unheard < other.turns[0].unheard }

func (q *queue) push(t *tenant) {
	if q.holds(t) {
		return
	}
	q.joined++
	t.queuedAt, q.turns = append(t.queuedAt, q), append(q.turns, turn{t, max(t.since, t.heard), q.joined})
	heap.Fix(&q.turns, q.len()-1) // Push would allocate.
}

func (q *queue) pop() *tenant {
	t := q.front()
	t.queuedAt = slices.DeleteFunc(t.queuedAt, func(other *queue) bool { return other == q })
	heap.Pop(&q.turns)
	return t
}

// turns is for package heap.
type turns []turn

func (h turns) Len() int      { return len(h) }
func (h turns) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h turns) Less(i, j int) bool {
	a, b := &h[i], &h[j]
	return a.unheard < b.unheard || a.unheard == b.unheard && a.number < b.number
}

func (h *turns) Push(item any) { *h = append(*h, item.(turn)) }

func (h *turns) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
