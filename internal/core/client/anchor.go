package client

import (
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
// The same holds through a forwarder, which passes on the primary's clock. It asks only after our request has arrived, so
// it is to us just a slow network. Its own clock takes no part.
//
// Our own clock can lose time too, when our machine is paused or restored from a snapshot.
// That would hide a later freeze of the primary, so it also ends the anchor.
//
// But the two losses can cancel: our freeze hides a later one of the primary, from the requests sent early in it. And a primary that
// is restored from a snapshot can answer an old request with values that it has since given to others. Either way the
// reply comes long after the reading in it. So a leased reply must also be fresh: see keptPace.
//
// How far the clocks may part depends on the length of the primary's lease, which changes. So a reply is checked
// by the tolerance that it carries itself, and never by that of the reply which set the anchor.
//
// A reply is checked against the anchor that we had when its request left. An anchor vouches only for the lease of the
// round that confirmed it, and for later ones. One that was set meanwhile may be newer than the lease in the reply.
type anchor struct {
	incarnation  ids.Incarnation
	ours, theirs clock.Instant
	set          clock.Instant // When the confirmed reply came.
	tolerance    time.Duration // From the latest reply.
}

// life is how long it takes drift alone to use up the tolerance.
func (a *anchor) life() time.Duration { return a.tolerance * driftDivisor }

func (a *anchor) usable(now clock.Instant) bool { return a.ours.Within(a.life(), now) }

// keptPace reports whether the issuer's clock, as read for a reply, fits between our sending the request and receiving the reply.
//
// An anchor makes that clock seem behind by up to the confirmed request's round trip, which on a busy machine is often more than
// the tolerance. That much is allowed if it was left of the lease, since the request was then still sent in time. More would
// only help a restored server, or a freeze that our own has hidden.
//
// The reading must also be fresh: no older than eight tolerances, which is at most a lease, or on a slower path than the timeout
// for each hop. A wait in the issuer's socket comes before the reading, and does not count.
func (a *anchor) keptPace(g *datagram, received clock.Instant, reply *wire.Reply) bool {
	read := a.ours.Add(reply.Clock.Sub(a.theirs)) // By our clock.
	theyLost, weLost, age := g.sent.Sub(read), read.Sub(received), received.Sub(read)
	maxAge := max(8*a.tolerance, g.timeout)
	if reply.Forwarded {
		maxAge = max(maxAge, min(g.timeout+g.timeout, maxTimeout))
	}
	return theyLost <= min(a.set.Sub(a.ours), reply.LeaseLeft)+a.tolerance && weLost <= a.tolerance && age <= maxAge
}

// expectedIssuer returns the server whose anchor a request should use or set: the one that is asked, or behind a forwarder the
// primary. A late tenant's route may be wrong, and it cannot afford a failed check, so what is forwarded for it is confirmed.
//
// A wrong expectation is safe, because an anchor names its incarnation.
func (t *tenant) expectedIssuer(asked *destination, mode wire.Mode) *destination {
	if mode == wire.Forward && !t.late() && len(t.members) > 0 {
		return t.members[0]
	}
	return asked
}

// checkClock reports whether the values in a reply may be used, and sets or drops the anchor that its request went by.
func (c *Core) checkClock(g *datagram, e *entry, reply *wire.Reply) bool {
	switch {
	case c.config.Forwarder || e.issuer == nil:
		return true // A forwarder's callers do the checking, and the values for a request that only locates or verifies go to no call.
	case reply.Forwarded && e.issuer == g.to:
		return true // The request was not EndToEnd, so the forwarder's own was confirmed.
	}
	a := &e.issuer.anchor
	a.tolerance = reply.Tolerance
	if !e.Leased {
		if g.sent > a.ours {
			*a = anchor{incarnation: reply.Incarnation, ours: g.sent, theirs: reply.Clock, set: c.now, tolerance: reply.Tolerance}
		}
		return true
	}
	then := e.anchor
	then.tolerance = reply.Tolerance
	trusted := reply.Incarnation == then.incarnation && then.usable(g.sent) && then.keptPace(g, c.now, reply)
	if !trusted && a.ours == then.ours { // So the next request is confirmed.
		*a = anchor{}
	}
	return trusted
}
