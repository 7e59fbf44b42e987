package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Primaries are brought to their clients' zone. A client that has not been told its zone names its nearest server instead,
// whose zone the primary knows. It does so only if other servers are clearly further away.
//
// Most clients measure all that they need from their own requests. One with few tenants may ask in only one zone, so now and
// then it probes a standby, since standbys are in the others. It need not if no server could be much nearer than the primary.

const (
	// One quick reply shows that a server is near. It takes farSamples slow ones to show that it is far, and not just busy.
	farSamples = 16
	// Servers are compared after so many samples, or after one for each server if that is more.
	compareEvery = 8
	// A client sends one probe for probeEvery samples, and maxProbes in a survey. That is enough for one group's standbys.
	probeEvery = 128
	maxProbes  = ids.GroupSize * farSamples
	// surveyLife is how long samples are kept. An address may pass to a server in another zone.
	surveyLife = 10 * time.Minute
)

// survey is a client's search for its nearest server.
type survey struct {
	began           clock.Instant
	samples, probes int
	unanswered      clock.Instant // When the last probe was sent, unless it has been answered.
	named           bool          // These samples, and not only earlier ones, have shown a nearest server.
}

// distance is what the survey knows of one server.
type distance struct {
	least           time.Duration // Of its round trips.
	samples, probes int
}

// noteDistance takes in the first reply to a datagram, if a server sent it without parking the request.
func (c *Core) noteDistance(g *datagram, reply *wire.Reply) {
	if c.config.Zone != "" || c.config.Forwarder || reply.Forwarded {
		return
	}
	s, d, took := &c.survey, &g.to.distance, c.now.Sub(g.sent)-reply.Held
	if s.began.TryReset(surveyLife, c.now) {
		s.probes, s.named = 0, false
		for _, server := range c.known {
			server.distance = distance{}
		}
	}
	if d.samples == 0 || took < d.least {
		d.least = max(took, 0)
	}
	if g.probes {
		s.unanswered = 0
	}
	d.samples++
	s.samples++
	if s.samples%max(compareEvery, len(c.known)) == 0 {
		c.compareDistances()
	}
	mayBeFar, lossy := d.least >= wire.LeastDistance, c.budget.tokens < maxTokens
	if t := g.entries[0].tenant; t != nil && s.samples%probeEvery == 0 && mayBeFar && !lossy {
		c.probeStandby(t)
	}
}

// compareDistances names the nearest server, if a third of those with enough samples are far. In two zones or more, half are.
func (c *Core) compareDistances() {
	var nearest *destination
	for _, d := range c.known {
		if d.distance.samples > 0 && (nearest == nil || d.distance.least < nearest.distance.least) {
			nearest = d
		}
	}
	farFrom := nearest.distance.least + max(nearest.distance.least, wire.LeastDistance)
	judged, far := 0, 0
	for _, d := range c.known {
		if d.distance.samples < farSamples {
			continue
		}
		judged++
		if d.distance.least >= farFrom {
			far++
		}
	}
	switch {
	case far > 0 && 3*far >= judged:
		c.zone, c.survey.named = nearest.tag, true
	case far == 0 && c.survey.named: // Those that seemed far were only busy.
		c.zone = 0
	case c.zone != 0: // Once its primaries have come to it, a client seldom asks a far server.
		c.zone = nearest.tag
	}
}

// probeStandby sends a request that costs nothing to the tenant's standby of which least is known, unless that is enough.
func (c *Core) probeStandby(t *tenant) {
	if c.survey.probes == maxProbes || c.survey.unanswered.Within(replyLife, c.now) {
		return
	}
	if !c.udpWorks() || c.config.StreamsOnly || c.network.Congested(c.now) {
		return
	}
	var to *destination
	for _, d := range t.Members[min(1, len(t.Members)):] {
		wanted := d.distance.samples < farSamples && d.named == byStore && !d.suspect()
		if wanted && (to == nil || d.distance.probes < to.distance.probes) {
			to = d
		}
	}
	if to == nil {
		return
	}
	c.survey.unanswered = c.now
	c.survey.probes++
	to.distance.probes++
	c.measure(t, to)
}

// measure sends a probe: a request for no values, whose reply only measures the round trip.
func (c *Core) measure(t *tenant, to *destination) {
	g := c.newDatagram(to, to.address)
	g.probes = true
	c.addRequest(g, entry{}, wire.Request{Tenant: t.id, Count: 1, Mode: wire.Locate})
	c.launch(g)
}
