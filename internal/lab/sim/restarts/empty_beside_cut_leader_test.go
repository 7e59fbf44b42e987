package restarts

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The leader keeps its place by hedges, and says that it can commit. But no log can come from it, and the two members that
// follow it can elect no other until the empty one has a log.
func TestEmptyMemberCopiesALogThoughALeaderWithoutConnectionsClaimsToCommit(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Hedges = true })
	leader, empty := s.Leader(), s.Follower()
	empty.SwapDisk(nil)
	s.AddNoise(leader, sim.Noise{Loss: 1, Only: sim.Connections})
	s.Run(time.Second)
	empty.Start()
	s.Until("the empty member serves", empty.Member().Serving)
	s.Served()
	s.Recovers()
}
