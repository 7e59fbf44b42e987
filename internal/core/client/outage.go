package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/wire"
)

// outage keeps a client quiet while the store is down, when no server has a lease.
//
// The limits of each destination are not enough then. In a fleet of hundreds of servers nearly every waiting tenant has
// destinations of its own, and the clients would send many times their usual load just when the servers must register
// again. So once every reply for maxBackoff has said that its server has no lease, the destinations take turns, and
// the client as a whole sends one datagram at a time as a probe. The first reply with better news ends the outage.
type outage struct {
	since clock.Instant  // When a server first said that it has no lease, if no reply has had better news since.
	line  []*destination // The destinations that wait for their turn.
	turn  *destination   // The one that may send the next probe.
	timer timer          // Runs between probes.
}

func (o *outage) begun(now clock.Instant) bool {
	return o.since != 0 && !o.since.Within(maxBackoff, now)
}

// noteForOutage takes in a reply's evidence on whether the store is down.
func (c *Core) noteForOutage(from *destination, reply *wire.Reply) {
	switch o := &c.outage; {
	case reply.Verdict == wire.Refused && (reply.WasParked || from == c.store): // Old news, or none.
	case c.recovery.recent(c.now): // No outage begins until every tenant of the last one has had its chance.
		if from == c.recovery.last && reply.Reason != wire.NoLease {
			c.releaseNext()
		}
	case reply.Reason == wire.NoLease:
		o.since = cmp.Or(o.since, c.now)
	case o.begun(c.now):
		c.endOutage()
	default:
		o.since = 0
	}
}

// takeTurn returns whether an outage lets a datagram leave for d now. If not, d waits in line.
func (c *Core) takeTurn(d *destination) bool {
	switch o := &c.outage; {
	case !o.begun(c.now) || d == c.store:
		return true
	case d == o.turn || !o.timer.running():
		o.turn = nil
		c.timers.set(&o.timer, c.now.Add(o.probeInterval()))
		return true
	case !d.inLine:
		d.inLine, o.line = true, append(o.line, d)
	}
	return false
}

// probeInterval is short enough that service resumes promptly, and that a lone server with a lease is found within
// pathLife.
func (o *outage) probeInterval() time.Duration {
	return min(maxBackoff/2, pathLife/time.Duration(max(len(o.line), 1)))
}

// nextTurn lets the first destination in line that still has something to send go ahead.
func (c *Core) nextTurn() {
	for o := &c.outage; len(o.line) > 0; {
		d := o.line[0]
		d.inLine, o.line = false, o.line[1:]
		if c.mayTransmit(d) {
			o.turn = d
			c.markSendable(d)
			c.timers.set(&o.timer, c.now.Add(o.probeInterval()))
			return
		}
	}
}

// endOutage sends each waiting tenant to its primary alone, at the pace that recovery.go sets. A
// tenant that is not served there climbs straight back to the rung that its wait calls for, before another outage can begin.
func (c *Core) endOutage() {
	o := &c.outage
	for _, d := range o.line {
		d.inLine = false
		c.markSendable(d)
	}
	o.since, o.line, o.turn = 0, nil, nil
	c.timers.stop(&o.timer)
	for _, d := range c.servers {
		d.anchor = anchor{} // After a restart of the store every server is a new incarnation, whose leased replies would be discarded.
	}
	// A quiet client may take one server's lapse for an outage. Only one in which a call has climbed the whole ladder needs a recovery.
	long := slices.ContainsFunc(c.waiting, func(t *tenant) bool { return t.rung == askStore })
	var backlog []*tenant
	for _, t := range c.waiting {
		if t.rung > askPrimary && len(t.members) > 0 {
			t.rung = askPrimary
			t.attempts[askPrimary].rewind()
			c.resume(t.members[0], t.members[0].address)
			c.aim(t)
			c.timers.set(&t.climb, c.now.Add(maxBackoff/2))
			backlog = append(backlog, t)
		}
	}
	if long {
		c.beginRecovery(backlog)
	}
}
