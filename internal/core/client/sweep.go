package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// sweep dials all the servers of the stranded tenants in each probeRound, as a streams-only client does. The search's own dials
// would take half a minute to try 60 servers, and without UDP nothing else can find the one that is in reach.
//
// The sweep runs only in a client that is known to need streams, and only while no server answers: the first that does ends it.
// It never runs under TLS. When a partition ends, every dial under way connects, and a crowd's handshakes would silence the servers.
type sweep struct {
	servers []*destination // The present and former members of the searching tenants' routes.
	listed  clock.Instant  // When they were. Listing them at every step would cost too much with thousands of tenants.
	timer   timer
}

// stepSweep dials the server that has waited longest for its turn. The search calls it too, to start the sweep.
func (c *Core) stepSweep() {
	s := &c.sweep
	if c.config.Handshakes || s.timer.running() || !c.dependsOnStreams() || c.streams.lastStreamed.Within(replyLife, c.now) {
		return
	}
	if time.Duration(len(c.known))*slowestStep <= probeRound {
		return // The search has a step for each server in that time.
	}
	// By then the search has tried a few servers, which is enough unless most are out of reach.
	i := slices.IndexFunc(c.search.tenants, func(t *tenant) bool { return c.waited(t) >= replyLife && c.stranded(t) })
	if i < 0 {
		return
	}
	if !s.listed.Within(slowestStep, c.now) {
		s.servers, s.listed = c.serversOfSearchingTenants(), c.now
	}
	if len(s.servers) == 0 {
		return
	}
	d := slices.MinFunc(s.servers, func(a, b *destination) int { return cmp.Compare(a.swept, b.swept) })
	d.swept = c.now
	if d.named != byNobody {
		c.probe(c.search.tenants[i], d, d.address).Stream = true
	}
	c.timers.set(&s.timer, c.now.Add(probeRound/time.Duration(len(s.servers))))
}

// serversOfSearchingTenants lists each present or former member of their routes once.
func (c *Core) serversOfSearchingTenants() (servers []*destination) {
	listed := map[*destination]bool{}
	for _, t := range c.search.tenants {
		for _, route := range [][]*destination{t.Members, t.Former} {
			for _, d := range route {
				if !listed[d] {
					listed[d], servers = true, append(servers, d)
				}
			}
		}
	}
	return servers
}

// dependsOnStreams reports whether the client has seen streams work where datagrams did not. Silence does not show that, and
// neither does one reply on a stream, which may only have been the first after an outage.
func (c *Core) dependsOnStreams() bool {
	s := &c.streams
	if c.config.StreamsOnly {
		return false // All its requests dial.
	}
	if s.lastDatagram == 0 {
		return s.lastStreamed != 0 || s.storeStreams && s.lastFromStore == 0
	}
	return s.firstStreamed != 0 && s.lastStreamed.Sub(s.firstStreamed) >= probeRound
}
