package recovery

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func expectBounds(s scene.Story) {
	s.T.Helper()
	call := s.NewClient().CallForBounds(sim.RecoveryLimit)
	s.Until("a client has the bounds", func() bool { return call.Ended && call.Outcome == history.Issued })
}

// Clients ask the members directly. No server shows its mark of its own accord, so the moment before the halt lasts.
func TestRestoredStoreGivesNoFalseMaximum(t *testing.T) {
	for name, meanwhile := range map[string]func(s scene.Story){
		"servers in reach": func(scene.Story) {},
		"one server in reach": func(s scene.Story) {
			scene.Each(s.Servers[1:], (*sim.Machine).PowerOff)
		},
		"answers to an earlier query come first": func(s scene.Story) {
			earlier := &msg.Message{Cluster: s.Catalog().Cluster, MarkAnswer: &msg.MarkAnswer{Query: 1, Mark: s.A.Member().Catalog().Mark()}}
			s.Disturb(s.Servers, s.Members, sim.Noise{Lag: 50 * sim.Milli, Only: func(m *msg.Message) bool {
				return m != nil && m.MarkAnswer != nil && m.MarkAnswer.Query != 1
			}})
			for i := range 50 {
				s.After(time.Duration(i)*20*sim.Milli, func() {
					scene.Each(s.Members, func(m *sim.Machine) { scene.Say(s.World, s.Servers[0], m, earlier) })
				})
			}
		},
		"servers restart": func(s scene.Story) {
			scene.Each(s.Servers, (*sim.Machine).PowerOff)
			scene.Each(s.Servers, (*sim.Machine).Start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s scene.Story) {
				restore := snapshotAll(s, s.Members)
				s.Run(time.Minute)
				s.Get(s.Clients[0], 2)
				heal := s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Mark != nil }})
				restore()
				setWalls(s.Members, -time.Minute)
				meanwhile(s)
				for range 50 {
					s.Clients[0].CallForBounds(time.Second)
					s.Run(20 * sim.Milli)
				}
				heal()
				expectBounds(s)
				s.Expect(s.Verdict() == nil, "%v", s.Verdict())
			})
		})
	}
}

func TestRestoredStoreGuessesNoMaximumWhileEveryServerIsDown(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	restore := snapshotAll(s, s.Members)
	s.Run(time.Minute)
	before := s.Get(s.Clients[0], 2)
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	s.Run(time.Second) // No mark is still on its way.
	restore()
	setWalls(s.Members, -time.Minute)
	call := s.NewClient().CallForBounds(sim.RecoveryLimit)
	s.Run(sim.RecoveryLimit + time.Second)
	s.Expect(call.Outcome == history.GaveUp, "the store has guessed a maximum of %v, though a tenant had %v", call.Core.Max, before)
	scene.Each(s.Servers, (*sim.Machine).Start)
	expectBounds(s)
	s.Expect(s.Verdict() == nil, "%v", s.Verdict())
}

func TestStoreGivesTheBoundsOnceOneServerIsBack(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	s.After(4*time.Second, s.Servers[0].Start)
	expectBounds(s)
}
