package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Seed 407 showed this. The primary's raises never reach the store. Now and then its grants are delayed, by no more
// than a working link may add, but for longer than it takes to miss a few under the shortest lease.
func TestPrimaryThatCannotRaiseIsReplacedThoughItsGrantsComeUnevenly(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Min))
	primary := s.Primary(2)
	s.Disturb([]*sim.Machine{primary}, s.Members, sim.Noise{Loss: 1, Only: scene.Proposals})
	var delayGrants func()
	delayGrants = func() {
		s.After(50*sim.Milli, s.Disturb(s.Members, s.Servers, sim.Noise{Lag: sim.TolerableDelay}))
		s.After(time.Second, delayGrants)
	}
	delayGrants()
	s.FailOver(2, primary)
	s.Served()
}
