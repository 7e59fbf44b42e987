package commands

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Each follower in turn grants leases at once, but takes 2 s over servers' proposals, as when its lock is crowded.
func TestHandoverWaitsForNoSingleSlowMember(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.Run(2 * time.Second)
	calls := len(s.Judge.Calls)
	for _, slow := range s.Followers() {
		heal := s.Disturb(s.Servers, []*sim.Machine{slow}, sim.Noise{Lag: 2 * time.Second, Only: func(m *msg.Message) bool { return m != nil && m.Proposal != nil }})
		for tenant := range ids.TenantID(3) {
			s.Begin(scene.Handover(s.Group(tenant+1).ID, s.Standby(tenant+1)))
		}
		s.Run(6 * time.Second)
		heal()
	}
	longest := history.LongestWaits(s.Judge.Calls[calls:]).Longest().Wait()
	s.Expect(longest <= 300*sim.Milli, "a caller waited %v", longest)
}
