package members

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Seed 9408013365. The store forgot a server that was still in groups, and so stopped telling it where the members are.
func TestStandbyThatWasDownForADayFindsAStoreWhoseMembersHaveAllChanged(t *testing.T) {
	s := scene.NewScenario(t)
	standby, primary := s.Standby(1), s.Primary(1)
	standby.PowerOff()
	for _, old := range slices.Clone(s.Members) {
		s.Replace(old)
	}
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(sim.Day) })
	s.Run(time.Second)
	primary.PowerOff()
	s.FailOver(1, primary)
	standby.Start()
	s.Until("the standby has registered", func() bool {
		record := s.Catalog().Servers[standby.Address]
		return record != nil && record.State == view.Live
	})
}

// Seed 63170003028149 at 32babac. The members had heard of a removal, but their Raft still counted the removed one.
// The removed member had the latest log, so it voted for none, and it could not be elected itself.
func TestMembersThatHearOfARemovalElectWithoutTheRemovedMember(t *testing.T) {
	s := scene.NewScenario(t)
	s.Perform(scene.AddMember(s.NewMember()))
	s.Run(2 * time.Second)
	leader, removed, others := s.Leader(), s.Followers()[0], s.Followers()[1:]
	scene.Each(others, func(m *sim.Machine) { m.SlowDisk(40 * sim.Milli) })
	s.Begin(scene.RemoveMember(removed))
	s.Until("the removal is on its way", func() bool { return removed.Drive.Membership().Leaving == removed.Address })
	s.Run(2 * sim.Milli)
	onlyRaft := func(m *msg.Message) bool { return m != nil && m.Raft != nil }
	s.Disturb([]*sim.Machine{leader}, others, sim.Noise{Loss: 1, Only: onlyRaft})
	removal := removed.Drive.Membership().Since
	s.Until("it has a later entry", func() bool { return removal.Before(removed.Drive.Membership().Updated) })
	leader.PowerOff()
	s.Until("there is a leader", func() bool { return s.Leader() != nil })
}
