package server

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	reportInterval = time.Second

	// A server is congested while more than one request in congestedShare comes from a client that sees a queue.
	// The share is taken of at least leastCongestion requests, so that one client of an idle server counts for little.
	congestedShare  = 10
	leastCongestion = 1000
	// groupBits is the largest prime that fits a uint64's bits, so that evenly spaced group IDs use them all.
	groupBits = 61
)

// congestion counts the requests served since the last report.
//
// A client's word that it sees a queue cannot be checked. But a real queue delays the requests of every group, so the
// word must come from most of the groups that were served. A tenant that lies speaks for only one.
type congestion struct {
	served, queueing             int
	servedGroups, queueingGroups uint64 // Sets of groups, by ID modulo groupBits.
	wasHigh                      bool   // At the last report.
}

func (c *congestion) count(group ids.GroupID, queueing bool) {
	bit := uint64(1) << (group % groupBits)
	c.served++
	c.servedGroups |= bit
	if queueing {
		c.queueing++
		c.queueingGroups |= bit
	}
}

func (c *congestion) high() bool {
	mostGroups := 2*bits.OnesCount64(c.queueingGroups) > bits.OnesCount64(c.servedGroups)
	return mostGroups && c.queueing*congestedShare > max(c.served, leastCongestion)
}

// meter measures one group's load for the balancer, in constant memory whatever the number of tenants.
//
// The hottest tenant is found by the Boyer-Moore majority vote, which always finds a tenant with over half the
// requests, and is likely to pick a busy tenant otherwise. The vote gives no count, so each interval counts the
// requests of the previous interval's winner.
type meter struct {
	since    clock.Instant
	requests uint64
	waits    msg.Waits

	candidate ids.TenantID
	lead      uint64

	hottest         ids.TenantID
	hottestRequests uint64
	hottestClients  clientSketch
}

func (m *meter) vote(tenant ids.TenantID, clientTag uint16) {
	if tenant == m.hottest {
		m.hottestRequests++
		m.hottestClients.add(clientTag)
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
	load := msg.GroupLoad{Group: group, Rate: rate(m.requests), Hottest: m.hottest, HottestRate: rate(m.hottestRequests), Waits: m.waits}
	*m = meter{since: now, hottest: m.candidate}
	return load
}

// reportLoad tells the store how busy this server's groups are. The leader balances by the reports, and every member
// shows them to operators.
func (s *Server) reportLoad() {
	if s.current.holder == nil {
		return
	}
	interval := s.now.Sub(s.current.lastReport)
	if !s.current.lastReport.TryReset(reportInterval, s.now) {
		return
	}
	report := &msg.Load{Server: s.config.Self, Traffic: s.traffic.recent, Congested: s.congestion.high()}
	s.traffic.recent, s.congestion = msg.Traffic{}, congestion{wasHigh: report.Congested}
	report.Tenants = s.reportTenants()
	report.Throttled, s.traffic.throttled = s.traffic.throttled, nil
	s.forgetAllowances()
	var newlyBusy []ids.TenantID
	for _, id := range slices.Sorted(maps.Keys(s.current.primaries)) {
		m := &s.current.primaries[id].meter
		if m.since.Within(reportInterval/2, s.now) {
			continue // The group has only just arrived, and so short an interval gives an unreliable rate.
		}
		clients := m.hottestClients.count()
		load := m.endInterval(id, s.now)
		report.Groups = append(report.Groups, load)
		if busy := s.config.Busy; busy.Rate > 0 && int(load.HottestRate) >= busy.Rate && clients >= busy.Clients {
			newlyBusy = append(newlyBusy, load.Hottest)
		}
	}
	s.reviewBusy(interval, newlyBusy)
	for _, m := range s.store.members {
		s.send(m.address, &msg.Message{Load: report})
	}
}
