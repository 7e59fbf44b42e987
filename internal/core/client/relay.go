package client

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The relay is the last path in every tenant's list: one server that forwards for all the tenants that their own do not serve.
// They then share its datagrams, its tokens and, if it needs one, its stream. The search finds it.

// relaying is the client's relay, and the evidence that tenants need one.
type relaying struct {
	server *destination
	needed clock.Instant // When it last was.
	found  clock.Instant // When it was, or zero if it has yet to serve.

	streams     bool          // It has given values on a stream.
	streamAsked clock.Instant // When starved tenants first used that stream since it last gave any, or zero.
	unserved    int           // How many batches it has been sent since.
}

// relay returns the relay, unless it has not been needed for some time and can be reached without a stream.
func (c *Core) relay() *destination {
	if r := &c.relaying; r.server != nil && (r.needed.Within(pathLife, c.now) || c.streams.keeps(r.server.address) || c.relayStreams()) {
		return r.server
	}
	return nil
}

// needsRelay reports whether a late tenant should ask the relay.
func (c *Core) needsRelay(t *tenant) bool {
	return t.searching && c.stranded(t) || t.routeFailing(c.now) || c.relaysStarved(t, c.relaying.server)
}

// relayIsServing reports whether there is a relay that has lately given values, and has missed nothing.
// In an overload it deserves no favour, since what it forwards adds to the load.
func (c *Core) relayIsServing() bool {
	relay := c.relay()
	return relay != nil && relay.serving(c.now) && !relay.suspect() && !c.overloaded()
}

// relayIsDue reports whether there is a relay that answers, and will soon have given up all that it was asked. It claims no group then.
func (c *Core) relayIsDue() bool {
	relay := c.relay()
	return relay != nil && !relay.suspect() && !relay.sent.Within(slowestStep, c.now)
}

// noteRelay takes in that a server has just served a tenant. It becomes the relay if the client could not have done that by UDP to the route.
func (c *Core) noteRelay(g *datagram, t *tenant, streamed bool) {
	r, d, relay := &c.relaying, g.to, c.relay()
	if d == r.server && (streamed || d != t.Primary()) {
		r.streams, r.streamAsked, r.unserved = r.streams || streamed, 0, 0
	}
	if slices.Contains(t.Members, d) && (!streamed || c.config.StreamsOnly) || d.named == byNobody {
		return
	}
	// A relay that serves is kept for a time, or the tenants that wait for it would lose their places in its queue. If some
	// still search after that, it cannot serve them all.
	kept := c.relayIsServing() && r.found.Within(probeRound, c.now) || c.relayStreams()
	found := g.searches && !kept || streamed && c.streams.keeps(d.address) && (relay == nil || relay.failing(c.now))
	if d == relay {
		r.needed, found = c.now, r.found == 0
	}
	if !found {
		return
	}
	*r = relaying{server: d, needed: c.now, found: c.now, streams: streamed}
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

// noteOnlyServerInReach takes in that a server with a lease has answered for a tenant. If all the tenant's own are failing, or all other servers are,
// it may be cut off from them too, and can then claim their groups only while it is asked.
// So it becomes the relay before it has served, unless there is a better one.
func (c *Core) noteOnlyServerInReach(d *destination, t *tenant) {
	answers := func(other *destination) bool { return other != d && other.answered.Within(pathLife, c.now) }
	needed := t.searching && t.routeFailing(c.now) || len(c.search.tenants) > 0 && !slices.ContainsFunc(c.known, answers)
	if !needed || d.named == byNobody || c.streams.keeps(d.address) || c.relayStreams() {
		return
	}
	if c.streams.revivalsBegan.Within(probeRound, c.now) {
		return // An outage is ending, and this server may only be the first to answer.
	}
	switch r, relay := &c.relaying, c.relay(); {
	case relay == d:
		r.needed = c.now
	case relay == nil || relay.failing(c.now):
		*r = relaying{server: d, needed: c.now}
	}
}

// maxUnserved is how many batches the relay's stream is sent before it must give a value. Lost datagrams are replaced for free,
// so time alone would not bound them.
const maxUnserved = 8 * maxFlight

// relayStreams reports whether paths are lossy, and the relay's stream is a way round that.
func (c *Core) relayStreams() bool {
	r := &c.relaying
	return r.streams && (r.streamAsked == 0 || r.streamAsked.Within(replyLife, c.now)) && r.unserved < maxUnserved && c.lossy()
}

// relaysStarved reports whether a server is such a relay, and a tenant needs it.
func (c *Core) relaysStarved(t *tenant, d *destination) bool {
	return d == c.relaying.server && c.relayStreams() && c.starved(t)
}

// streamStarved repeats a datagram's requests for such tenants on the relay's stream.
func (c *Core) streamStarved(g *datagram) {
	if g.to != c.relaying.server || c.config.StreamsOnly || c.streams.keeps(g.address) {
		return
	}
	var starved []wire.Request
	for _, e := range g.entries {
		if e.tenant != nil && c.relaysStarved(e.tenant, g.to) {
			starved = append(starved, e.Request)
		}
	}
	if starved != nil {
		c.relaying.streamAsked = cmp.Or(c.relaying.streamAsked, c.now)
		c.relaying.unserved++
		c.Sends = append(c.Sends, Send{To: g.address, Requests: starved, Bytes: c.size(g), Stream: true})
	}
}
