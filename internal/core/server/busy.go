package server

import (
	"maps"
	"math/bits"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/wire"
)

// One tenant can be asked for more often than one machine can receive packets. Its primary then names a forwarder in
// each reply, a different one for different clients. Each forwarder turns all its clients' requests into one.

// Busy says when a tenant is very busy: once it has reached both Rate and Clients.
type Busy struct {
	Rate int // Requests a second. Zero means that no tenant ever is.
	// Clients is how many must be asking, 200 at most. A few clients are better off asking directly: each combines its own calls.
	Clients int
}

// DefaultBusy is what `tso serve` uses by default. The rate is about a fifth of what a small server can carry.
var DefaultBusy = Busy{Rate: 30_000, Clients: 100}

// busyTenants is the very busy tenants that this server is primary of.
type busyTenants struct {
	// calls counts each one's calls since the last report. A forwarded request counts for each value that it asks for.
	calls map[ids.TenantID]*uint64
	// forwarders are the servers to name, as of the last report, by ZoneTag. Tag zero has them all.
	forwarders map[uint16][]ids.Address
}

// clientSketch estimates how many clients it has seen. Each client sets one of 256 bits, chosen by its random tag.
// Clients may share a bit, so count is a lower bound.
type clientSketch [4]uint64

func (c *clientSketch) add(tag uint16) { c[tag%256/64] |= 1 << (tag % 64) }

func (c *clientSketch) count() (n int) {
	for _, word := range c {
		n += bits.OnesCount64(word)
	}
	return n
}

// countRequest notes a request that has been served, and returns the forwarder that its client should use from now on, if any.
func (s *Server) countRequest(p *pending, m *meter) ids.Address {
	m.requests++
	tally := s.census.count(p.Tenant, p.Count)
	calls := s.busy.calls[p.Tenant]
	if calls == nil {
		m.vote(p.Tenant, p.Client)
		return ""
	}
	if p.fromPeer {
		*calls += uint64(p.Count)
		tally.addRequests(p.Count - 1)
		return ""
	}
	*calls++
	forwarders := s.busy.forwarders[p.Zone]
	if forwarders == nil {
		forwarders = s.busy.forwarders[0]
	}
	if len(forwarders) == 0 || p.Mode != wire.Direct {
		return ""
	}
	return forwarders[int(p.Client)%len(forwarders)]
}

// reviewBusy runs at each report of load, and updates the very busy tenants and the forwarders.
// A tenant stays very busy until its calls fall to half the rate that made it so.
func (s *Server) reviewBusy(interval time.Duration, newlyBusy []ids.TenantID) {
	b := &s.busy
	maps.DeleteFunc(b.calls, func(_ ids.TenantID, calls *uint64) bool {
		return float64(*calls) < float64(s.config.Busy.Rate)/2*interval.Seconds()
	})
	for _, calls := range b.calls {
		*calls = 0
	}
	for _, tenant := range newlyBusy {
		s.config.Log.Info("a tenant is very busy; its clients will ask through forwarders", "tenant", tenant)
		b.calls[tenant] = new(uint64)
	}
	b.forwarders = nil
	if len(b.calls) == 0 {
		return
	}
	b.forwarders = map[uint16][]ids.Address{}
	for _, other := range s.view.ServersWhere(func(other *catalog.Server) bool { return other.Available() && other.Address != s.config.Self }) {
		b.forwarders[0] = append(b.forwarders[0], other.Address)
		if zone := wire.ZoneTag(other.Zone); zone != 0 {
			b.forwarders[zone] = append(b.forwarders[zone], other.Address)
		}
	}
}
