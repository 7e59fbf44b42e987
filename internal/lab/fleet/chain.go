package fleet

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// maxHops is how many machines a chain may visit after its first.
	maxHops = 3
	// maxFollowing bounds the handoffs that wait for the oracle at once.
	maxFollowing = 1024
)

// chains checks order across machines without any clock. A client sends a timestamp that it has just received to
// the next machine, in a message called a handoff. A client there asks for the same tenant, must get a larger
// value, and hands that value on. Such a sequence is a chain.
type chains struct {
	ask  func(tenant uint64) (history.Call, bool)
	send func(message)
	gap  time.Duration // The time between two chains that this machine begins, for usual and slow calls separately.
	slow time.Duration

	// When the next chain may begin from a usual call, and from a slow one. Slow calls are scheduled separately
	// because they are often the first answers of a new primary, while the next machine may still be routed to the old
	// one.
	usualTurn, slowTurn atomic.Int64

	mu        sync.Mutex
	following int
	closed    bool
	done      sync.WaitGroup
	checked   int
	violation string // The first violation that was found.
}

// offer begins a chain with this call, if it is time for one.
func (c *chains) offer(call history.Call) {
	turn := &c.usualTurn
	if call.Wait() >= c.slow {
		turn = &c.slowTurn
	}
	due := turn.Load()
	if call.Outcome != history.Issued || int64(call.Received) < due {
		return
	}
	if turn.CompareAndSwap(due, int64(call.Received+c.gap)) {
		c.handOn(call, maxHops)
	}
}

func (c *chains) handOn(call history.Call, hops uint8) {
	if hops > 0 {
		c.send(message{Kind: handoff, Tenant: call.Tenant, Timestamp: call.First, Client: call.Client, Hops: hops - 1})
	}
}

// follow handles a handoff from another machine. It asks the oracle in the background.
func (c *chains) follow(n message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.following == maxFollowing {
		return
	}
	c.following++
	c.done.Go(func() {
		call, answered := c.ask(n.Tenant)
		if answered {
			c.handOn(call, min(n.Hops, maxHops))
		}
		c.judge(n, call, answered)
	})
}

func (c *chains) judge(handed message, call history.Call, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.following--
	if !answered {
		return
	}
	c.checked++
	if call.First <= handed.Timestamp && c.violation == "" {
		c.violation = fmt.Sprintf("broken chain: tenant %d received %d at client %d, which told client %d, which then asked and received %d",
			handed.Tenant, handed.Timestamp, handed.Client, call.Client, call.First)
	}
}

// close refuses further handoffs, and waits for those that were taken up.
func (c *chains) close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.done.Wait()
}
