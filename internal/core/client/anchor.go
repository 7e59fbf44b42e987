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

// keptPace reports whether the server's clock, as read for a reply, fits between our sending the request and receiving the reply.
func (a *anchor) keptPace(sent, received, theirs clock.Instant) bool {
	elapsed := theirs.Sub(a.theirs)
	theyLost, weLost := sent.Sub(a.ours)-elapsed, elapsed-received.Sub(a.ours)
	return theyLost <= a.tolerance && weLost <= a.tolerance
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
	trusted := reply.Incarnation == then.incarnation && then.usable(g.sent) && then.keptPace(g.sent, now, reply.Clock)
	if !trusted && a.ours == then.ours {
		*a = anchor{tolerance: reply.Tolerance}
	}
	return trusted
}
