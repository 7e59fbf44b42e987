package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/placement"
)

const balanceInterval = time.Second

// balancer is the leader's shell around the planner. A follower's only measures.
type balancer struct {
	planner *placement.Planner
	planned clock.Instant
}

// balance runs a routine round. It takes one log entry, or none if all is well.
func (m *Member) balance() {
	d := &m.role.duties
	if m.catalog.BalancerPaused || d.round || m.time() == 0 || !d.balancer.planned.TryReset(balanceInterval, m.now) {
		return
	}
	mode := placement.Routine
	if d.submissions.any() {
		mode = placement.Repair // Anything more might undo a pin or a handover that is about to take effect.
	}
	plan := m.planRound(mode)
	if len(plan.Operations) > 0 {
		if m.proposeOnce(&d.round, &catalog.Command{Submit: &catalog.Submit{Operations: plan.Operations}}); !d.round {
			return
		}
	}
	m.startedRound(plan)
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
	if request == 0 || len(plan.Operations) == 0 {
		return plan.Operations, nil
	}
	if err := m.submit(request, plan.Operations...); err != nil {
		return nil, err
	}
	m.startedRound(plan)
	return plan.Operations, nil
}

func (m *Member) planRound(mode placement.Mode) placement.Plan {
	return m.role.duties.balancer.planner.Plan(placement.Input{Catalog: m.catalog, Now: m.time(), Mode: mode, ReadyFor: m.wellFor})
}

func (m *Member) startedRound(plan placement.Plan) {
	m.role.duties.balancer.planner.Started(plan, m.time())
	count := map[catalog.Kind]int{}
	for _, op := range plan.Operations {
		count[op.Kind]++
	}
	if len(count) > 0 {
		m.config.Log.Info("balancing", "handovers", count[catalog.Handover], "new_standbys", count[catalog.Assign],
			"splits", count[catalog.Split], "merges", count[catalog.Merge])
	}
}

func (m *Member) wellFor(s *catalog.Server) time.Duration {
	if c := m.contacts.byIncarnation[s.Incarnation]; c != nil && c.well && m.steadilyHeard(c, s) {
		return max(m.now.Sub(c.since), 1)
	}
	return 0
}

// rate is a group's requests a second.
func (m *Member) rate(group ids.GroupID) float64 {
	if m.role.duties.balancer.planner == nil {
		return 0
	}
	return m.role.duties.balancer.planner.Rate(group)
}
