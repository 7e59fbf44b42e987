package failover

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestLeasesOutlastAStallOfEveryMembersCore(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(100*sim.Milli))
	s.Run(time.Second)
	scene.Each(s.Members, (*sim.Machine).Stall)
	s.After(500*sim.Milli, func() { scene.Each(s.Members, (*sim.Machine).Resume) })
	s.Undisturbed(2*time.Second, 50*sim.Milli)
}

// askCutOffPrimary makes a call from the first client, which reaches only tenant 1's old primary. The call must fail if a
// successor has been named.
func askCutOffPrimary(s scene.Scenario, old *sim.Machine) {
	replaced := s.Primary(1) != old
	s.Clients[0].Call(1, 1, 100*sim.Milli).Then = func(call *sim.Call) {
		if replaced && call.Outcome == history.Issued {
			s.T.Errorf("%v has a successor, and served %v", old, call.Call)
		}
	}
}

// Only the grant paths know of the grants that were made during the stall.
func TestPrimaryThatIsCutOffAsEveryMembersCoreEndsAStallServesNothingBesideItsSuccessor(t *testing.T) {
	for _, length := range []time.Duration{250 * sim.Milli, 3 * time.Second} {
		// The cut falls at many points between two renewals, and the stall lasts a little beyond it.
		for i := range time.Duration(12) {
			phase, stallAfterCut := length*i/72, []time.Duration{0, 50 * sim.Milli, 150 * sim.Milli}[i%3]
			t.Run(fmt.Sprint(length, " ", phase, " ", stallAfterCut), func(t *testing.T) {
				s := scene.NewOrderScenario(t, scene.WithLease(length))
				s.Run(2 * time.Second)
				primary := s.Primary(1)
				s.Get(s.Clients[0], 1)
				scene.Each(s.Members, (*sim.Machine).Stall)
				s.Run(length + length/2 + phase)
				s.CutOff(primary, s.Clients[0])
				s.Run(stallAfterCut)
				scene.Each(s.Members, (*sim.Machine).Resume)
				for end := s.Now() + 2*length; s.Now() < end; s.Run(sim.Milli) {
					askCutOffPrimary(s, primary)
					s.Clients[1].Call(1, 1, 100*sim.Milli)
				}
				s.Expect(s.Primary(1) != primary, "it has no successor, so nothing was tested")
			})
		}
	}
}
