package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestPrimaryOnASlowLinkIsReplacedPromptlyThoughOthersWereJustInTrouble(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, trouble bool) { expectSlowPrimaryReplaced(t, trouble, false) })
}

// Such a link looks like a queue that the server's load has made, but the server then reads less than it did.
func TestBusyPrimaryOnASlowLinkIsReplacedPromptlyThoughOthersWereJustInTrouble(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, trouble bool) {
		expectSlowPrimaryReplaced(t, trouble, true)
	})
}

func expectSlowPrimaryReplaced(t *testing.T, trouble, busy bool) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(12))
	s.UntilLeasesAreShortest()
	for i := 0; busy && i < 50; i++ {
		client := s.NewClient()
		for at := time.Duration(i) * sim.Milli; at < 6*time.Second; at += 50 * sim.Milli {
			s.After(at, func() { client.Call(1, 1, sim.RecoveryLimit) })
		}
	}
	if trouble {
		s.After(time.Second, s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: 100 * sim.Milli}))
	}
	s.Run(4 * time.Second)
	slow := s.Primary(1)
	s.AddNoise(slow, sim.Noise{Lag: 100 * sim.Milli})
	s.Expect(s.Await(1500*sim.Milli, func() bool { return s.Primary(1) != slow }), "it still leads the group")
}
