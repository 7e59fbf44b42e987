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

// chains checks order across machines with no clock at all. A client hands a
// timestamp that it has just received to the next machine. A client there asks
// for the same tenant, must get more, and hands that on in its turn.
type chains struct {
	ask  func(tenant uint64) (history.Call, bool)
	send func(note)
	gap  time.Duration // Between the chains that we begin, of each kind.
	slow time.Duration

	// Slow answers take turns of their own: they are the first from a new primary,
	// and the next machine may still be routed to the old one.
	usualTurn, slowTurn atomic.Int64

	mu        sync.Mutex
	following int
	closed    bool
	done      sync.WaitGroup
	checked   int
	violation string // The first.
}

// offer begins a chain with this call, if it is time for one.
func (c *chains) offer(call history.Call) {
	turn := &c.usualTurn
	if call.Wait() >= c.slow {
		turn = &c.slowTurn
	}
	due := turn.Load()
	if call.Outcome == history.Issued && int64(call.Received) >= due && turn.CompareAndSwap(due, int64(call.Received+c.gap)) {
		c.handOn(call, maxHops)
	}
}

func (c *chains) handOn(call history.Call, hops uint8) {
	if hops > 0 {
		c.send(note{Kind: handoff, Tenant: call.Tenant, Timestamp: call.First, Client: call.Client, Hops: hops - 1})
	}
}

// follow takes up a handoff, without waiting for the oracle.
func (c *chains) follow(n note) {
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

func (c *chains) judge(handed note, call history.Call, answered bool) {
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
