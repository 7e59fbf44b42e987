package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Each scenario here is the cause of a seed that missed the 10 s, at 490ba75 unless it says otherwise. See journal/decisions/last-misses.md.

// If the members went by the lost era's four, and Raft by the log's five, the fifth would never come to vote.
func TestRestartThatCommitsAnAdditionOutranksAnEarlierOneThatLostIt(t *testing.T) {
	s := newScenario(t)
	newcomer := s.halfAdd()
	leader, forgetful, other := s.Leader(), together{s.followers()[0], s.followers()[2]}, s.followers()[1]
	backup, era := forgetful.Backup(), s.Catalog().Era
	heal := s.Disturb([]*Machine{leader}, s.Others(leader), Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Raft != nil }})
	s.begin(addMember(newcomer))
	s.Run(20 * ms) // Only the leader's disk holds the addition.
	each(s.Others(s.Clients...), (*Machine).PowerOff)
	heal()

	each(forgetful.and(other), (*Machine).Start)
	s.until("a restart has lost the addition", func() bool { return s.Catalog().Era != era })
	s.do(catalog.Operation{Kind: catalog.Pause}) // So that the disks know the restart to be committed.
	s.Run(100 * ms)
	each(forgetful.and(other), (*Machine).PowerOff)
	forgetful.SwapDisk(backup)

	each(forgetful.and(leader), (*Machine).Start)
	s.until("a second restart has committed it", func() bool { return slices.Contains(leader.member().Members(), newcomer.Address) })
	forgetful[0].PowerOff()
	each(append([]*Machine{other, newcomer}, s.Servers...), (*Machine).Start)
	s.served()
}

// The members must not go by the lost era's five, once the restart has committed an entry with four.
func TestRestartThatHasLostAnAdditionOutranksAMemberThatRemembersIt(t *testing.T) {
	s := newScenario(t)
	s.loseAnAddition()
	each(s.Clients, (*Machine).PowerOff) // They have heard of the addition: see the next test.
	each(s.Clients, (*Machine).Start)
	s.served()
}

// To such a client, the store looks just like a second one that old disks have started.
func TestClientThatHeardOfAnAdditionIsServedThoughTwoOldDisksLoseIt(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := newScenario(t)
	s.loseAnAddition()
	s.served()
}

// loseAnAddition commits an addition, and restarts the store from two disks that lack it.
func (s scenario) loseAnAddition() {
	newcomer := s.halfAdd()
	leader, forgetful, absent := s.Leader(), together{s.followers()[0], s.followers()[2]}, s.followers()[1]
	backup, era := forgetful.Backup(), s.Catalog().Era
	absent.PowerOff() // So the addition never settles.
	s.begin(addMember(newcomer))
	s.until("the addition is committed", func() bool { return s.Catalog().Membership.Has(newcomer.Address) })
	s.Run(time.Second)
	each(s.Others(s.Clients...), (*Machine).PowerOff)
	forgetful.SwapDisk(backup)
	s.Run(100 * ms) // No heartbeat is still on its way to tell of the addition.

	each(forgetful.and(absent), (*Machine).Start)
	s.until("a restart has lost the addition", func() bool { return s.Catalog().Era > era })
	each(forgetful.and(absent), (*Machine).PowerOff) // No disk knows yet that the era has opened.
	each(append(forgetful.and(leader), s.Servers...), (*Machine).Start)
}

// Seed 9417008512. Whenever the good server lost two renewals in a row, the deaf one became the best, and its 2 s began again.
func TestDeafPrimaryIsReplacedThoughTheOnlyOtherServerLosesRenewals(t *testing.T) {
	s := newScenario(t, withLease(lease.Min), func(s *Setup) { s.Servers = 2 })
	deaf, good := s.Primary(1), s.standby(1)
	heal := s.Disturb(s.Members, s.Servers, Noise{Loss: 1})
	s.Run(200 * ms) // After trouble that all have shared, none is replaced quickly.
	s.Disturb(s.Members, []*Machine{deaf}, Noise{Loss: 1})
	heal()
	for range 20 {
		s.After(18*ms, s.Disturb([]*Machine{good}, s.Members, Noise{Loss: 1}))
		s.Run(400 * ms)
	}
	s.expect(s.Primary(1) == good, "the group is still on the server that has no lease")
}

// Seed 9414014973. The store drew among all the incarnations that it remembered, and named no server if it drew a dead one.
func TestStoreNamesALiveServerThoughManyHaveJustDied(t *testing.T) {
	s := newScenario(t)
	asker := s.NewClient()
	route := where(s.Servers, func(m *Machine) bool { return slices.Contains(s.group(2).Members, m.Address) })
	for range 60 {
		m := s.addMachine(string(rune('A'+len(s.machines))), startServer)
		m.Start()
		s.Run(ms / 2)
		m.Kill()
	}
	s.Run(time.Second)
	s.Cut([]*Machine{asker}, route)
	call := asker.Call(2, 1, 4*time.Second)
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}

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

// Seeds 9407027968 and 9407012461. A standby that had just answered again was spared the calls that had waited for it.
func TestStandbyThatReturnsIsSoonAskedForAHiddenPrimary(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.StreamsOnly = true })
	asker, standby := s.NewClient(), s.standby(1)
	s.do(handover(s.group(2).ID, standby))
	s.get(asker, 1)
	s.get(asker, 2)
	s.Cut([]*Machine{asker}, where(s.Servers, func(m *Machine) bool { return m != standby }))
	heal := s.Disturb([]*Machine{standby}, []*Machine{asker}, Noise{Stall: true})
	asker.Call(2, 1, recoveryLimit)
	s.Run(1200 * ms)
	call := asker.Call(1, 1, recoveryLimit)
	heal()
	for ; !call.Ended; s.Run(50 * ms) {
		s.expect(s.now-call.Due < 1800*ms, "the standby serves another tenant, and has not been asked for this one")
		asker.Call(2, 1, recoveryLimit)
	}
}

// Seed 9412009246. Each redirect made a server without a lease seem sound, so the client waited 5 s before it dialled another.
func TestClientDialsThePrimaryThoughAStandbyWithoutALeaseRedirectsOtherCalls(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 2 })
	asker, primary, standby := s.NewClient(), s.Primary(1), s.standby(1)
	s.do(handover(s.group(2).ID, standby))
	s.get(asker, 1)
	s.get(asker, 2) // So the client takes tenants that it does not know to the standby.
	s.disturbBoth([]*Machine{asker}, []*Machine{primary}, Noise{Loss: 1, Only: clientDatagrams})
	s.Cut([]*Machine{standby}, s.Others(s.Clients...))
	s.Run(time.Second)
	call := asker.Call(1, 1, recoveryLimit)
	for began := s.now; !call.Ended; s.Run(20 * ms) {
		s.expect(s.now-began < 3*time.Second, "the client has not dialled the primary")
		asker.Call(ids.TenantID(100+s.rand.IntN(100)), 1, recoveryLimit)
	}
}

// Seed 9510000333 at 2f40ccb. The survivor still knew the time, by clocks that had fallen silent, and so went on granting.
// Once it had forgotten them, the restart waited out its doubt from the last of those grants.
func TestSurvivorThatStillKnowsTheTimeDoesNotDelayARestartThatDoubtsIt(t *testing.T) {
	s := newScenario(t)
	survivor, hidden, restarted, standby := s.Leader(), s.followers()[0], s.followers()[1], s.standby(2)
	survivor.SetWall(12 * time.Second)
	s.Run(2 * time.Second)
	s.Cut([]*Machine{hidden}, s.Members)
	each(append(where(s.Servers, func(m *Machine) bool { return m != standby }), restarted), (*Machine).PowerOff)
	restarted.Start()
	s.get(s.Clients[0], 2)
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

// Seed 63170005018397 at 32babac. A member left Raft while it saved its first entry. It then took its disk for an empty
// one, and so would not help to restart the store.
func TestMemberThatLeavesRaftWhileItSavesItsFirstEntryHelpsToRestart(t *testing.T) {
	s := scenario{NewWorld(newScenario(t).setup), t} // The same world again, before it has formed.
	s.until("there is a first leader", func() bool { return s.Leader() != nil })
	first := s.Leader()
	first.HangDisk()
	first.Pause()
	s.until("the others have formed the cluster", func() bool { return s.Catalog().Cluster != 0 })
	s.Run(time.Second)
	s.Leader().PowerOff()
	first.Resume()
	s.Run(100 * ms)
	first.RepairDisk()
	s.until("the store has restarted", func() bool { return first.member().Serving() })
}

// Seed 63170004002924 at 32babac. The primary's first reply was late, so its timeout was a second, and the standby
// was asked only that often. Each time the route had changed, so the standby redirected the client to the same primary.
func TestStandbyIsAskedAgainWhenItRedirectsToTheSameHiddenPrimary(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 2 })
	asker, primary, standby := s.NewClient(), s.Primary(2), s.standby(2)
	s.After(1700*ms, s.Disturb([]*Machine{primary}, []*Machine{asker}, Noise{Stall: true}))
	s.get(asker, 2)
	s.Run(1800 * ms)
	s.Cut([]*Machine{asker}, []*Machine{primary})
	call := asker.Call(2, 1, recoveryLimit)
	for !call.Ended {
		s.do(handover(s.group(2).ID, standby)) // There and back, so the route is new and the primary is not.
		s.do(handover(s.group(2).ID, primary))
		s.Run(400 * ms)
	}
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}
