package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

const (
	// recoveryTime is the least that a recovery lasts: maxTimeout to release the primaries, and then time for the whole ladder.
	recoveryTime = 3 * maxTimeout
	// recoveryTimeout is the least timeout of a datagram in a recovery. It is the longest wait that congestion can call for.
	recoveryTimeout = maxTimeout / 2
)

// recovery keeps a client from overloading the fleet just after an outage of the store.
//
// An outage ends for every client at once, and in a large fleet each waiting tenant needs a datagram of its own. Those
// datagrams queue, and if retries and copies followed them, the queues would stay full. So a recovery has two rules.
//
// The waiting tenants' primaries are held, and released one at a time: the next when the last has replied with good
// news, or has had its time. Any new request for a held primary releases it, since they can all share one datagram.
//
// A late reply is taken for a queue and not for a failure. Timeouts are long, and a primary has two tries before
// its standbys are asked. That costs little: after a restart, a standby gets a group only when it has been vacant for a second.
// This rule holds for recoveryTime, and after that for as long as the queues stand.
type recovery struct {
	began  clock.Instant
	queued clock.Instant  // When a reply last showed a long queue.
	held   []*destination // In the order of their release. Some may have been released early.
	last   *destination   // The one whose reply releases the next.
	timer  timer          // Releases the next if that reply does not come.
}

// recent reports whether the recovery began less than recoveryTime ago.
func (r *recovery) recent(now clock.Instant) bool { return r.began.Within(recoveryTime, now) }

// noteDelay takes in by how much a datagram's first reply was later than the quickest from its server. A delay that would
// normally have brought copies prolongs a recovery, but does not begin one.
func (r *recovery) noteDelay(now clock.Instant, delay time.Duration) {
	if delay > hedgeAfter && r.wait(now) > 0 {
		r.queued = now
	}
}

// wait returns the least timeout of a datagram, which is zero outside a recovery.
func (r *recovery) wait(now clock.Instant) time.Duration {
	if r.recent(now) || r.queued.Within(recoveryTimeout, now) {
		return recoveryTimeout
	}
	return 0
}

// releaseAllAt returns when the primaries that are still held are all released.
func (r *recovery) releaseAllAt() clock.Instant { return r.began.Add(maxTimeout) }

// beginRecovery holds the primaries of tenants that have just been queued for them.
func (c *Core) beginRecovery(backlog []*tenant) {
	r := &c.recovery
	r.began = c.now
	for _, t := range backlog {
		c.timers.set(&t.climb, r.releaseAllAt().Add(2*recoveryTimeout))
		if d := t.attempts[askPrimary].to; !d.held {
			d.held, r.held = true, append(r.held, d)
		}
	}
	c.releaseNext()
}

// releaseNext releases the first primary that is still held, or all of them if it is time to.
func (c *Core) releaseNext() {
	r := &c.recovery
	for len(r.held) > 0 {
		d := r.held[0]
		r.held = r.held[1:]
		if !d.held {
			continue
		}
		c.releaseHeld(d)
		if c.now < r.releaseAllAt() && d.prompt.length > 0 { // If its tenants were served meanwhile, it has nothing to reply to.
			r.last = d
			c.timers.set(&r.timer, min(c.now.Add(maxBackoff/2), r.releaseAllAt()))
			return
		}
	}
	r.last = nil
	c.timers.stop(&r.timer)
}

// releaseHeld lets a held primary's datagrams leave, and starts its tenants' wait for it.
func (c *Core) releaseHeld(d *destination) {
	d.held = false
	c.markSendable(d)
	for a := d.prompt.first; a != nil; a = a.next {
		if climb := &a.tenant.climb; climb.running() {
			c.timers.set(climb, min(climb.at, c.now.Add(2*recoveryTimeout)))
		}
	}
}
