package store

import (
	"time"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/clock"
	"github.com/ledgerline/tso/internal/placement"
	"github.com/ledgerline/tso/internal/wire"
)

const balanceInterval = time.Second

// balancer is the leader's shell around the planner.
type balancer struct {
	planner *placement.Planner
	planned clock.Instant

	// Submissions that are still on their way through the log, which the planner cannot see.
	operators int
	pending   bool // Its own.
}

func (b *balancer) applied(s *catalog.Submit) {
	if s.Request == 0 {
		b.pending = false
	} else {
		b.operators = max(b.operators-1, 0)
	}
}

// reported takes a server's load to the leader. It never enters the log: the next is a second away.
func (m *Member) reported(load *wire.Load) {
	switch {
	case m.Leading():
		m.role.duties.balancer.planner.Report(m.catalog, load)
	case m.role.leader != nil:
		m.send(m.role.leader.address, &wire.Message{Load: load})
	}
}

// balance runs a routine round. It takes one log entry, or none if all is well.
func (m *Member) balance() {
	b := &m.role.duties.balancer
	if m.catalog.BalancerPaused || b.pending || m.time() == 0 || !b.planned.Due(balanceInterval, m.now) {
		return
	}
	mode := placement.Routine
	if b.operators > 0 {
		mode = placement.Repair // Anything more might undo a pin or a handover that is about to take effect.
	}
	b.pending = m.startRound(m.planRound(mode), 0)
}

// Rebalance starts one round at an operator's request, even while the balancer is paused,
// and returns its operations. If there are any, their outcome appears as Submit's does.
// With no request it only plans.
func (m *Member) Rebalance(now clock.Instant, request catalog.RequestID, mode placement.Mode) ([]catalog.Operation, error) {
	m.now = now
	defer m.settle()
	if !m.caughtUp() || m.time() == 0 {
		return nil, m.NotLeader()
	}
	plan := m.planRound(mode)
	if request != 0 && !m.startRound(plan, request) && len(plan.Operations) > 0 {
		return nil, m.NotLeader()
	}
	return plan.Operations, nil
}

func (m *Member) planRound(mode placement.Mode) placement.Plan {
	return m.role.duties.balancer.planner.Plan(placement.Input{Catalog: m.catalog, Now: m.time(), Mode: mode, WellFor: m.wellFor})
}

// startRound reports whether it proposed an entry.
func (m *Member) startRound(plan placement.Plan, request catalog.RequestID) bool {
	ops := plan.Operations
	if len(ops) > 0 && !m.submit(request, ops...) {
		return false
	}
	m.role.duties.balancer.planner.Started(plan, m.time())
	if len(ops) == 0 {
		return false
	}
	count := map[catalog.Kind]int{}
	for _, op := range ops {
		count[op.Kind]++
	}
	m.config.Log.Info("balancing", "handovers", count[catalog.Handover], "new_standbys", count[catalog.Assign],
		"splits", count[catalog.Split], "merges", count[catalog.Merge])
	return true
}

func (m *Member) wellFor(s *catalog.Server) time.Duration {
	if c := m.contacts.byIncarnation[s.Incarnation]; c != nil && c.well && m.steadilyHeard(c, s) {
		return max(m.now.Sub(c.since), 1)
	}
	return 0
}

// rate is a group's requests a second, which only the leader knows.
func (m *Member) rate(group catalog.GroupID) float64 {
	if !m.Leading() {
		return 0
	}
	return m.role.duties.balancer.planner.Rate(group)
}
