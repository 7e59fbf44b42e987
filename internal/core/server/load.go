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

	// A server is congested while more than one request in congestedShare comes from a throttled client.
	congestedShare = 10
	// leastCongestion is the least number of requests against which that share is measured. The number is more than a
	// few badly connected clients send, and too few to trouble any server.
	leastCongestion = 1000
)

// meter measures one group's load for the balancer, in constant memory whatever the number of tenants.
//
// The hottest tenant is found by the Boyer-Moore majority vote, which always finds a tenant with over half the
// requests, and is likely to pick a busy tenant otherwise. The vote gives no count, so each interval counts the
// requests of the previous interval's winner.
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

// endInterval returns the load since the last call, and begins a new interval.
func (m *meter) endInterval(group ids.GroupID, now clock.Instant) msg.GroupLoad {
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
	s.served++
	if throttled {
		s.throttled++
	}
}

func (s *congestion) high() bool { return s.throttled*congestedShare > max(s.served, leastCongestion) }

func (s *congestion) recentlyHigh() bool { return s.reported || s.high() }

// endInterval returns whether the server was congested since the last call, and resets the counts.
func (s *congestion) endInterval() bool {
	*s = congestion{reported: s.high()}
	return s.reported
}

// reportLoad tells the store how busy this server's groups are. The leader balances by the reports, and every member
// shows them to operators.
func (s *Server) reportLoad() {
	if s.current.holder == nil {
		return
	}
	if !s.current.lastReport.TryReset(reportInterval, s.now) {
		return
	}
	congested := s.congestion.endInterval()
	report := &msg.Load{Server: s.config.Self, Traffic: s.traffic.recent, Congested: congested}
	s.traffic.recent = msg.Traffic{}
	for _, id := range slices.Sorted(maps.Keys(s.current.primaries)) {
		// Skip a group that has only just arrived, because so short an interval gives an unreliable rate.
		if m := &s.current.primaries[id].meter; !m.since.Within(reportInterval/2, s.now) {
			report.Groups = append(report.Groups, m.endInterval(id, s.now))
		}
	}
	for _, m := range s.store.members {
		s.send(m.address, &msg.Message{Load: report})
	}
}
