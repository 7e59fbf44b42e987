package server

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/distance"
	"github.com/ledgerline/tso/internal/core/homes"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

const noiseMemory = 8

// clientZones is what a server knows of where its requests come from. It tells the balancer, which brings primaries to
// their clients.
type clientZones struct {
	// byTag maps what a request may name to its client's ZoneTag: a zone that has servers, or the nearest server.
	byTag   map[uint16]uint16
	ofPeer  map[msg.Peer]uint16
	tenants homes.Tracker
	basis   zonesBasis    // Of the two maps.
	noise   time.Duration // How long requests usually wait in queues: an average over about noiseMemory reports.

	local, crossing uint64 // The requests that have been reported, from this server's zone and from others.
}

type zonesBasis struct {
	view  ids.Position
	apart bool
}

// RequestsByZone returns how many requests the server has served from its own zone and from others, since it started.
func (s *Server) RequestsByZone() (local, crossing uint64) {
	return s.census.zones.local, s.census.zones.crossing
}

// zoneOf returns the ZoneTag of a request's clients, or zero if that is unknown.
func (s *Server) zoneOf(p *pending) uint16 {
	switch {
	case p.Zone != 0:
		return s.census.zones.byTag[p.Zone]
	case p.fromPeer && s.busy.tenants[p.Tenant] && s.hasForwardersIn(s.census.zones.tenants.Zone):
		// A very busy tenant's clients use the forwarders of their own zone, if it has any.
		return s.census.zones.ofPeer[p.asker.(msg.Peer)]
	}
	return 0
}

// zonesAreApart reports whether a client's nearest server can say anything of its zone. Otherwise the client has only measured
// load, or would gain nothing if this server's tenants went elsewhere.
//
// A round of renewals crosses between zones, so they are no further apart than its quickest. But zones that are only names
// have slow rounds too. A distance shows in that some members are nearer than others. A server whose zone has no member
// cannot see that, so it is also enough that queues are too short to pass for such a distance.
func (s *Server) zonesAreApart() bool {
	crossing := min(s.traffic.queue.quickest, s.traffic.queue.quickestBefore)
	if crossing < wire.LeastDistance {
		return false
	}
	return s.census.zones.noise < crossing/2 || distance.Compare(s.store.members, func(m *member) *distance.Trips { return &m.trips }).Apart()
}

// learnZones runs at each report. It makes byTag and ofPeer anew from the view, if that has changed.
func (s *Server) learnZones() {
	z := &s.census.zones
	z.noise += (s.traffic.queue.wait - z.noise) / noiseMemory
	apart := s.zonesAreApart()
	basis := zonesBasis{s.marks.changed, apart}
	if basis == z.basis {
		return
	}
	z.basis, z.byTag, z.ofPeer, z.tenants.Zone = basis, map[uint16]uint16{}, map[msg.Peer]uint16{}, wire.ZoneTag(s.config.Zone)
	if s.config.Zone == "" {
		return
	}
	for address, server := range s.view.Servers {
		tag, zone := wire.ZoneTag(string(address)), wire.ZoneTag(server.Zone)
		z.ofPeer[msg.Peer(address)] = zone
		if other, taken := z.byTag[tag]; !apart || taken && other != zone {
			zone = 0
		}
		z.byTag[tag] = zone
	}
	for _, zone := range z.ofPeer {
		z.byTag[zone] = zone
	}
}

// zoneCounts is a group's requests from each known zone, since the last report.
type zoneCounts []zoneCount

type zoneCount struct {
	zone     uint16
	requests uint64
}

func (c *zoneCounts) add(zone uint16) {
	if zone == 0 {
		return
	}
	for i := range *c {
		if (*c)[i].zone == zone {
			(*c)[i].requests++
			return
		}
	}
	*c = append(*c, zoneCount{zone, 1})
}

// report adds a group's counts to a report.
func (z *clientZones) report(to *msg.ZoneLoad, group ids.GroupID, counts zoneCounts, during time.Duration) {
	for _, c := range counts {
		rate := perSecond(c.requests, during)
		if len(to.Groups) < msg.MaxZoneRates {
			to.Groups = append(to.Groups, msg.ZoneRate{Group: group, Zone: c.zone, Rate: rate})
		}
		if c.zone == z.tenants.Zone {
			z.local, to.Local = z.local+c.requests, to.Local+rate
		} else {
			z.crossing, to.Crossing = z.crossing+c.requests, to.Crossing+rate
		}
	}
}
