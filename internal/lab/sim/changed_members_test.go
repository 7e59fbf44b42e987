package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Seed 9408013365. The store forgot a server that was still in groups, and so stopped telling it where the members are.
func TestStandbyThatWasDownForADayFindsAStoreWhoseMembersHaveAllChanged(t *testing.T) {
	s := newScenario(t)
	standby, primary := s.standby(1), s.Primary(1)
	standby.PowerOff()
	for _, old := range slices.Clone(s.Members) {
		s.replace(old)
	}
	each(s.machines, func(m *Machine) { m.SetWall(day) })
	s.Run(time.Second)
	primary.PowerOff()
	s.failOver(1, primary)
	standby.Start()
	s.until("the standby has registered", func() bool {
		record := s.Catalog().Servers[standby.Address]
		return record != nil && record.State == catalog.Live
	})
}

// Seed 63170003028149 at 32babac. The members had heard of a removal, but their Raft still counted the removed one.
// The removed member had the latest log, so it voted for none, and it could not be elected itself.
func TestMembersThatHearOfARemovalElectWithoutTheRemovedMember(t *testing.T) {
	s := newScenario(t)
	s.do(addMember(s.NewMember()))
	s.Run(2 * time.Second)
	leader, removed, others := s.Leader(), s.followers()[0], s.followers()[1:]
	each(others, func(m *Machine) { m.SlowDisk(40 * ms) })
	s.begin(removeMember(removed))
	s.until("the removal is on its way", func() bool { return removed.drive.membership().Leaving == removed.Address })
	s.Run(2 * ms)
	onlyRaft := func(m *msg.Message) bool { return m != nil && m.Raft != nil }
	s.Disturb([]*Machine{leader}, others, Noise{Loss: 1, Only: onlyRaft})
	removal := removed.drive.membership().Since
	s.until("it has a later entry", func() bool { return removal.Before(removed.drive.membership().Updated) })
	leader.PowerOff()
	s.until("there is a leader", func() bool { return s.Leader() != nil })
}
