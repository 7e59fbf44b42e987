package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

// These scenarios retell what seeds have found; see journal/decisions/simulator.md.

// replayLate lets some seconds pass, and copies of what a machine sends in them keep turning up for a minute.
func (s scenario) replayLate(m *Machine) {
	var heals []func()
	for range 30 {
		heals = append(heals, s.Disturb([]*Machine{m}, s.Others(m), Noise{Repeat: 1, Delay: time.Minute}))
	}
	s.Run(5 * time.Second)
	for _, heal := range heals {
		heal()
	}
}

func TestLateMessagesDoNotKeepADeadLeaderOrServerAlive(t *testing.T) {
	s := newScenario(t)
	leader, primary := s.Leader(), s.Primary(1)
	s.replayLate(leader)
	s.replayLate(primary)
	leader.PowerOff()
	primary.PowerOff()
	s.Run(2 * time.Second)
	s.expect(s.Catalog().Servers[primary.Address].State == catalog.Dismissed, "it has not been dismissed")
	s.served()
}

func TestLateMessagesOfItsEarlierIncarnationDoNotKeepAMemberOut(t *testing.T) {
	s := newScenario(t)
	leader, follower := s.Leader(), s.follower()
	s.replayLate(leader)
	follower.PowerOff()
	leader.Kill()
	leader.Start()
	s.Run(time.Second)
	s.served()
}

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

func TestLeaderOutsideTheReachableMajorityIsCutOffFromPartOfIt(t *testing.T) {
	s := newScenario(t)
	leader, follower := s.Leader(), s.follower()
	s.Cut([]*Machine{leader}, append(slices.Concat(s.Servers, s.Clients), follower))
	each(s.Servers, (*Machine).Kill) // Their new incarnations need a grant from the follower.
	each(s.Servers, (*Machine).Start)
	s.served()
}

func TestFirewallStopsOneKindOfMessageBetweenTheLeaderAndOneMember(t *testing.T) {
	for name, only := range map[string]func(*msg.Message) bool{"connections": connections, "datagrams": datagrams} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			leader := s.Leader()
			s.disturbBoth([]*Machine{leader}, []*Machine{s.follower()}, Noise{Loss: 1, Only: only})
			s.Cut([]*Machine{leader}, slices.Concat(s.Servers, s.Clients))
			each(s.Servers, (*Machine).Kill)
			each(s.Servers, (*Machine).Start)
			s.served()
		})
	}
}

func TestMemberThatCannotReachItsLeaderDoesNotSwallowAClaim(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers, s.Groups = 2, 1 })
	primary, standby, mute := s.Primary(1), s.standby(1), s.follower()
	heal := s.Cut([]*Machine{standby}, where(s.Members, func(m *Machine) bool { return m != mute }))
	s.Run(200 * ms) // The standby now takes its deltas from the one member, and sends it its proposals.
	heal()
	s.Run(time.Second)
	s.Disturb([]*Machine{mute}, s.Members, Noise{Loss: 1, Only: connections})
	s.Cut([]*Machine{primary}, slices.Concat(s.Clients, s.Servers))
	s.served()
}

func TestLeaderThatLosesMostMessagesMakesWay(t *testing.T) {
	s := newScenario(t)
	leader := s.Leader()
	s.disturb(leader, Noise{Loss: 0.5})
	s.Run(3 * time.Second)
	s.expect(!leader.member().Leading(), "it still leads")
	s.Primary(1).PowerOff()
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

func TestDetourAvoidsAMemberWhoseConnectionsAreStuck(t *testing.T) {
	s := newScenario(t, withMembers(6))
	leader := s.Leader()
	followers := s.followers()
	s.disturb(followers[0], Noise{Loss: 1, Only: connections})
	s.Cut([]*Machine{leader}, followers[1:2])
	s.Run(time.Second)
	s.do(move(2, 1))
	moved := s.Catalog().Changed
	s.until("the member that is cut off has followed", func() bool { return followers[1].member().Catalog().Changed == moved })
}

func TestPrimaryStuckAtItsCeilingIsReplacedInTimeUnderALongLease(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 1, Only: connections})
	s.failOver(1, primary)
	s.served()
}

func TestLateForwardedRepliesDoNotPutOffAClaim(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 2 })
	primary := s.Primary(1)
	s.Cut([]*Machine{primary}, s.Clients)
	s.replayLate(primary)
	s.Cut([]*Machine{primary}, s.Servers)
	s.Run(1500 * ms)
	s.expect(s.Primary(1) != primary, "nobody has claimed its group")
	s.served()
}

func TestLateForwardedRefusalsDoNotPutOffAClaim(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 2 })
	primary := s.Primary(1)
	s.Cut([]*Machine{primary}, s.Clients)
	s.begin(move(2, 1))
	s.until("tenant 1 is sealed", func() bool { return s.group(1).Seal.Covers(1) })
	each(s.Members, (*Machine).HangDisk) // It stays sealed, so what is forwarded for it is refused.
	s.replayLate(primary)
	each(s.Members, (*Machine).RepairDisk)
	s.served()
	s.expect(s.Primary(4) == primary, "it has lost its group already, so the scenario has missed its point")
	s.Cut([]*Machine{primary}, s.Servers)
	s.Run(1500 * ms)
	s.expect(s.Primary(4) != primary, "nobody has claimed its group")
	s.served()
}

func TestSuccessorThatCannotGetALeaseIsNotWaitedOut(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second), func(s *Setup) { s.Servers = 2 })
	successor := s.standby(1)
	// Enough grants reach the successor to keep it asking for more, but never two for one round.
	for i, m := range s.Members {
		s.Disturb([]*Machine{m}, []*Machine{successor}, Noise{Loss: 1, Only: func(m *msg.Message) bool {
			return m.Grant != nil && m.Grant.Round != 0 && int(m.Grant.Round)%len(s.Members) != i
		}})
	}
	successor.Terminate()
	s.until("it has gone", func() bool { return !successor.running() })
	successor.Start()
	s.until("it has registered", func() bool { return s.Catalog().Servers[successor.Address].State == catalog.Live })
	s.do(handover(1, successor))
	began := s.now
	s.get(s.Clients[0], 1)
	s.expect(s.now-began < s.setup.Lease, "the group waited out a lease that nobody held")
}

func TestBacklogForADeletedTenantEndsInTime(t *testing.T) {
	s := newScenario(t)
	client := s.NewClient()
	s.do(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{1}})
	heal := s.Cut([]*Machine{client}, s.Others(client))
	var last *Call
	for range 100 {
		last = client.Call(1, stamp.MaxCount, time.Minute) // Each needs a request of its own.
	}
	s.Run(5 * time.Second)
	heal()
	s.until("the last call has ended", func() bool { return last.Ended })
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

func TestBalancerDoesNotHandAGroupBackToAServerThatClientsCannotReach(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second), func(s *Setup) { s.Groups, s.Tenants = 12, 12 })
	s.do(catalog.Operation{Kind: catalog.Resume})
	s.Run(30 * time.Second)
	hidden := s.Primary(1)
	s.Cut([]*Machine{hidden}, slices.Concat(s.Clients, s.Servers))
	s.served()
	leads := func() bool { return s.Catalog().Leads(hidden.Address) > 0 }
	s.expect(!s.Await(8*time.Second, leads), "it leads groups again")
}

// A deaf server goes on renewing. If members went on granting until it was found out,
// each of these failovers would take two leases.
func TestPrimaryAndThenItsSuccessorGoDeaf(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	began := s.now
	for range 2 {
		primary := s.Primary(1)
		s.Disturb(s.Others(primary), []*Machine{primary}, Noise{Loss: 1})
		s.failOver(1, primary)
	}
	s.get(s.Clients[0], 1)
	s.expect(s.now-began <= recoveryLimit, "service took %v", s.now-began)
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

// Two histories in one era would give different entries the same positions, and
// a server that had followed the first would take its view for one of the second.
func TestEraOfALostHistoryIsNotUsedAgain(t *testing.T) {
	s := newScenario(t, withMembers(6))
	each(s.Servers, (*Machine).PowerOff) // They would remember the lost entries.
	var backups [][]byte
	each(s.Members, func(m *Machine) { backups = append(backups, m.Backup()) })
	restart := func() ids.Era {
		before := s.Members[0].member().Catalog().Era
		s.until("the store has restarted", func() bool { return s.Members[0].member().Catalog().Era != before })
		return s.Members[0].member().Catalog().Era
	}

	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.Run(450 * ms)
	for i, m := range s.Members { // They go in one after another, and each takes the next era.
		m.Pause()
		s.After(time.Duration(4+i)*55*ms, m.Resume)
	}
	lost := restart()

	for i, m := range s.Members {
		m.SwapDisk(backups[i])
	}
	each(s.Members, (*Machine).Start)
	era := restart()
	s.expect(era > lost, "era %d follows era %d", era, lost)
	each(s.Servers, (*Machine).Start)
	s.served()
}

func TestServerThatStaysBehindIsSuspectedAsSoonAsItsTimeIsUp(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 1, Only: deltas})
	s.begin(move(2, 1))
	s.Run(2500 * ms)
	s.expect(s.Primary(4) != primary, "it still holds up the move")
	s.served()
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

// Each direction between two members is a connection of its own. With nothing in the log to
// acknowledge, a follower whose own has failed still seems to have a working leader.
func TestServerRegistersThoughItsUpstreamCannotReachTheLeader(t *testing.T) {
	s := newScenario(t)
	for _, m := range s.Servers {
		m.Terminate()
	}
	s.Run(5 * time.Second)
	s.Disturb([]*Machine{s.follower()}, []*Machine{s.Leader()}, Noise{Loss: 1, Only: connections})
	server := s.Servers[0]
	heal := s.Cut([]*Machine{server}, s.Others(s.follower())) // So that it takes that one as its source.
	server.Start()
	s.Run(time.Second)
	heal()
	s.served()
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

func TestServerIsNotBlamedForTheTimeBeforeItRegistered(t *testing.T) {
	s := newScenario(t)
	late := s.Primary(1)
	late.Kill()
	s.failOver(1, late)
	heal := s.disturb(late, Noise{Stall: true, Only: deltas})
	late.Start()
	s.Run(3 * time.Second)
	s.Disturb([]*Machine{late}, s.Members, Noise{Loss: 1, Only: func(m *msg.Message) bool {
		return m.Renew != nil && m.Renew.Round == 1 // It would have said that it has caught up.
	}})
	heal()
	s.until("it has registered", func() bool { return s.Catalog().Servers[late.Address].State == catalog.Live })
	s.undisturbed(time.Second, 100*ms)
}

func TestServerThatLearnsOfItsDismissalDoesNotMakeItsSuccessorWaitOutItsLease(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	primary := s.Primary(1)
	s.disturb(primary, Noise{Loss: 1, Only: connections})
	s.until("it is suspected", func() bool { return s.Catalog().Servers[primary.Address].State == catalog.Dismissing })
	s.Run(time.Second)
	s.expect(s.Primary(1) != primary, "its successor is still waiting")
	s.served()
}

func TestLeaderWhoseDiskHangsGivesWayThoughItsSuccessorCannotStand(t *testing.T) {
	s := newScenario(t, withMembers(6))
	leader, successor := s.Leader(), s.follower()
	leader.HangDisk()
	s.begin(move(2, 1))
	s.Run(10 * ms) // All the followers have the entry, so the first is as good a successor as any.
	s.Disturb([]*Machine{successor}, s.Members, Noise{Loss: 1, Only: connections})
	s.Disturb(s.Servers, s.Members, Noise{Loss: 1, Only: proposals}) // No later entry shows it up.
	s.until("another leads", func() bool { return !leader.member().Leading() })
	s.HealNetwork()
	s.served()
}

func TestGroupDoesNotPassBetweenTwoCrashingServersWhileAThirdHasRecovered(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 3 })
	members := s.group(1).Members
	first, second, healthy := s.at[members[0]], s.at[members[1]], s.at[members[2]]
	for _, m := range []*Machine{healthy, second} {
		m.Kill()
		m.Start()
		s.Run(2 * time.Second)
	}
	s.do(handover(3, healthy)) // So that it is not chosen for having fewer groups.
	first.Kill()
	s.failOver(1, first)
	s.expect(s.Primary(1) == healthy, "the group went to the server that failed last")
}

func TestServerThatSawLostEntriesIsGivenTheNewErasView(t *testing.T) {
	s := newScenario(t)
	s.withholdMarks() // Or the store would halt for the lost move.
	var backups [][]byte
	each(s.Members, func(m *Machine) { backups = append(backups, m.Backup()) })
	s.do(move(2, 1))
	s.Run(100 * ms)
	survivor, fresh, era := s.Servers[0], s.Servers[1], s.Catalog().Era
	survivor.Pause()
	each(s.Others(survivor), (*Machine).PowerOff)
	s.Run(10 * ms) // A message still in flight would reveal the lost entries too.
	for i, m := range s.Members {
		m.SwapDisk(backups[i])
	}
	each(s.Members, (*Machine).Start)
	fresh.Start() // It asks for a whole view while the members have only the old disks' to give.
	s.until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.Run(time.Second)
	survivor.Resume()
	s.until("it has registered again", func() bool { return s.Catalog().Servers[survivor.Address].State == catalog.Live })
}

// Seed 76018053 at f8d728e: one lost message cost a read 500 ms and a refusal, and the client then tried dead members.
func TestReadSurvivesALostMessage(t *testing.T) {
	s := newScenario(t, func(setup *Setup) { setup.StreamsOnly = true })
	follower, asker := s.follower(), s.NewClient()
	asker.storeFlag = []ids.Address{follower.Address}
	asker.Kill()
	asker.Start()
	s.After(20*ms, s.Disturb([]*Machine{follower}, s.Members, Noise{Loss: 1}))
	call := asker.Call(99, 1, recoveryLimit)
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.Unknown && call.Wait() < 200*ms, "the first read did not succeed: %v", call.Call)
}
