package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// One client cannot reach the primary, and has a burst of large calls. The links are within the tested limits.
func TestBurstOfLargeCallsIsServedRoundAHiddenPrimary(t *testing.T) {
	for _, c := range []struct {
		name         string
		hidden, loss float64
		calls        int
	}{
		{"control: the primary is reachable", 0, 0.02, 300},
		{"100 calls, and links lose 2%", 1, 0.02, 100},
		{"300 calls, and links lose nothing", 1, 0, 300},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
			client := s.Clients[0]
			s.Get(client, 2)
			s.DisturbBoth(s.Servers, []*sim.Machine{client}, sim.Noise{Loss: c.loss, Lag: 20 * sim.Milli})
			s.DisturbBoth([]*sim.Machine{s.Primary(2)}, []*sim.Machine{client}, sim.Noise{Loss: c.hidden})
			s.Run(2 * time.Second)
			start, last := s.Now(), new(sim.Call)
			for range c.calls {
				last = client.Call(2, stamp.MaxCount, 2*time.Minute)
			}
			for !last.Ended {
				s.Run(50 * sim.Milli)
			}
			t.Logf("the last call waited %v", s.Now()-start)
			s.Expect(last.Outcome == history.Issued && s.Now()-start < sim.RecoveryLimit, "not served in time")
		})
	}
}
