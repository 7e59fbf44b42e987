package clocks

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestLeadersMonotonicClockDoesNotMoveTheHorizon(t *testing.T) {
	for name, fault := range map[string]func(*sim.Machine){
		"it jumps":     func(m *sim.Machine) { changeClock(m, 1, 10*time.Minute) },
		"it runs fast": func(m *sim.Machine) { changeClock(m, 4, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			s.LeaveBareMajority()
			s.Run(5 * time.Second)
			sick := s.Leader()
			fault(sick)
			s.Run(30 * time.Second)
			changeClock(sick, 1, 0)
			s.Served()
			s.ExpectUsualHorizon()
			s.RestartStore()
			s.ExpectRealTime()
		})
	}
}

func TestBareMajorityOfAnEvenStoreOutvotesOneWrongClock(t *testing.T) {
	forWrongClocks(t, scene.Scenario.GoOnWithOneWrongClock)
}

func TestDeadStandbyIsReplacedAfterTheClocksAreSetBack(t *testing.T) {
	s := scene.NewScenario(t)
	s.Perform(catalog.Operation{Kind: catalog.Resume})
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(-time.Hour) })
	s.Run(5 * time.Second)
	dead := s.Standby(2)
	dead.PowerOff()
	s.Run(35 * time.Second)
	s.Expect(!slices.Contains(s.Group(2).Members, dead.Address), "the group still has %v", dead)
}

func TestLeadersMonotonicClockSteppingBackDoesNotMoveTheHorizon(t *testing.T) {
	s := scene.NewScenario(t)
	for range 12 {
		changeClock(s.Leader(), 1, -400*sim.Milli)
		s.Run(3 * time.Second)
	}
	s.ExpectUsualHorizon()
}

// Three members go by the middle clock. Two are slow, so that is the leader's own, and both of its clocks agree on the jump.
func TestSlowLeaderWhoseClocksCatchUpDoesNotMoveTheHorizon(t *testing.T) {
	const behind = 10 * time.Minute
	for name, jump := range map[string]time.Duration{"exactly": behind, "and overshoot": 2 * behind} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			s.LeaveBareMajorityAndOneServer()
			sick := s.Leader()
			sick.SetWall(-behind)
			s.Follower().SetWall(-behind)
			s.Run(5 * time.Second)
			sick.SetWall(jump - behind)
			changeClock(sick, 1, jump)
			s.Run(10 * time.Second)
			s.ExpectUsualHorizon()
		})
	}
}

func TestTwoFastClocksOfSixDoNotDragARestartFromABareMajority(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	survivor := s.Primary(2)
	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	scene.Each(s.Members[:2], func(m *sim.Machine) { m.SetWall(time.Hour) })
	scene.Each(append(slices.Clone(s.Members[:4]), survivor), (*sim.Machine).Start)
	s.ExpectRealTime()
}

// A clock that is under a second wrong counts as agreeing with the others, so the servers are not asked.
func TestBareMajorityOutvotesAClockThatIsUnderASecondWrong(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		for _, wrongBy := range []time.Duration{-800 * sim.Milli, 800 * sim.Milli} {
			t.Run(wrongBy.String(), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithMembers(members))
				s.Leader().SetWall(wrongBy)
				s.LeaveBareMajority()
				s.Run(30 * time.Second)
				lead := s.Get(s.Clients[0], 2).Time().Sub(sim.Origin) - s.Now()
				s.Expect(lead.Abs() <= sim.MaxStep, "a timestamp is %v ahead", lead)
			})
		}
	})
}
