package client

import (
	"math"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// driftDivisor says how fast ordinary clocks drift apart: one part in 5,000, or 200 ppm.
const driftDivisor = 5000

// anchor pairs a reading of our clock with one of a server's, from a confirmed reply.
//
// A hypervisor can freeze a primary's clock, so that it wakes still believing in its
// lease. Our clock did not freeze, so since the anchor it has run further than the
// primary's. We read ours at sending and the primary reads its own after arrival,
// so if the two have kept pace, the request was sent while the lease truly held.
//
// Our own clock can lose time too, when our machine is paused or restored from a snapshot.
// That would hide a later freeze of the primary, so it also ends the anchor.
//
// But the two losses can cancel: our freeze hides a later one of the primary, from the requests sent early in it. And a primary that
// is restored from a snapshot can answer an old request with values that it has since given to others. Either way the
// reply comes long after the reading in it. So a leased reply must also be fresh: see maxAge.
//
// How far the clocks may part depends on the length of the primary's lease, which changes. So a reply is checked
// by the tolerance that it carries itself, and never by that of the reply which set the anchor.
//
// A reply is checked against the anchor that we had when its request left. An anchor vouches only for the lease of the
// round that confirmed it, and for later ones. One that was set meanwhile may be newer than the lease in the reply.
type anchor struct {
	incarnation  ids.Incarnation
	ours, theirs clock.Instant
	tolerance    time.Duration // From the latest reply.
	luck         uint8         // Random; see ageing.
}

// life is how long it takes drift alone to use up the tolerance.
func (a *anchor) life() time.Duration { return a.tolerance * driftDivisor }

func (a *anchor) usable(now clock.Instant) bool { return a.ours.Within(a.life(), now) }

// ageing reports whether the anchor is due to be refreshed. That begins at a random point from a quarter
// to three quarters of the way through its life, so that a fleet's refreshes do not come together.
func (a *anchor) ageing(now clock.Instant) bool {
	return !a.ours.Within(a.life()/4+a.life()/2/math.MaxUint8*time.Duration(a.luck), now)
}

// maxAge is how long after the server's reading a leased reply may arrive: eight tolerances, which is at most a
// lease, or on a slower path the request's timeout. A wait in the server's socket comes before the reading, and does not count.
func (a *anchor) maxAge(g *datagram) time.Duration { return max(8*a.tolerance, g.timeout) }

// keptPace reports whether the server's clock, as read for a reply, fits between our sending the request and receiving the reply,
// and is no older than maxAge.
func (a *anchor) keptPace(g *datagram, received, theirs clock.Instant) bool {
	read := a.ours.Add(theirs.Sub(a.theirs)) // By our clock.
	theyLost, weLost, age := g.sent.Sub(read), read.Sub(received), received.Sub(read)
	return theyLost <= a.tolerance && weLost <= a.tolerance && age <= a.maxAge(g)
}

// checkClock reports whether the values in a reply may be used, and sets or drops the destination's anchor.
func (d *destination) checkClock(now clock.Instant, g *datagram, e *entry, reply *wire.Reply) bool {
	a := &d.anchor
	if reply.Forwarded {
		return true // The forwarder's own request was confirmed. That tells us nothing about its clock, so it sets no anchor.
	}
	a.tolerance = reply.Tolerance
	if !e.leased {
		if g.sent > a.ours {
			*a = anchor{incarnation: reply.Incarnation, ours: g.sent, theirs: reply.Clock, tolerance: reply.Tolerance, luck: uint8(g.id >> 8)}
		}
		return true
	}
	then := g.anchor
	then.tolerance = reply.Tolerance
	trusted := reply.Incarnation == then.incarnation && then.usable(g.sent) && then.keptPace(g, now, reply.Clock)
	if !trusted && a.ours == then.ours {
		*a = anchor{tolerance: reply.Tolerance}
	}
	return trusted
}
