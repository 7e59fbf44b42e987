package client

import (
	"container/heap"
	"math/bits"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
)

// queue holds tenants, each at most once. Some may have nothing left to ask for.
//
// The tenant that has gone longest without a reply comes first, as a lost packet's data does in TCP. If it went to the back after
// each loss, a lossy path would leave some tenants waiting many times as long as most.
//
// Tenants that have a route alternate with those that have none, of which callers can make up any number. Those are divided by
// the backlog of the connection that they came on, so that floods hold up no quieter connection's first calls.
type queue struct {
	turns  [2 + crowdClass]turns // Of those with a route, and then of those without, by their backlogClass.
	size   int
	last   int    // Which of them had the last turn.
	joined uint64 // How many tenants have.
}

type turn struct {
	tenant  *tenant
	unheard clock.Instant // The tenant's, when it joined.
	number  uint64        // Breaks ties.
}

// crowdClass is the backlogClass of an Impatient call whose backlog is not known. Up to quietClass, a connection is quiet.
const quietClass, crowdClass = 1, 4

// backlogClass is 0 for a call that found no other on its connection, and rises by one for each eightfold backlog.
func backlogClass(call *Call) uint8 {
	if call.Impatient && call.Backlog == 0 {
		return crowdClass
	}
	return uint8(min((bits.Len(uint(call.Backlog))+2)/3, crowdClass))
}

func (q *queue) len() int { return q.size }

// next returns which of turns has the next one.
func (q *queue) next() int {
	for step := 1; step < len(q.turns); step++ {
		if other := (q.last + step) % len(q.turns); len(q.turns[other]) > 0 {
			return other
		}
	}
	return q.last
}

func (q *queue) first() *turn { return &q.turns[q.next()][0] }

func (q *queue) front() *tenant { return q.first().tenant }

func (q *queue) holds(t *tenant) bool { return slices.Contains(t.queuedAt, q) }

// before reports whether a queue's first turn comes before another's. Neither may be empty.
func (q *queue) before(other *queue) bool { return q.first().unheard < other.first().unheard }

func (q *queue) push(t *tenant) {
	if q.holds(t) {
		return
	}
	q.joined++
	q.size++
	turns := &q.turns[0]
	if len(t.Members) == 0 {
		turns = &q.turns[1+t.class]
	}
	t.queuedAt, *turns = append(t.queuedAt, q), append(*turns, turn{t, max(t.since, t.heard), q.joined})
	heap.Fix(turns, turns.Len()-1) // Push would allocate.
}

func (q *queue) pop() *tenant {
	t := q.front()
	t.queuedAt = slices.DeleteFunc(t.queuedAt, func(other *queue) bool { return other == q })
	q.last, q.size = q.next(), q.size-1
	heap.Pop(&q.turns[q.last])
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
