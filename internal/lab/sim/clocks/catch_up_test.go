package clocks

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Promise 11. The cuts differ in length, so that they end at any point between two routine raises.
func TestTimestampsAreNearRealTimeAsSoonAsServersRegainTheStore(t *testing.T) {
	for _, cut := range []time.Duration{13000 * sim.Milli, 13250 * sim.Milli, 13500 * sim.Milli, 13750 * sim.Milli} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			s := scene.NewScenario(t)
			for _, server := range s.Servers {
				server.BiasTime(0)
			}
			s.Run(sim.MaxLead)
			heal := s.Cut(s.Servers, s.Members)
			s.Run(cut)
			heal()
			before := len(s.Judge.Calls)
			s.Served()
			s.Run(time.Second)
			for _, call := range s.Judge.Calls[before:] {
				lag := call.Received - stamp.Timestamp(call.First).Time().Sub(sim.Origin)
				s.Expect(call.Outcome != history.Issued || lag < time.Second, "a timestamp is %v behind real time: %v", lag, call)
			}
		})
	}
}

// The answer to the last raise before the cut is held up with it, and arrives with a ceiling that is 10 s old.
func TestLateAnswerToARaiseDoesNotEndTheWaitForAFreshOne(t *testing.T) {
	s := scene.NewScenario(t)
	scene.Each(s.Servers, func(m *sim.Machine) { m.BiasTime(0) })
	s.Run(sim.MaxLead)
	deliver := s.Disturb(s.Members, s.Servers, sim.Noise{Stall: true, Only: func(m *msg.Message) bool { return m != nil && m.Raised != nil }})
	s.Run(time.Second)
	heal := s.Cut(s.Servers, s.Members)
	s.Run(13 * time.Second)
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(700 * sim.Milli) })
	heal()
	before := len(s.Judge.Calls)
	s.Run(400 * sim.Milli)
	deliver()
	s.Served()
	for _, call := range s.Judge.Calls[before:] {
		lag := call.Received - stamp.Timestamp(call.First).Time().Sub(sim.Origin)
		s.Expect(call.Outcome != history.Issued || lag < 2*time.Second, "a timestamp is %v behind real time: %v", lag, call)
	}
}

// No lease lapses here. The ceilings fall behind because the store saves nothing for a while, or takes long over each save.
func TestTimestampsStayNearRealTimeWhileTheStoreIsSlowToSave(t *testing.T) {
	faults := map[string]func(s scene.Scenario){
		"its disks hang for 4.5 s": func(s scene.Scenario) {
			scene.Each(s.Members, (*sim.Machine).HangDisk)
			s.Run(4500 * sim.Milli)
		},
		"each sync takes 1.4 s": slowSyncs,
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) { staysNearRealTime(scene.NewScenario(t), fault) })
	}
}

// A server keeps changing its upstream while the store is slow. Under about one seed in seven, it used to miss every answer.
func TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember(t *testing.T) {
	if testing.Short() {
		t.Skip("a long test")
	}
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			staysNearRealTime(scene.NewScenario(t, func(setup *sim.Setup) { setup.Seed = seed + 1 }), slowSyncs)
		})
	}
}

func slowSyncs(s scene.Scenario) {
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(1400 * sim.Milli) })
	s.Run(30 * time.Second)
}

func staysNearRealTime(s scene.Scenario, fault func(s scene.Scenario)) {
	scene.Each(s.Servers, func(m *sim.Machine) { m.BiasTime(0) })
	s.Run(sim.MaxLead)
	before := len(s.Judge.Calls)
	fault(s)
	scene.Each(s.Members, (*sim.Machine).RepairDisk)
	s.Served()
	for _, call := range s.Judge.Calls[before:] {
		lag := call.Sent - stamp.Timestamp(call.First).Time().Sub(sim.Origin)
		s.Expect(call.Outcome == history.Issued && call.Wait() <= sim.RecoveryLimit, "not served in time: %v", call)
		s.Expect(lag < time.Second, "a timestamp is %v behind real time: %v", lag, call)
	}
}

// No ceiling can rise, so the tenant gets either late values or none.
func TestTimestampsStayNearRealTimeThoughNoDiskSaves(t *testing.T) {
	if knownbug.Expect(t, `behind real time`) {
		return
	}
	s := scene.NewStory(t)
	s.Run(sim.MaxLead)
	scene.Each(s.Members, (*sim.Machine).HangDisk)
	s.Run(sim.RecoveryLimit)
	lag := s.Now() - s.Get(s.Clients[0], 2).Time().Sub(sim.Origin)
	s.Expect(lag < time.Second, "a timestamp is %v behind real time", lag)
}

// The server's wait has run out by the time that the disks are mended. The first saves are of ceilings that real time has passed.
// Until one sync has ended, a mended disk looks just like a hung one.
func TestTimestampsAreNearRealTimeAsSoonAsTheStoreCanSaveAgain(t *testing.T) {
	s := scene.NewStory(t)
	s.Run(sim.MaxLead)
	scene.Each(s.Members, (*sim.Machine).HangDisk)
	s.Run(sim.RecoveryLimit)
	s.Get(s.Clients[0], 2)
	for _, m := range s.Members {
		m.RepairDisk()
		m.SlowDisk(sim.TolerableSync)
	}
	s.Run(sim.TolerableSync)
	for range 200 {
		lag := s.Now() - s.Get(s.Clients[0], 2).Time().Sub(sim.Origin)
		s.Expect(lag < time.Second, "a timestamp is %v behind real time", lag)
		s.Run(10 * sim.Milli)
	}
}

// Real time has passed each ceiling by the time that it is saved.
func TestTimestampsStayNearRealTimeThoughSyncsTakeSeconds(t *testing.T) {
	if knownbug.Expect(t, `behind real time`) {
		return
	}
	s := scene.NewStory(t)
	s.Run(sim.MaxLead)
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(2500 * sim.Milli) })
	for range 30 {
		s.Run(time.Second)
		call := s.Get(s.Clients[0], 2)
		lag := s.Now() - call.Time().Sub(sim.Origin)
		s.Expect(lag < time.Second, "a timestamp is %v behind real time", lag)
	}
}

// The primary cannot tell how long it has been stopped: its clock froze, or it finds old grants in its socket. Members grant
// again before they have heard each other's clocks, so at first they cannot tell it either.
func TestTimestampsAreNearRealTimeWhenAPrimaryResumesWithHalfOfTheStore(t *testing.T) {
	for name, stop := range map[string]func(*sim.Machine){"paused": (*sim.Machine).Pause, "frozen": (*sim.Machine).Freeze} {
		t.Run(name, func(t *testing.T) { resumeWithHalfOfTheStore(t, 0, stop, (*sim.Machine).Pause) })
	}
}

// Here the only members that give a time give the one at which they froze.
func TestTimestampsAreNearRealTimeWhenAPrimaryThawsWithHalfOfTheStore(t *testing.T) {
	for seed := range uint64(16) { // Only about half of all seeds show it.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			resumeWithHalfOfTheStore(t, seed, (*sim.Machine).Freeze, (*sim.Machine).Freeze)
		})
	}
}

func resumeWithHalfOfTheStore(t *testing.T, seed uint64, stopPrimary, stopMember func(*sim.Machine)) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithMembers(4), func(s *sim.Setup) { s.Seed += seed })
	scene.Each(s.Servers, func(m *sim.Machine) { m.BiasTime(0) })
	zone := []*sim.Machine{s.Primary(2), s.Members[0], s.Members[1]}
	s.Run(sim.MaxLead)
	deliver := s.Disturb(s.Members, zone[:1], sim.Noise{Stall: true})
	s.Run(100 * sim.Milli)
	stopPrimary(zone[0])
	scene.Each(zone[1:], stopMember)
	deliver()
	s.Run(13 * time.Second)

	s.After(200*sim.Milli, s.Cut(s.Members, s.Members))
	before := len(s.Judge.Calls)
	s.Clients[0].Call(2, 1, sim.RecoveryLimit)
	s.Run(10 * sim.Milli)
	scene.Each(zone, (*sim.Machine).Resume)
	s.Served()
	for _, call := range s.Judge.Calls[before:] {
		lag := call.Sent - stamp.Timestamp(call.First).Time().Sub(sim.Origin)
		s.Expect(call.Outcome != history.Issued || lag < time.Second, "a timestamp is %v behind real time: %v", lag, call)
	}
}

// Half of the members' wall clocks are then slow, and only the servers can tell which half.
func TestTimestampsAreNearRealTimeThoughThawedClocksStayBehind(t *testing.T) {
	freeze := func(m *sim.Machine) {
		m.Freeze()
		m.SetWall(-13 * time.Second)
	}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { resumeWithHalfOfTheStore(t, seed, freeze, freeze) })
	}
}
