package members

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestTwoAdditionsAtOnceBothFinish(t *testing.T) {
	s := scene.NewScenario(t)
	newcomers := []*sim.Machine{s.NewMember(), s.NewMember()}
	for end := s.Now() + sim.RecoveryLimit; s.Now() < end && len(s.Members) < 6; {
		for _, newcomer := range newcomers {
			s.Begin(scene.AddMember(newcomer))
			s.Run(sim.RepeatInterval / 2)
		}
	}
	s.Expect(len(s.Members) == 6, "the store has %v", s.Members)
}

func TestNewcomerThatHasStoppedBlocksNoOtherAddition(t *testing.T) {
	s := scene.NewScenario(t)
	s.HalfAdd().Retire()
	s.Perform(scene.AddMember(s.NewMember()))
}

// In the other order the store would have five members, of which two are gone, and would stop.
func TestStoreSurvivesLosingTheSuccessorOfADeadMemberThatWasRemovedFirst(t *testing.T) {
	s := scene.NewScenario(t)
	dead := s.Follower()
	dead.Retire()
	s.Perform(scene.RemoveDead(dead))
	successor := s.NewMember()
	s.Perform(scene.AddMember(successor))
	successor.SwapDisk(nil)
	s.Run(time.Second)
	s.Served()
}

func TestMemberStartsThoughAnotherClusterHasTakenTheAddressesOnItsCommandLine(t *testing.T) {
	s := scene.NewScenario(t)
	kept, replaced := s.Members[0], s.Members[1:]
	scene.Each(replaced, s.Replace)
	kept.Kill()
	kept.Start()
	for _, old := range replaced {
		answer := &msg.Message{Cluster: s.Catalog().Cluster + 2, Membership: &s.Catalog().Membership}
		kept.Perform(func(now clock.Instant) { kept.Member().Step(now, old.Address, answer) })
	}
	s.Until("the member has joined", func() bool { return kept.Running() && kept.Member().Ready() == nil })
}
