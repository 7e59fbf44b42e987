package node

import (
	"sync"

	"github.com/ledgerline/tso/internal/core/msg"
)

// A member may have a thousand servers' links, each with a goroutine. If each waited for the core's lock, the timer, the disk and the
// other members would get one turn in a thousand, and the member would lose touch with the store. If they waited as one, with a
// message a turn, they would starve instead. So only the first in line waits for the lock, and it handles those behind it too.
// journal/decisions/largest-fleet.md has the figures of all three.

// linksPerTurn keeps such a turn to a few milliseconds.
const linksPerTurn = 128

// everyServerSends reports whether a message is of a kind that a whole fleet may keep sending. Without TLS no role is known.
func everyServerSends(m *msg.Message) bool {
	return m.Proposal != nil || m.Load != nil || m.Requests != nil || m.Mark != nil || m.Recollection != nil || m.Files != nil
}

// linkQueue is the line of servers' links that have messages for a member's core. A link reads no more while it waits.
type linkQueue struct {
	mu      sync.Mutex
	waiting []*inbox
}

// await joins the line. It returns true once the caller is first, and must then call finish; or false if another has handled its messages.
func (q *linkQueue) await(in *inbox) (isFirst bool) {
	q.mu.Lock()
	q.waiting = append(q.waiting, in)
	isFirst = len(q.waiting) == 1
	q.mu.Unlock()
	return isFirst || <-in.isFirst
}

// behindFirst returns those that share the turn of the first in line.
func (q *linkQueue) behindFirst() []*inbox {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting[1:min(len(q.waiting), linksPerTurn)]
}

// finish ends the turn of the first in line, and of those that shared it.
func (q *linkQueue) finish(others []*inbox) {
	q.mu.Lock()
	q.waiting = q.waiting[1+len(others):]
	if len(q.waiting) > 0 {
		q.waiting[0].isFirst <- true
	}
	q.mu.Unlock()
	for _, other := range others {
		other.isFirst <- false
	}
}
