package sim

import (
	"testing"
	"time"
)

// C is cut off while a fifth member is added, and its disk is declared destroyed. When the cut heals, two others have
// died. C's log must be replaced, so it leaves Raft. But a majority has never stopped, so none of its disks is old.
func TestOddStoreDoesNotWaitThoughOneOfAMajorityThatNeverStoppedHasLeftRaft(t *testing.T) {
	s := newStory(t)
	fifth, sixth := s.NewMember(), s.NewMember()
	heal := s.cutOff(s.c)
	s.Run(time.Second)
	s.do(addMember(fifth))
	s.Run(time.Second)
	op := addMember(sixth) // Its first step takes the declaration, and its operator then gives up.
	op.Members = addressesOf([]*Machine{s.c})
	sixth.Retire() // The leader has just heard it.
	s.begin(op)
	s.Run(100 * ms)
	s.expect(s.confirmed(create(99)) && len(s.Members) == 5 && len(s.judge.membership.Unsaved) == 0, "the scenario has missed its point")

	each([]*Machine{s.a, fifth}, (*Machine).PowerOff)
	s.Run(time.Second)
	heal()
	s.expectServed(s.Clients[0], 99)
	s.until("C is ready", func() bool { return s.c.member().Ready() == nil })
}
