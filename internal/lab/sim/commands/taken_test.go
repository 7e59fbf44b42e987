package commands

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func restartMember(s scene.Scenario, m *sim.Machine) {
	m.Kill()
	m.Start()
	s.Until("it has joined", func() bool { return m.Member().Ready() == nil })
	s.Run(time.Second)
}

// losePrimary does some harm to tenant 1's primary, and waits for its successor.
func losePrimary(s scene.Scenario, harm func(*sim.Machine)) {
	old := s.Primary(1)
	harm(old)
	s.FailOver(1, old)
}

func killPrimary(s scene.Scenario) { losePrimary(s, (*sim.Machine).Kill) }

// failovers each end tenant 1's primary, while a majority of the members knows what it has taken.
var failovers = map[string]func(s scene.Scenario){
	"killed":  killPrimary,
	"paused":  func(s scene.Scenario) { losePrimary(s, (*sim.Machine).Pause) },
	"cut off": func(s scene.Scenario) { losePrimary(s, func(m *sim.Machine) { s.Cut([]*sim.Machine{m}, s.Members) }) },
	"twice": func(s scene.Scenario) {
		killPrimary(s)
		killPrimary(s)
	},
	"with the store's leader": func(s scene.Scenario) {
		s.Leader().PowerOff()
		killPrimary(s)
	},
	"with two members of six": func(s scene.Scenario) {
		s.Perform(scene.AddMember(s.NewMember()))
		s.Perform(scene.AddMember(s.NewMember()))
		s.Run(time.Second)
		scene.Each(s.Members[:2], (*sim.Machine).PowerOff)
		killPrimary(s)
	},
	"during a move": func(s scene.Scenario) {
		s.Primary(1).Kill()
		s.Perform(scene.Move(2, 1))
	},
	"after every member has restarted": func(s scene.Scenario) {
		scene.Each(s.Members, func(m *sim.Machine) { restartMember(s, m) })
		killPrimary(s)
	},
	"after a member was replaced": func(s scene.Scenario) {
		s.Replace(s.Follower())
		s.Run(time.Second)
		killPrimary(s)
	},
	"one member does not know, and another is late": func(s scene.Scenario) {
		ignorant, late := s.Followers()[0], s.Followers()[1]
		s.Cut([]*sim.Machine{ignorant}, []*sim.Machine{s.Primary(1)})
		restartMember(s, ignorant)
		s.Disturb([]*sim.Machine{late}, s.Members, sim.Noise{Lag: 4 * sim.Milli})
		killPrimary(s)
	},
}

func TestFailoverShiftsNoTenantsTime(t *testing.T) {
	for setting, prepare := range map[string]func(*shiftWatch){
		"idle": func(*shiftWatch) {},
		"beside a busy group that is ahead": func(w *shiftWatch) {
			w.load()
			w.Perform(scene.Handover(3, w.Primary(1)))
			w.Perform(w.Advance(3, 2500*sim.Milli))
			for range 3 {
				w.Clients[0].Call(3, stamp.MaxCount, sim.RecoveryLimit)
			}
		},
	} {
		for name, fail := range failovers {
			t.Run(setting+"/"+name, func(t *testing.T) {
				w := &shiftWatch{Scenario: newPunctualScenario(t), tenants: []ids.TenantID{1, 2, 4}}
				prepare(w)
				w.Run(100 * sim.Milli)
				fail(w.Scenario)
				w.expectNoShift()
			})
		}
	}
}

// The first primary issues just below its ceilings, and all others just above their floors.
func TestFailoverCarriesAllThatWasTaken(t *testing.T) {
	for name, fail := range failovers {
		t.Run(name, func(t *testing.T) {
			s := newPunctualScenario(t)
			before := runAheadAlone(s, 1)
			fail(s)
			s.Expect(s.Get(s.Clients[0], 1) > before, "the tenant went back")
		})
	}
}

// failAfterSilence pauses every server, so that none is dismissed while something befalls the store. Then all but tenant 1's
// primary start afresh, and the tenant must go on above a value.
func failAfterSilence(s scene.Scenario, before stamp.Timestamp, meanwhile func()) {
	old := s.Primary(1)
	scene.Each(s.Servers, (*sim.Machine).Pause)
	meanwhile()
	scene.Each(slices.Concat(s.Members, s.Servers), func(m *sim.Machine) { m.SetWall(-time.Hour) }) // Or the clock would hide a low ceiling.
	s.Run(2 * time.Second)
	s.Expect(s.Primary(1) == old, "the server was dismissed too soon, so this test proves nothing")
	for _, m := range sim.Where(s.Servers, func(m *sim.Machine) bool { return m != old }) {
		m.Kill()
		m.StoreFlag = s.Catalog().Membership.Members
		m.Start()
	}
	s.FailOver(1, old)
	s.Expect(s.Get(s.NewClient(), 1) > before, "the tenant went back")
}

// The member that had missed the last values stays, and those that granted them are replaced or restarted.
func TestMembersThatCameAfterAServersLastRenewalLowerNoCeiling(t *testing.T) {
	for name, forget := range map[string]func(scene.Scenario, *sim.Machine){"replaced": scene.Scenario.Replace, "restarted": restartMember} {
		t.Run(name, func(t *testing.T) {
			s := newPunctualScenario(t)
			forgetful := s.Followers()
			s.Cut([]*sim.Machine{s.Leader()}, []*sim.Machine{s.Primary(1)})
			failAfterSilence(s, runAheadAlone(s, 1), func() { scene.Each(forgetful, func(m *sim.Machine) { forget(s, m) }) })
		})
	}
}

// Two members are sure of what the server took, and both are wrong: one was cut off from it, and the other has been restored.
func TestHalfOfTheMembersLowerNoCeiling(t *testing.T) {
	s := newPunctualScenario(t)
	granters := s.Followers()
	s.Cut([]*sim.Machine{s.Leader()}, []*sim.Machine{s.Primary(1)})
	snapshot := granters[0].Snapshot()
	failAfterSilence(s, runAheadAlone(s, 1), func() {
		restartMember(s, granters[1])
		restartMember(s, granters[2])
		snapshot.Restore(false)
		s.Run(3 * time.Second)
	})
}
