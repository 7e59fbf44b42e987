package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/wire"
)

// congestion is what the client has lately seen of overload, at any server.
//
// An overload outlives its cause only if servers spend their capacity on packets that serve no call. Two things lead to that,
// and a client can see both. A queue makes replies late, so that retries and copies follow requests that were never lost.
// And heavy loss drops a server's grants too, so that it has no lease. While the client sees either, its retries wait for
// much longer than the queue, and its copies take no packets of their own. Loss alone changes nothing, since quick retries mend it.
//
// A server that meets delays or is congested asks for a long lease. So one that holds a short lease is not overloaded: its late
// replies are no evidence, and its silence is more likely a death, in which waiting would cost many times the lease.
//
// There is one estimate for all servers. A quiet client asks each server too seldom to learn about each in time.
type congestion struct {
	level time.Duration // What wait returns, until it is out of date.
	noted clock.Instant
}

// note takes in the reply that ends a server's silence. Other replies do not count, so one stall is seen only once.
func (c *congestion) note(now clock.Instant, g *datagram, reply *wire.Reply, shortLease bool) {
	trips, took := &g.to.roundTrip, now.Sub(g.sent)
	delay := trips.queue()
	// One late reply is enough, unless it is so late that a stall is the likelier cause.
	if !reply.WasParked && trips.mean != 0 && took < maxBackoff {
		delay = took - trips.least
	}
	if shortLease {
		delay = 0 // The likelier cause is that this client was slow to read the reply.
	}
	level := max(c.wait(now)*7/8, congestionSlope*(delay-trips.noise()))
	retried := g.to.silentSince < g.sent
	if retried && reply.Reason == wire.NoLease {
		level = maxTimeout
	}
	c.level, c.noted = min(level, maxTimeout/2), now
}

// wait returns the least timeout of a datagram. It is zero if the client sees no congestion.
func (c *congestion) wait(now clock.Instant) time.Duration {
	if c.level < minTimeout || !c.noted.Within(maxTimeout, now) {
		return 0
	}
	return c.level
}
