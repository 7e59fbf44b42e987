package client

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
)

// The relay is the last path in every tenant's list: one server that forwards for all the tenants that their own do not serve.
// They then share its datagrams, its tokens and, if it needs one, its stream. Where servers are out of reach, the search finds
// it. Where they answer but most datagrams are lost, any server will do.

// relaying is the client's relay, and the evidence that tenants need one.
type relaying struct {
	server *destination
	needed clock.Instant // When it last was.
	found  clock.Instant // When it was, or zero if it has yet to serve.

	// A spell of losses ends when pathLife has passed with no sign of it.
	lossSince clock.Instant // Waits count from here, so that the backlog of an outage or an overload has time to leave by itself.
	lost      clock.Instant // When a retry was last found lost.
	starved   clock.Instant // When a tenant last found that it had starved.
}

// relay returns the relay, unless it has not been needed for some time and can be reached without a stream.
func (c *Core) relay() *destination {
	if r := &c.relaying; r.server != nil && (r.needed.Within(pathLife, c.now) || c.streams.keeps(r.server.address)) {
		return r.server
	}
	return nil
}

// relayIsServing reports whether there is a relay that has lately given values, and has missed nothing unless all paths are lossy.
// In an overload it deserves no favour, since what it forwards adds to the load.
func (c *Core) relayIsServing() bool {
	relay, r := c.relay(), &c.relaying
	if relay == nil || c.overloaded() {
		return false
	}
	useful := max(relay.issued, r.found)
	onlyLossy := useful.Within(pathLife, c.now) && relay.acknowledged <= useful // One that answers and does not serve would waste every token.
	return relay.serving(c.now) && !relay.suspect() || r.starved.Within(maxTimeout, c.now) && onlyLossy
}

// noteRelay takes in that a server has just served a tenant. It becomes the relay if the client could not have done that by UDP to the route.
func (c *Core) noteRelay(g *datagram, t *tenant, streamed bool) {
	r, d, relay := &c.relaying, g.to, c.relay()
	if slices.Contains(t.Members, d) && (!streamed || c.config.StreamsOnly) || d.named == byNobody {
		return
	}
	// A relay that serves is kept for a time, or the tenants that wait for it would lose their places in its queue. If some
	// still search after that, it cannot serve them all.
	kept := c.relayIsServing() && r.found.Within(probeRound, c.now)
	found := g.searches && !kept || streamed && c.streams.keeps(d.address) && (relay == nil || relay.failing(c.now))
	if d == relay {
		r.needed, found = c.now, r.found == 0
	}
	if !found {
		return
	}
	r.server, r.needed, r.found = d, c.now, c.now
	c.timers.set(&c.search.timer, c.now.Add(maxBackoff)) // The other tenants try the relay before the next step.
	for _, t := range c.waiting {
		if c.udpBlocked() {
			t.asked = 0
			c.restart(t)
		} else if t.searching {
			c.timers.set(&t.timer, c.now)
		}
	}
}

// noteOnlyServerInReach takes in that a server with a lease has answered for a tenant. If all the tenant's own are failing, it may be cut off from
// them too, and can then claim their groups only while it is asked. So it becomes the relay before it has served, unless there is a better one.
func (c *Core) noteOnlyServerInReach(d *destination, t *tenant) {
	if !t.searching || !t.routeFailing(c.now) || d.named == byNobody || c.streams.keeps(d.address) {
		return
	}
	if c.streams.revived.Within(probeRound, c.now) {
		return // An outage is ending, and this server may only be the first to answer.
	}
	switch r, relay := &c.relaying, c.relay(); {
	case relay == d:
		r.needed = c.now
	case relay == nil || relay.failing(c.now):
		r.server, r.needed, r.found = d, c.now, 0
	}
}

// noteLostRetry takes in that a server which answers has missed a retry.
func (c *Core) noteLostRetry() {
	r := &c.relaying
	if !r.lost.Within(pathLife, c.now) || c.overloaded() {
		r.lossSince = c.now
	}
	r.lost = c.now
}

// starved reports whether a tenant has waited for probeRound in a spell of losses, and its primary has not said why.
func (c *Core) starved(t *tenant) bool {
	r, primary := &c.relaying, t.Primary()
	if t.since == 0 || primary == nil || primary.leaseless || t.reason.Stalling() || c.config.Forwarder {
		return false
	}
	return r.lost.Within(pathLife, c.now) && !max(t.since, r.lossSince).Within(probeRound, c.now) && !c.overloaded()
}

// noteStarved makes the last server that issued the relay, unless there is one that serves.
func (c *Core) noteStarved() {
	r, relay := &c.relaying, c.relay()
	if c.lastIssuer != nil && (relay == nil || !max(relay.issued, r.found).Within(pathLife, c.now)) {
		r.server, r.needed, r.found = c.lastIssuer, c.now, c.now
	}
	r.starved = c.now
}

// relaysStarved reports whether a destination is the relay of a tenant that starves.
func (c *Core) relaysStarved(t *tenant, d *destination) bool { return d == c.relay() && c.starved(t) }

// relayNeedsStream reports whether a destination is the relay, and has missed a datagram while tenants starve.
func (c *Core) relayNeedsStream(d *destination) bool {
	return d == c.relaying.server && d.failures > 0 && c.relaying.starved.Within(maxTimeout, c.now)
}
