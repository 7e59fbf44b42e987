package server

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	reportInterval = time.Second

	// A server is congested while over one request in so many is throttled.
	congestedShare = 10
	// leastCongestion is more requests than a few badly connected clients make, and fewer than trouble any server.
	leastCongestion = 1000
)

// meter measures one group's load for the balancer, in a few words whatever the number of tenants.
//
// It finds the hottest tenant by Boyer and Moore's majority vote, which is sure of a tenant
// with over half the requests and likely to pick a busy one otherwise. The vote gives no
// count, so each interval counts the winner of the one before.
type meter struct {
	since    clock.Instant
	requests uint64

	candidate ids.TenantID
	lead      uint64

	hottest         ids.TenantID
	hottestRequests uint64
}

func (m *meter) count(tenant ids.TenantID) {
	m.requests++
	if tenant == m.hottest {
		m.hottestRequests++
	}
	switch {
	case tenant == m.candidate:
		m.lead++
	case m.lead == 0:
		m.candidate, m.lead = tenant, 1
	default:
		m.lead--
	}
}

// read ends an interval and begins the next.
func (m *meter) read(group ids.GroupID, now clock.Instant) msg.GroupLoad {
	rate := func(requests uint64) uint32 { return uint32(float64(requests)/now.Sub(m.since).Seconds() + 0.5) }
	load := msg.GroupLoad{Group: group, Rate: rate(m.requests), Hottest: m.hottest, HottestRate: rate(m.hottestRequests)}
	*m = meter{since: now, hottest: m.candidate}
	return load
}

// congestion counts the requests served since the last report.
type congestion struct {
	served, throttled int
	reported          bool // The last report told of congestion.
}

func (s *congestion) count(throttled bool) {
	if s.served++; throttled {
		s.throttled++
	}
}

func (s *congestion) high() bool { return s.throttled*congestedShare > max(s.served, leastCongestion) }

func (s *congestion) lately() bool { return s.reported || s.high() }

// read reports whether over one in congestedShare were throttled, and starts afresh.
func (s *congestion) read() bool {
	*s = congestion{reported: s.high()}
	return s.reported
}

// reportLoad tells the store how busy our groups are: the leader balances by it, and every member shows it.
func (s *Server) reportLoad() {
	if s.life.holder == nil || !s.life.reported.TryReset(reportInterval, s.now) {
		return
	}
	report := &msg.Load{Server: s.config.Self, Traffic: s.traffic.recent, Congested: s.congestion.read()}
	s.traffic.recent = msg.Traffic{}
	for _, id := range slices.Sorted(maps.Keys(s.life.primaries)) {
		// A group that has only just come would give a wild rate.
		if m := &s.life.primaries[id].meter; !m.since.Within(reportInterval/2, s.now) {
			report.Groups = append(report.Groups, m.read(id, s.now))
		}
	}
	for _, m := range s.store.members {
		s.send(m.address, &msg.Message{Load: report})
	}
}
