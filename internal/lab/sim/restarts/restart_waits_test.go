package restarts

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
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestLateGrantsOfADeadMemberDoNotPutOffARestart(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	dead, restarted := s.Members[0], s.Members[1]
	era := s.Catalog().Era
	s.ReplayLate(dead)
	dead.PowerOff()
	restarted.Kill()
	restarted.Start()
	s.Run(4500 * sim.Milli) // Servers that hear no majority ask for no grants, so the last ones run out meanwhile.
	s.Expect(s.Catalog().Era != era, "the store is still waiting")
	s.Served()
}

func TestFollowerThatKeepsFindingAStalledLeaderDoesNotPutOffARestart(t *testing.T) {
	s := scene.NewScenario(t)
	followers := s.Followers()
	followers[0].HangDisk()
	for i := range 50 {
		s.After(time.Duration(i)*700*sim.Milli, followers[0].Pause)
		s.After(time.Duration(i)*700*sim.Milli+350*sim.Milli, followers[0].Resume)
	}
	followers[1].Kill()
	s.Run(time.Second)
	followers[1].Start()
	s.Until("it has rejoined", func() bool { return followers[1].Member().Ready() == nil })
	s.Served()
}

func TestRestartCountsItsWaitFromTheLastGrant(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	era := s.Catalog().Era
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members[:s.Majority()], (*sim.Machine).Start)
	s.Run(4 * time.Second) // The lease runs out during the wait for the third member, not after it.
	s.Expect(s.Catalog().Era != era, "the store is still waiting")
	s.Served()
}

func TestRestartUnderFastClocksBeforeInitLeavesRoomToCount(t *testing.T) {
	w := sim.NewWorld(sim.Setup{Size: sim.Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}, Members: 4, Lease: 250 * sim.Milli, Latency: sim.Milli, Sync: sim.Milli})
	w.Run(2 * time.Second)
	for _, ahead := range []time.Duration{time.Hour, 0} {
		scene.Each(w.Members, (*sim.Machine).Kill)
		scene.Each(w.Members, func(m *sim.Machine) { m.SetWall(ahead) })
		scene.Each(w.Members, (*sim.Machine).Start)
		w.Run(4 * time.Second)
	}
	w.Form()
	call := w.Clients[0].Call(1, stamp.MaxCount, sim.RecoveryLimit)
	w.Run(sim.RecoveryLimit + sim.Milli)
	if err := w.Verdict(); err != nil || call.First == 0 {
		t.Fatalf("not served: %v, %v", call.Call, err)
	}
}

func TestUnprovenMemberWithTheBestLogStandsInAStrictRestart(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Strict = true })
	best, era := s.Leader(), s.Catalog().Era
	s.CutOffButForReservations(best)
	s.Begin(scene.Move(2, 1))
	s.Run(10 * sim.Milli)
	s.ExpectMoveOnlyOn(best)
	best.Kill()
	s.HealNetwork()
	heal := s.Disturb(s.Members, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Raft != nil }})
	best.Start()
	s.Run(3 * time.Second) // The other two stay proven, but can elect nobody, so it restarts the store.
	heal()
	s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.Served()
}

func TestLeaderWhoseDiskHangsDuringARestartGivesWayToAnUnprovenMember(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Until("one is elected", func() bool { return s.Leader() != nil })
	first := s.Leader()
	heal := s.AddNoise(s.Follower(), sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.JoinReply != nil }})
	s.Until("one follower has the new era's log", func() bool { return s.Catalog().Restarting() })
	s.Run(100 * sim.Milli)
	first.Pause()
	s.Until("another is elected", func() bool { return s.Leader() != nil })
	s.Leader().HangDisk()
	first.Resume()
	heal()
	s.Until("the store has restarted", func() bool { return !s.Catalog().Restarting() })
	s.Served()
}

// Two whole leases and a stall must fit in the 10 s.
func TestStallAndRestartUnderALongLeaseLeaveTimeForAFailover(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	followers := s.Followers()
	primary, began, era := s.Primary(1), s.Now(), s.Catalog().Era
	followers[0].HangDisk()
	followers[1].Kill()
	followers[1].Start()
	s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.Until("the primary has its group back", func() bool { return s.Primary(1) == primary })
	s.Run(time.Second)
	primary.PowerOff()
	s.Get(s.Clients[0], 1)
	s.Expect(s.Now()-began <= sim.RecoveryLimit, "service took %v", s.Now()-began)
}

func TestMemberWithASlowDiskDoesNotRestartTheStoreASecondTime(t *testing.T) {
	s := scene.NewScenario(t)
	slow, era := s.Members[0], s.Catalog().Era
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members, (*sim.Machine).Start)
	slow.HangDisk()
	s.Run(450 * sim.Milli)
	slow.Pause() // So it goes in last, with the latest era.
	s.After(200*sim.Milli, slow.Resume)
	heal := s.Disturb([]*sim.Machine{slow}, s.Members, sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Heartbeat != nil {
			m.Heartbeat.Term = era.FirstTerm() // Or the others would follow it. Losing these would make them wait until it knows better.
		}
		return false
	}})
	s.Until("the others have restarted", func() bool { return s.Catalog().Era != era })
	heal()
	era, restarted := s.Catalog().Era, s.Catalog().Applied.Revision
	s.Served()
	slow.RepairDisk()
	s.AllRegister(restarted)
	s.Undisturbed(3*time.Second, 100*sim.Milli)
	s.Expect(s.Catalog().Era == era, "the store has restarted a second time")
	s.Expect(slow.Member().Ready() == nil, "it has not rejoined")
}

// This is TestTwoRestartsInOneEraLeaveNoMemberWithACatalogOfItsOwn with a lead of minutes, after which an era's random step is small.
// Only one disk is old, so no luck may be needed.
func TestTwoRestartsAfterAShortLeadLeaveNoMemberWithACatalogOfItsOwn(t *testing.T) {
	if testing.Short() {
		t.Skip("few seeds would show the bug, so this runs many")
	}
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewStory(t, func(s *sim.Setup) { s.Seed += seed })
			scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(2 * time.Minute) })
			s.RestartStore()
			scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
			s.Run(5 * time.Second)
			s.Blackout()
			disk := s.B.Backup()
			s.PowerOn(s.Pair.And(s.A)...)
			s.Run(5 * time.Second)

			heal := s.CutOff(s.A)
			scene.Each(s.Servers, (*sim.Machine).Kill)
			s.Pair.PowerOff()
			s.B.SwapDisk(disk)
			s.Run(time.Second)
			s.PowerOn(s.Pair.And(s.C)...)
			s.Unjudged(sim.RecoveryLimit, s.C.Member().Serving)
			s.Expect(s.C.Member().Serving(), "the store has not restarted, so this test proves nothing")
			s.Begin(scene.Create(99))
			s.Unjudged(5*time.Second, nil)
			if s.A.Member().Catalog().Era != s.C.Member().Catalog().Era {
				return
			}
			t.Errorf("both restarts took era %d", s.C.Member().Catalog().Era)
			heal()
			s.Unjudged(5*time.Minute, nil)

			outcomes := map[history.Outcome]int{}
			for _, m := range s.Members {
				client := s.AddMachine(fmt.Sprint("client of ", m), sim.StartClient)
				client.StoreFlag = []ids.Address{m.Address}
				client.Start()
				call := client.Call(99, 1, sim.RecoveryLimit)
				s.Unjudged(2*sim.RecoveryLimit, func() bool { return call.Ended })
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
	s := scene.NewScenario(t)
	newcomer := s.HalfAdd()
	leader, forgetful, other := s.Leader(), scene.Together{s.Followers()[0], s.Followers()[2]}, s.Followers()[1]
	backup, era := forgetful.Backup(), s.Catalog().Era
	heal := s.Disturb([]*sim.Machine{leader}, s.Others(leader), sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Raft != nil }})
	s.Begin(scene.AddMember(newcomer))
	s.Run(20 * sim.Milli) // Only the leader's disk holds the addition.
	scene.Each(s.Others(s.Clients...), (*sim.Machine).PowerOff)
	heal()

	scene.Each(forgetful.And(other), (*sim.Machine).Start)
	s.Until("a restart has lost the addition", func() bool { return s.Catalog().Era != era })
	s.Perform(catalog.Operation{Kind: catalog.Pause}) // So that the disks know the restart to be committed.
	s.Run(100 * sim.Milli)
	scene.Each(forgetful.And(other), (*sim.Machine).PowerOff)
	forgetful.SwapDisk(backup)

	scene.Each(forgetful.And(leader), (*sim.Machine).Start)
	s.Until("a second restart has committed it", func() bool { return slices.Contains(leader.Member().Members(), newcomer.Address) })
	forgetful[0].PowerOff()
	scene.Each(append([]*sim.Machine{other, newcomer}, s.Servers...), (*sim.Machine).Start)
	s.Served()
}

// The members must not go by the lost era's five, once the restart has committed an entry with four.
func TestRestartThatHasLostAnAdditionOutranksAMemberThatRemembersIt(t *testing.T) {
	s := scene.NewScenario(t)
	s.LoseAnAddition()
	scene.Each(s.Clients, (*sim.Machine).PowerOff) // They have heard of the addition: see the next test.
	scene.Each(s.Clients, (*sim.Machine).Start)
	s.Served()
}

// The member that remembers the addition asks the new leader for its log, and gets it before the leader's heartbeat.
func TestNewLeadersLogThatOvertakesItsHeartbeatHaltsNoStore(t *testing.T) {
	s := scene.NewScenario(t)
	remembers := []*sim.Machine{s.Leader()}
	s.LoseAnAddition()
	scene.Each(s.Clients, (*sim.Machine).PowerOff)
	scene.Each(s.Clients, (*sim.Machine).Start)
	s.Disturb(remembers, s.Members, sim.Noise{Lag: 20 * sim.Milli, Only: func(m *msg.Message) bool { return m != nil && m.Join != nil }})
	s.Disturb(s.Members, remembers, sim.Noise{Lag: 50 * sim.Milli, Only: func(m *msg.Message) bool { return m != nil && m.Heartbeat != nil }})
	s.Served()
}

// To such a client, the store looks just like a second one that old disks have started.
func TestClientThatHeardOfAnAdditionIsServedThoughTwoOldDisksLoseIt(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := scene.NewScenario(t)
	s.LoseAnAddition()
	s.Served()
}

// Seed 9510000333 at 2f40ccb. The survivor still knew the time, by clocks that had fallen silent, and so went on granting.
// Once it had forgotten them, the restart waited out its doubt from the last of those grants.
func TestSurvivorThatStillKnowsTheTimeDoesNotDelayARestartThatDoubtsIt(t *testing.T) {
	s := scene.NewScenario(t)
	survivor, hidden, restarted, standby := s.Leader(), s.Followers()[0], s.Followers()[1], s.Standby(2)
	survivor.SetWall(12 * time.Second)
	s.Run(2 * time.Second)
	s.Cut([]*sim.Machine{hidden}, s.Members)
	scene.Each(append(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != standby }), restarted), (*sim.Machine).PowerOff)
	restarted.Start()
	s.Get(s.Clients[0], 2)
}

// Seed 63170005018397 at 32babac. A member left Raft while it saved its first entry. It then took its disk for an empty
// one, and so would not help to restart the store.
func TestMemberThatLeavesRaftWhileItSavesItsFirstEntryHelpsToRestart(t *testing.T) {
	s := scene.Scenario{World: sim.NewWorld(scene.NewScenario(t).Setup), T: t} // The same world again, before it has formed.
	s.Until("there is a first leader", func() bool { return s.Leader() != nil })
	first := s.Leader()
	first.HangDisk()
	first.Pause()
	s.Until("the others have formed the cluster", func() bool { return s.Catalog().Cluster != 0 })
	s.Run(time.Second)
	s.Leader().PowerOff()
	first.Resume()
	s.Run(100 * sim.Milli)
	first.RepairDisk()
	s.Until("the store has restarted", func() bool { return first.Member().Serving() })
}
