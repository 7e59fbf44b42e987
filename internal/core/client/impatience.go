package client

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// A primary on a slow path answers every request, so nobody replaces it. But a caller whose deadline is shorter than those
// answers is never served. Only its client can know that. So the client tells a standby, which claims the group if it could
// answer much sooner: see claim.go in package server.

// longestPause is how long a caller may pause between calls, and still count as one that keeps giving up.
const longestPause = 10 * time.Second

// impatience follows a tenant's callers that give up sooner than the tenant is answered.
type impatience struct {
	gaveUp        clock.Instant // When a caller last did.
	since, latest clock.Instant // The first and the latest of an unbroken run of slow answers, while callers kept giving up.
}

// noteAnswer takes in how long a request took to get values. One that beat firstTimeout leaves a standby nothing to gain.
func (i *impatience) noteAnswer(now clock.Instant, took time.Duration) {
	switch {
	case took <= firstTimeout || !i.gaveUp.Within(replyLife, now):
		i.since, i.latest = 0, 0
	case i.latest.Within(longestPause, now):
		i.latest = now
	default:
		i.since, i.latest = now, now
	}
}

// NoteCallerLeft tells the core that a caller has given up. It does not end the call, since a relayed one goes on.
func (c *Core) NoteCallerLeft(now clock.Instant, call *Call) {
	if t := call.tenant; t != nil {
		if !t.impatience.gaveUp.Within(longestPause, now) {
			t.briefest = 0
		}
		t.impatience.gaveUp = now
		t.briefest = shorterPatience(t.briefest, now.Sub(call.began))
	}
}

// impatient reports whether a tenant's answers have been too slow for its callers for some time, and no overload explains that.
func (c *Core) impatient(t *tenant) bool {
	i := &t.impatience
	switch {
	case !i.latest.Within(longestPause, c.now) || c.config.Forwarder:
		return false
	case !c.network.OverloadedSince(i.since): // One answer is enough, since the standby claims only if it finds the primary slow too.
		return !i.since.Within(replyLife, c.now)
	}
	// A few slow primaries look like an overload, but leave their standbys quick.
	quick := func(d *destination) bool { return !d.Slow() }
	return i.latest.Sub(i.since) >= replyLife && (!c.overloaded() || slices.ContainsFunc(t.Members, quick))
}

// tellStandbyIfImpatient sends a trial copy for a tenant that has calls. Its timeouts follow the primary's pace, and would bring none.
func (c *Core) tellStandbyIfImpatient(t *tenant) {
	if !c.impatient(t) || len(t.Members) < 2 || t.pausedUntil != 0 || !c.trials.allows(c.now) {
		return
	}
	c.trials.take(c.now)
	t.Turn++
	c.tellStandby(t, t.Standby())
}

// tellStandby sends a copy in a datagram of its own.
func (c *Core) tellStandby(t *tenant, standby *destination) *datagram {
	g := c.newDatagram(standby, standby.address)
	c.addCalls(g, t, t.next(0))
	c.launch(g)
	return g
}
