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
// much longer than the queue, and its copies take no packets of their own.
//
// A full queue both delays and drops, so the client waits only if it sees both. Loss alone is mended by quick retries.
// Delay alone is more likely jitter or a busy client, and waiting would make each rare loss, and each failover, slow.
//
// A server that meets delays or is congested asks for a long lease. So one that holds a short lease is not overloaded: its late
// replies are no evidence, and its silence is more likely a death, in which waiting would cost many times the lease.
//
// There is one estimate for all servers. A quiet client asks each server too seldom to learn about each in time.
type congestion struct {
	level time.Duration // The wait that the delays call for.
	noted clock.Instant

	lost     float64 // About how many of the last lossWindow datagrams were lost.
	mostLost float64 // The peak of lost. It fades slowly, because a server that was overloaded is likely to be so again.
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
	level := max(c.currentLevel(now)*7/8, congestionSlope*(delay-trips.noise()))
	retried := g.to.silentSince < g.sent
	if retried && reply.Reason == wire.NoLease {
		level = maxTimeout
	}
	c.level, c.noted = min(level, maxTimeout/2), now
}

// countTimeout counts a datagram as lost.
func (c *congestion) countTimeout() { c.lost += 1 - c.lost/lossWindow }

// countReply takes in a datagram's first reply. A datagram that had timed out was not lost after all.
func (c *congestion) countReply(onTime bool) {
	if !onTime {
		c.lost = max(c.lost-1, 0)
		return
	}
	c.lost -= c.lost / lossWindow
	c.mostLost = max(c.lost, c.mostLost-c.mostLost/(8*lossWindow))
}

func (c *congestion) currentLevel(now clock.Instant) time.Duration {
	if !c.noted.Within(maxTimeout, now) {
		return 0
	}
	return c.level
}

// wait returns the least timeout of a datagram. It is zero if the client sees no congestion. Up to usualLosses count
// for nothing, and the wait reaches its full level at three times that number.
func (c *congestion) wait(now clock.Instant) time.Duration {
	wait := time.Duration(float64(c.currentLevel(now)) * min((max(c.lost, c.mostLost)/usualLosses-1)/2, 1))
	if wait < minTimeout {
		return 0
	}
	return wait
}
