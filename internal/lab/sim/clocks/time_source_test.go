package clocks

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestOneSecondOfAWrongTimeSourceLeavesNoTenantAhead(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(6))
	s.Run(sim.MaxLead)
	wrong := scene.Together(s.Members[:4])
	wrong.SetWall(365 * 24 * time.Hour)
	s.Run(time.Second)
	s.Get(s.Clients[0], 2)
	wrong.SetWall(0)
	s.Run(time.Minute)
	lead := s.Get(s.Clients[0], 2).Time().Sub(sim.Origin) - s.Now()
	s.Expect(lead < sim.MaxLead, "a minute later a timestamp is %v ahead of real time", lead)
}

// distanceAfter keeps a tenant asking for some time. It returns how far its last timestamp is from real time, and its longest wait.
func distanceAfter(s scene.Story, d time.Duration) (distance, longestWait time.Duration) {
	for end := s.Now() + d; s.Now() < end; s.Run(100 * sim.Milli) {
		asked := s.Now()
		distance = (s.Get(s.Clients[0], 2).Time().Sub(sim.Origin) - s.Now()).Abs()
		longestWait = max(longestWait, s.Now()-asked)
	}
	return distance, longestWait
}

func everyMachine(s scene.Story) []*sim.Machine { return slices.Concat(s.Members, s.Servers) }

func TestClocksThatJumpDragNoTimestampsAlong(t *testing.T) {
	for name, try := range map[string]struct {
		wrong        func(scene.Story) []*sim.Machine
		jump, length time.Duration
	}{
		"most members, for long": {func(s scene.Story) []*sim.Machine { return s.Members[:3] }, time.Hour, time.Minute},
		"most members, a little": {func(s scene.Story) []*sim.Machine { return s.Members[:3] }, 4 * time.Second, 5 * time.Second},
		"all members, for long":  {func(s scene.Story) []*sim.Machine { return s.Members }, time.Hour, time.Minute},
		"all, for a second":      {everyMachine, time.Hour, time.Second},
		"all, by a year":         {everyMachine, 365 * sim.Day, time.Minute},
		"all, back by a year":    {everyMachine, -365 * sim.Day, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t)
			s.Run(sim.MaxLead)
			wrong := scene.Together(try.wrong(s))
			wrong.SetWall(try.jump)
			s.After(try.length/2, s.Primary(2).Kill)
			s.After(try.length, func() { wrong.SetWall(0) })
			distance, wait := distanceAfter(s, try.length+time.Second)
			s.Expect(distance < 100*sim.Milli && wait < 2*time.Second, "a timestamp is %v from real time, and a call took %v", distance, wait)
		})
	}
}

func TestClocksThatJumpInTurnDragNoTimestampsAlong(t *testing.T) {
	set := func(s scene.Story, machines []*sim.Machine, wrongBy, length time.Duration) {
		scene.Together(machines).SetWall(wrongBy)
		s.Run(length)
	}
	restart := func(s scene.Story, m *sim.Machine) {
		m.Kill()
		m.Start()
		s.Run(5 * time.Second)
	}
	for name, jump := range map[string]func(scene.Story){
		"the first was slow": func(s scene.Story) {
			set(s, s.Members[:1], -2*time.Second, 2*time.Second)
			set(s, s.Members[:1], time.Hour, 200*sim.Milli)
			set(s, s.Members[:4], time.Hour, 5*time.Second)
		},
		"the first started wrong": func(s scene.Story) {
			s.Members[0].PowerOff()
			set(s, s.Members[:1], time.Hour, time.Second)
			s.Members[0].Start()
			s.Run(5 * time.Second)
			set(s, s.Members[:4], time.Hour, 5*time.Second)
		},
		"one member, then all for a second": func(s scene.Story) {
			set(s, s.Members[:1], time.Hour, 2*time.Second)
			set(s, everyMachine(s), time.Hour, time.Second)
		},
		"most members, then all for a second": func(s scene.Story) {
			set(s, s.Members[:4], time.Hour, 5*time.Second)
			set(s, everyMachine(s), time.Hour, time.Second)
		},
		"most members, and each member restarts": func(s scene.Story) {
			set(s, s.Members[2:], time.Hour, 2*time.Second)
			scene.Each(s.Members, func(m *sim.Machine) { restart(s, m) })
		},
		"all members, and each is frozen": func(s scene.Story) {
			set(s, s.Members, time.Hour, 2*time.Second)
			for _, m := range s.Members {
				m.Freeze()
				s.After(3*time.Second, m.Resume)
				s.Run(8 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t, scene.WithMembers(6))
			s.Run(sim.MaxLead)
			jump(s)
			set(s, everyMachine(s), 0, time.Second)
			s.Primary(2).PowerOff()
			distance, _ := distanceAfter(s, 10*time.Second)
			lead := s.Catalog().Horizon.Limit.Time().Sub(sim.Origin) - s.Now()
			s.Expect(distance < 100*sim.Milli && lead < time.Minute, "a timestamp is %v from real time, and the horizon %v", distance, lead)
		})
	}
}

func TestTimestampsFollowClocksThatJumpToTheRightTime(t *testing.T) {
	freeze := func(s scene.Story, machines []*sim.Machine) {
		scene.Each(machines, (*sim.Machine).Freeze)
		s.Run(time.Minute)
		scene.Each(machines, (*sim.Machine).Resume)
	}
	correct := func(s scene.Story, machines []*sim.Machine) {
		scene.Together(everyMachine(s)).SetWall(-20 * time.Second)
		s.Run(time.Minute)
		scene.Together(machines).SetWall(0)
	}
	for name, jump := range map[string]func(scene.Story){
		"all thaw":                     func(s scene.Story) { freeze(s, everyMachine(s)) },
		"the store thaws":              func(s scene.Story) { freeze(s, s.Members) },
		"most of the store thaws":      func(s scene.Story) { freeze(s, s.Members[1:]) },
		"all were slow":                func(s scene.Story) { correct(s, everyMachine(s)) },
		"all were slow, and one stays": func(s scene.Story) { correct(s, everyMachine(s)[1:]) },
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t)
			s.Run(sim.MaxLead)
			jump(s)
			s.Run(300 * sim.Milli) // The members hear each other's clocks.
			for range 30 {
				distance, wait := distanceAfter(s, sim.Milli)
				s.Expect(distance < sim.NearRealTime+wait && wait < 2*time.Second, "a timestamp is %v from real time, and took %v", distance, wait)
			}
		})
	}
}

// While one wrong clock is unheard, the rest are outvoted, and nobody has a jump to doubt.
func TestMemberThatRestartsWhileAJumpIsOutvotedDoesNotFollowIt(t *testing.T) {
	s := scene.NewStory(t)
	s.Run(sim.MaxLead)
	scene.Together(s.Members[1:]).SetWall(time.Hour)
	s.Run(3 * time.Second)
	for _, m := range s.Members[1:] {
		m.Kill()
		s.Run(5 * time.Second)
		m.Start()
		s.Run(5 * time.Second)
	}
	s.Members[0].Kill()
	s.Run(5 * time.Second)
	scene.Together(s.Members).SetWall(0)
	s.Primary(2).PowerOff()
	distance, _ := distanceAfter(s, 10*time.Second)
	s.Expect(distance < 100*sim.Milli, "a timestamp is %v from real time", distance)
}

func TestTimestampsFollowClocksThatStartedMonthsSlowOnceThoseArePutRight(t *testing.T) {
	s := scene.NewStory(t)
	s.Run(sim.MaxLead)
	members := scene.Together(s.Members)
	members.PowerOff()
	s.Run(time.Minute)
	members.SetWall(-60 * sim.Day)
	members.Start()
	distanceAfter(s, 15*time.Second)
	members.SetWall(0)
	distance, _ := distanceAfter(s, 4*time.Second)
	s.Expect(distance < sim.NearRealTime, "a timestamp is %v from real time", distance)
}

// A clock that is slow from its start sets the time of a bare majority, and one server cannot outvote it.
func TestOneSlowClockHoldsNoTimeBackOnceItIsOutvoted(t *testing.T) {
	s := scene.NewOddStory(t, 3)
	scene.Together(s.Servers[1:]).PowerOff()
	scene.Together(s.Members).PowerOff()
	s.Run(time.Minute)
	s.Members[0].SetWall(-20 * time.Second)
	scene.Together(s.Members[:2]).Start()
	s.Run(15 * time.Second)
	s.Members[2].Start()
	s.Run(5 * time.Second)
	lag := s.Now() - s.Catalog().Time.Time().Sub(sim.Origin)
	s.Expect(lag < sim.MaxLead, "the store's time is %v behind", lag)
}

func TestWrongTimeSourceThatAllShareLeavesNoTenantAhead(t *testing.T) {
	if knownbug.Expect(t, `from real time`) {
		return
	}
	s := scene.NewStory(t)
	scene.Together(everyMachine(s)).SetWall(time.Hour)
	distanceAfter(s, 5*time.Second)
	scene.Together(everyMachine(s)).SetWall(0)
	distance, _ := distanceAfter(s, 15*time.Second)
	s.Expect(distance < sim.MaxLead, "a timestamp is %v from real time", distance)
}

func TestTimestampsAreNearRealTimeWhenEveryMachineThaws(t *testing.T) {
	s := scene.NewStory(t)
	s.Run(sim.MaxLead)
	distanceAfter(s, sim.Milli)
	scene.Each(everyMachine(s), (*sim.Machine).Freeze)
	s.Run(time.Minute)
	scene.Each(everyMachine(s), (*sim.Machine).Resume)
	distance, _ := distanceAfter(s, sim.Milli)
	s.Expect(distance < sim.MaxLead, "a timestamp is %v from real time", distance)
}
