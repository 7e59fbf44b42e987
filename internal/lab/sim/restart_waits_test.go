package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestLateGrantsOfADeadMemberDoNotPutOffARestart(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	dead, restarted := s.Members[0], s.Members[1]
	era := s.Catalog().Era
	s.replayLate(dead)
	dead.PowerOff()
	restarted.Kill()
	restarted.Start()
	s.Run(4500 * ms) // Servers that hear no majority ask for no grants, so the last ones run out meanwhile.
	s.expect(s.Catalog().Era != era, "the store is still waiting")
	s.served()
}

func TestFollowerThatKeepsFindingAStalledLeaderDoesNotPutOffARestart(t *testing.T) {
	s := newScenario(t)
	followers := s.followers()
	followers[0].HangDisk()
	for i := range 50 {
		s.After(time.Duration(i)*700*ms, followers[0].Pause)
		s.After(time.Duration(i)*700*ms+350*ms, followers[0].Resume)
	}
	followers[1].Kill()
	s.Run(time.Second)
	followers[1].Start()
	s.until("it has rejoined", func() bool { return followers[1].member().Ready() == nil })
	s.served()
}

func TestRestartCountsItsWaitFromTheLastGrant(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	era := s.Catalog().Era
	each(s.Members, (*Machine).PowerOff)
	each(s.Members[:s.majority()], (*Machine).Start)
	s.Run(4 * time.Second) // The lease runs out during the wait for the third member, not after it.
	s.expect(s.Catalog().Era != era, "the store is still waiting")
	s.served()
}

func TestRestartUnderFastClocksBeforeInitLeavesRoomToCount(t *testing.T) {
	w := NewWorld(Setup{Size: Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}, Members: 4, Lease: 250 * ms, Latency: ms, Sync: ms})
	w.Run(2 * time.Second)
	for _, ahead := range []time.Duration{time.Hour, 0} {
		each(w.Members, (*Machine).Kill)
		each(w.Members, func(m *Machine) { m.SetWall(ahead) })
		each(w.Members, (*Machine).Start)
		w.Run(4 * time.Second)
	}
	w.Form()
	call := w.Clients[0].Call(1, stamp.MaxCount, recoveryLimit)
	w.Run(recoveryLimit + ms)
	if err := w.Verdict(); err != nil || call.First == 0 {
		t.Fatalf("not served: %v, %v", call.Call, err)
	}
}

func TestUnprovenMemberWithTheBestLogStandsInAStrictRestart(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Strict = true })
	best, era := s.Leader(), s.Catalog().Era
	s.cutOffButForReservations(best)
	s.begin(move(2, 1))
	s.Run(10 * ms)
	s.expectMoveOnlyOn(best)
	best.Kill()
	s.HealNetwork()
	heal := s.Disturb(s.Members, s.Members, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Raft != nil }})
	best.Start()
	s.Run(3 * time.Second) // The other two stay proven, but can elect nobody, so it restarts the store.
	heal()
	s.until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.served()
}

func TestLeaderWhoseDiskHangsDuringARestartGivesWayToAnUnprovenMember(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.until("one is elected", func() bool { return s.Leader() != nil })
	first := s.Leader()
	heal := s.disturb(s.follower(), Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.JoinReply != nil }})
	s.until("one follower has the new era's log", func() bool { return s.Catalog().Restarting() })
	s.Run(100 * ms)
	first.Pause()
	s.until("another is elected", func() bool { return s.Leader() != nil })
	s.Leader().HangDisk()
	first.Resume()
	heal()
	s.until("the store has restarted", func() bool { return !s.Catalog().Restarting() })
	s.served()
}

// Two whole leases and a stall must fit in the 10 s.
func TestStallAndRestartUnderALongLeaseLeaveTimeForAFailover(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	followers := s.followers()
	primary, began, era := s.Primary(1), s.now, s.Catalog().Era
	followers[0].HangDisk()
	followers[1].Kill()
	followers[1].Start()
	s.until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.until("the primary has its group back", func() bool { return s.Primary(1) == primary })
	s.Run(time.Second)
	primary.PowerOff()
	s.get(s.Clients[0], 1)
	s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
}

func TestMemberWithASlowDiskDoesNotRestartTheStoreASecondTime(t *testing.T) {
	s := newScenario(t)
	slow, era := s.Members[0], s.Catalog().Era
	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	slow.HangDisk()
	s.Run(450 * ms)
	slow.Pause() // So it goes in last, with the latest era.
	s.After(200*ms, slow.Resume)
	heal := s.Disturb([]*Machine{slow}, s.Members, Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Heartbeat != nil {
			m.Heartbeat.Term = era.FirstTerm() // Or the others would follow it. Losing these would make them wait until it knows better.
		}
		return false
	}})
	s.until("the others have restarted", func() bool { return s.Catalog().Era != era })
	heal()
	era, restarted := s.Catalog().Era, s.Catalog().Applied.Revision
	s.served()
	slow.RepairDisk()
	s.allRegister(restarted)
	s.undisturbed(3*time.Second, 100*ms)
	s.expect(s.Catalog().Era == era, "the store has restarted a second time")
	s.expect(slow.member().Ready() == nil, "it has not rejoined")
}

// This is TestTwoRestartsInOneEraLeaveNoMemberWithACatalogOfItsOwn with a lead of minutes, after which an era's random step is small.
// Only one disk is old, so no luck may be needed.
func TestTwoRestartsAfterAShortLeadLeaveNoMemberWithACatalogOfItsOwn(t *testing.T) {
	if testing.Short() {
		t.Skip("few seeds would show the bug, so this runs many")
	}
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStory(t, func(s *Setup) { s.Seed += seed })
			each(s.machines, func(m *Machine) { m.SetWall(2 * time.Minute) })
			s.restartStore()
			each(s.machines, func(m *Machine) { m.SetWall(0) })
			s.Run(5 * time.Second)
			s.blackout()
			disk := s.b.Backup()
			s.powerOn(s.pair.and(s.a)...)
			s.Run(5 * time.Second)

			heal := s.cutOff(s.a)
			each(s.Servers, (*Machine).Kill)
			s.pair.PowerOff()
			s.b.SwapDisk(disk)
			s.Run(time.Second)
			s.powerOn(s.pair.and(s.c)...)
			s.unjudged(recoveryLimit, s.c.member().Serving)
			s.expect(s.c.member().Serving(), "the store has not restarted, so this test proves nothing")
			s.begin(create(99))
			s.unjudged(5*time.Second, nil)
			if s.a.member().Catalog().Era != s.c.member().Catalog().Era {
				return
			}
			t.Errorf("both restarts took era %d", s.c.member().Catalog().Era)
			heal()
			s.unjudged(5*time.Minute, nil)

			outcomes := map[history.Outcome]int{}
			for _, m := range s.Members {
				client := s.addMachine(fmt.Sprint("client of ", m), startClient)
				client.storeFlag = []ids.Address{m.Address}
				client.Start()
				call := client.Call(99, 1, recoveryLimit)
				s.unjudged(2*recoveryLimit, func() bool { return call.Ended })
				outcomes[call.Outcome]++
			}
			if outcomes[history.Issued] > 0 && outcomes[history.Unknown] > 0 {
				t.Errorf("four clients, which each ask another member first, get %v for tenant 99", outcomes)
			}
		})
	}
}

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
