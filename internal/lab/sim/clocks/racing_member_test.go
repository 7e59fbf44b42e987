package clocks

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// expectNoLeadWhileRacing makes a member's clocks run 40 times too fast, and demands prompt timestamps near real time.
func expectNoLeadWhileRacing(s scene.Scenario, racing *sim.Machine) {
	s.Run(2 * sim.MaxLead)
	racing.SetWall(time.Hour) // As if it had raced too.
	changeClock(racing, 40, 0)
	for range 300 {
		s.Run(s.About(30 * sim.Milli))
		began := s.Now()
		lead := s.Get(s.Clients[0], 2).Time().Sub(sim.Origin) - s.Now()
		s.Expect(lead < time.Second, "a timestamp is %v ahead of real time", lead)
		s.Expect(lead > -time.Second && s.Now()-began < 2*time.Second, "a timestamp took %v, and is %v behind", s.Now()-began, -lead)
	}
}

func TestRacingMemberOfThreeSetsNoTimestampAhead(t *testing.T) {
	for _, lag := range []time.Duration{0, 150 * sim.Milli} {
		t.Run(fmt.Sprint("the third member's lag is ", lag), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(3), scene.WithLease(scene.Adaptive))
			followers := s.Followers()
			s.DisturbBoth(s.Servers, followers[1:], sim.Noise{Lag: lag})
			expectNoLeadWhileRacing(s, followers[0])
		})
	}
}

func TestRacingMemberOfThreeSetsNoTimestampAheadAtAFarServer(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(3), scene.WithLease(3*time.Second)) // Its routine rounds are rare.
	s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: 25 * sim.Milli})
	expectNoLeadWhileRacing(s, s.Follower())
}

// The two far members' grants are old when they arrive, and agree with each other.
func TestTwoFarMembersOfThreeDoNotOutvoteTheNearOnesTime(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(3), scene.WithLease(3*time.Second))
	s.Run(2 * sim.MaxLead)
	s.Disturb(s.Followers(), s.Servers, sim.Noise{Lag: 1200 * sim.Milli})
	s.Run(15 * time.Second)
	for range 10 {
		began := s.Now()
		lag := began - s.Get(s.Clients[0], 2).Time().Sub(sim.Origin)
		s.Expect(lag < time.Second, "a timestamp is %v behind the start of its call", lag)
	}
}
