package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestPrimaryOnASlowLinkIsReplacedPromptlyThoughOthersWereJustInTrouble(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, trouble bool) {
		if trouble && knownbug.Expect(t, `it still leads the group`) {
			return
		}
		s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(12))
		s.UntilLeasesAreShortest()
		if trouble {
			s.After(time.Second, s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: 100 * sim.Milli}))
		}
		s.Run(4 * time.Second)
		slow := s.Primary(1)
		s.AddNoise(slow, sim.Noise{Lag: 100 * sim.Milli})
		s.Expect(s.Await(1500*sim.Milli, func() bool { return s.Primary(1) != slow }), "it still leads the group")
	})
}
