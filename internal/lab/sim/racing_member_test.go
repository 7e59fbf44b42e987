package sim

import (
	"fmt"
	"testing"
	"time"
)

// expectNoLeadWhileRacing makes a member's clocks run 40 times too fast, and demands prompt timestamps near real time.
func (s scenario) expectNoLeadWhileRacing(racing *Machine) {
	s.Run(2 * maxLead)
	racing.SetWall(time.Hour) // As if it had raced too.
	racing.changeClock(40, 0)
	for range 300 {
		s.Run(s.about(30 * ms))
		began := s.now
		lead := s.get(s.Clients[0], 2).Time().Sub(origin) - s.now
		s.expect(lead < time.Second, "a timestamp is %v ahead of real time", lead)
		s.expect(lead > -time.Second && s.now-began < 2*time.Second, "a timestamp took %v, and is %v behind", s.now-began, -lead)
	}
}

func TestRacingMemberOfThreeSetsNoTimestampAhead(t *testing.T) {
	for _, lag := range []time.Duration{0, 150 * ms} {
		t.Run(fmt.Sprint("the third member's lag is ", lag), func(t *testing.T) {
			s := newScenario(t, withMembers(3), withLease(adaptive))
			followers := s.followers()
			s.disturbBoth(s.Servers, followers[1:], Noise{Lag: lag})
			s.expectNoLeadWhileRacing(followers[0])
		})
	}
}

func TestRacingMemberOfThreeSetsNoTimestampAheadAtAFarServer(t *testing.T) {
	s := newScenario(t, withMembers(3), withLease(3*time.Second)) // Its routine rounds are rare.
	s.disturbBoth(s.Servers, s.Members, Noise{Lag: 25 * ms})
	s.expectNoLeadWhileRacing(s.follower())
}

// The two far members' grants are old when they arrive, and agree with each other.
func TestTwoFarMembersOfThreeDoNotOutvoteTheNearOnesTime(t *testing.T) {
	s := newScenario(t, withMembers(3), withLease(3*time.Second))
	s.Run(2 * maxLead)
	s.Disturb(s.followers(), s.Servers, Noise{Lag: 1200 * ms})
	s.Run(15 * time.Second)
	for range 10 {
		began := s.now
		lag := began - s.get(s.Clients[0], 2).Time().Sub(origin)
		s.expect(lag < time.Second, "a timestamp is %v behind the start of its call", lag)
	}
}
