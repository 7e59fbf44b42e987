package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The tenant goes to and fro between two groups, about once in each of the client's round trips.
func TestBacklogOfLargeCallsIsServedThoughItsTenantKeepsMoving(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		if fault && knownbug.Expect(t, `not served`) {
			return
		}
		s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
		client := s.Clients[0]
		s.DisturbBoth(s.Servers, []*sim.Machine{client}, sim.Noise{Lag: 100 * sim.Milli})
		s.Run(time.Second)
		start, last := s.Now(), new(sim.Call)
		for range 300 {
			last = client.Call(2, stamp.MaxCount, sim.RecoveryLimit)
		}
		for moves := 0; !s.Await(200*sim.Milli, func() bool { return last.Ended }); moves++ {
			if fault {
				s.Begin(scene.Move(ids.GroupID(3-moves%2), 2))
			}
		}
		s.Expect(last.Outcome == history.Issued, "not served in %v", s.Now()-start)
	})
}
