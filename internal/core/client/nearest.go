package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/distance"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Primaries are brought to their clients' zone. A client that has not been told its zone names its nearest server instead,
// whose zone the primary knows. It does so only if other servers are further away than noise can explain:
// see package distance.
//
// Most clients measure all that they need from their own requests. One with few tenants may ask in only one zone, so now and
// then it probes a standby, since standbys are in the others. It need not if no server could be much nearer than the primary.

const (
	// Servers are compared after so many samples, or after one for each server if that is more.
	compareEvery = 8
	// A client sends one probe for probeEvery samples, and maxProbes in a survey. That is enough for one group's standbys.
	probeEvery = 128
	maxProbes  = ids.GroupSize * distance.Enough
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

// surveyed is what the survey knows of one server.
type surveyed struct {
	distance.Trips
	probes int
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
			server.distance = surveyed{}
		}
	}
	if g.probes {
		s.unanswered = 0
	}
	d.Add(took)
	s.samples++
	if s.samples%max(compareEvery, len(c.known)) == 0 {
		c.compareDistances()
	}
	mayBeFar, lossy := d.Least >= wire.LeastDistance, c.budget.tokens < maxTokens
	if t := g.entries[0].tenant; t != nil && s.samples%probeEvery == 0 && mayBeFar && !lossy {
		c.probeStandby(t)
	}
}

// compareDistances names the nearest server, if the servers are apart.
func (c *Core) compareDistances() {
	found := distance.Compare(c.known, func(d *destination) *distance.Trips { return &d.distance.Trips })
	switch {
	case found.Apart():
		c.zone, c.survey.named = c.known[found.Nearest].tag, true
	case found.Far == 0 && c.survey.named: // Those that seemed far were only busy.
		c.zone = 0
	case c.zone != 0 && found.Nearest >= 0: // Once its primaries have come to it, a client seldom asks a far server.
		c.zone = c.known[found.Nearest].tag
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
		wanted := !d.distance.Known() && d.named == byStore && !d.suspect()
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
