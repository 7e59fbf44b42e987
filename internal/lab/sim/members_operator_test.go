package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
)

func TestTwoAdditionsAtOnceBothFinish(t *testing.T) {
	s := newScenario(t)
	newcomers := []*Machine{s.NewMember(), s.NewMember()}
	for end := s.now + recoveryLimit; s.now < end && len(s.Members) < 6; {
		for _, newcomer := range newcomers {
			s.begin(addMember(newcomer))
			s.Run(repeatInterval / 2)
		}
	}
	s.expect(len(s.Members) == 6, "the store has %v", s.Members)
}

func TestNewcomerThatHasStoppedBlocksNoOtherAddition(t *testing.T) {
	s := newScenario(t)
	s.halfAdd().Retire()
	s.do(addMember(s.NewMember()))
}

// In the other order the store would have five members, of which two are gone, and would stop.
func TestStoreSurvivesLosingTheSuccessorOfADeadMemberThatWasRemovedFirst(t *testing.T) {
	s := newScenario(t)
	dead := s.follower()
	dead.Retire()
	s.do(removeDead(dead))
	successor := s.NewMember()
	s.do(addMember(successor))
	successor.SwapDisk(nil)
	s.Run(time.Second)
	s.served()
}

func TestMemberStartsThoughAnotherClusterHasTakenTheAddressesOnItsCommandLine(t *testing.T) {
	s := newScenario(t)
	kept, replaced := s.Members[0], s.Members[1:]
	each(replaced, s.replace)
	kept.Kill()
	kept.Start()
	for _, old := range replaced {
		answer := &msg.Message{Cluster: s.Catalog().Cluster + 2, Membership: &s.Catalog().Membership}
		kept.do(func(now clock.Instant) { kept.member().Step(now, old.Address, answer) })
	}
	s.until("the member has joined", func() bool { return kept.running() && kept.member().Ready() == nil })
}
