package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

func (s scenario) confirmACreateAndAnAdvance() {
	s.do(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
	s.do(s.advance(2, time.Hour))
	s.served()
}

// No link is cut, and no process of the real cluster stops. Three snapshots of former members are booted.
func TestOldDisksOfAnEarlierMembershipTakeNoServerFromTheRunningStore(t *testing.T) {
	s := newScenario(t)
	s.replace(s.Members[0])
	s.Run(time.Second)
	former := s.Members
	snapshots := together(former[:3]).Backup()
	each(former, s.replace)
	s.confirmACreateAndAnAdvance()
	present := addressesOf(s.Members)

	for i, snapshot := range snapshots {
		former[i].retired = false
		former[i].SwapDisk(snapshot)
		former[i].Start()
	}
	s.Run(20 * time.Second)
	for _, m := range s.Servers {
		if store := m.process.(*timestampServer).Store(); !slices.Equal(store, present) {
			t.Errorf("%v has left %v for %v", m, present, store)
		}
	}
}

// The first four members' volumes fail to mount for a while. Their command lines do not name the fifth, which has lost its disk.
func TestEmptyMemberWaitsThoughItsPeersHaveOtherCommandLines(t *testing.T) {
	s := newScenario(t)
	first, fifth := s.Members, s.NewMember()
	s.do(addMember(fifth))
	s.Run(time.Second)
	each(s.Members, (*Machine).Kill)
	disks := together(first).Backup()
	each(s.Members, func(m *Machine) { m.SwapDisk(nil); m.Start() })
	s.Run(3 * time.Second)

	for i, m := range first {
		m.SwapDisk(disks[i])
		m.Start()
	}
	s.served()
	s.until("the fifth has rejoined", func() bool { return fifth.member().Ready() == nil })
}

func TestMemberWithMistypedPeersSaysWhyNoClusterForms(t *testing.T) {
	s := scenario{NewWorld(Setup{Size: Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}, Members: 4, Zones: 3, Latency: ms, Sync: ms}), t}
	odd := s.Members[0]
	odd.Kill()
	odd.storeFlag = []ids.Address{odd.Address, s.Members[1].Address, "typo"}
	odd.Start()
	s.Run(3 * time.Second)
	why := fmt.Sprint(odd.member().Ready())
	s.expect(strings.Contains(why, "--peers differ"), "its status says: %s", why)
}

// The server's command line is right. But the first member to answer it has an old disk, which names former members.
func TestNewServerJoinsNoOtherClusterAtAddressesThatAnOldDiskNames(t *testing.T) {
	s := newScenario(t)
	kept, strays, server := s.Members[0], slices.Clone(s.Members[1:]), s.Servers[0]
	snapshot := kept.Backup()
	each(strays, s.replace)
	strays = s.formStrayCluster(strays)
	s.Run(3 * time.Second)
	s.expect(strays[0].member().Ready() == nil, "the other cluster has not formed")

	each(s.Members, (*Machine).Kill)
	each(s.Servers, (*Machine).Kill)
	kept.SwapDisk(snapshot)
	server.storeFlag = addressesOf(s.Members)
	each([]*Machine{kept, server}, (*Machine).Start)
	s.Run(3 * time.Second)
	s.expect(!server.memory.elsewhere, "%v has joined the other cluster", server)
}

// A dead member is replaced by the book, and is later repaired. Two other disks go back. Those three are cut off for 4 s.
func TestOldDisksOfAnEarlierMembershipOverwriteNoCurrentLog(t *testing.T) {
	s := newScenario(t)
	current, dead, reverted := s.Leader(), s.followers()[0], together{s.followers()[1], s.followers()[2]}
	snapshot := reverted.Backup()
	dead.PowerOff()
	s.do(removeDead(dead))
	successor := s.NewMember()
	s.do(addMember(successor))
	for range 2 { // So that the real store can spare the two.
		s.do(addMember(s.NewMember()))
	}
	s.confirmACreateAndAnAdvance()

	heal := s.cutOff(reverted.and(dead)...)
	s.Run(10 * ms)
	reverted.SwapDisk(snapshot)
	each(reverted.and(dead), (*Machine).Start)
	s.Run(4 * time.Second)
	heal()
	s.Run(20 * time.Second)
	if current.drive.catalog().Owners[99] == 0 {
		t.Errorf("%v never failed, and its disk has lost a confirmed create", current)
	}
	if successor.member().Outsider() {
		t.Errorf("%v was never removed: %v", successor, successor.member().Ready())
	}
}

// A deposed leader's log is the longer, but its last entries were never committed. It restarts with two old disks beside
// it, and only the servers remember what the next leader committed.
func TestLongLogOfADeposedLeaderUndoesNothingThatServersRemember(t *testing.T) {
	s := newScenario(t)
	deposed, holder, reverted := s.Leader(), s.followers()[0], together{s.followers()[1], s.followers()[2]}
	snapshot, heal := reverted.Backup(), s.cutOffButForReservations(deposed)
	for range 100 {
		deposed.do(func(now clock.Instant) { deposed.member().Note(now, catalog.Event{Kind: catalog.CommandEvent}) })
	}
	s.Run(50 * ms)
	deposed.PowerOff()
	s.do(create(99))
	s.get(s.Clients[0], 99)
	s.expect(s.Catalog().Applied.Revision < deposed.drive.catalog().Applied.Revision, "its log is not the longer, so this test proves nothing")

	each(s.Members, (*Machine).PowerOff)
	heal()
	s.Run(10 * ms)
	reverted.SwapDisk(snapshot)
	each(reverted.and(deposed), (*Machine).Start)
	s.Run(10 * time.Second)
	holder.Start()
	s.get(s.Clients[0], 99)
}

// Every disk is lost. The empty members form a cluster while the one server that remembers the old cluster is cut off.
func TestNewStoreThatHearsAWitnessOnlyAfterFormingTakesNoInit(t *testing.T) {
	s := newScenario(t)
	leftover := s.Servers[0]
	heal := s.cutOff(leftover)
	each(s.Others(leftover), (*Machine).Kill)
	s.Run(10 * ms)
	each(s.Members, func(m *Machine) { m.SwapDisk(nil) })
	each(slices.Concat(s.Members, s.Servers), (*Machine).Start)
	s.until("a new cluster has formed", func() bool { return len(s.Members[0].member().Catalog().Servers) == 3 })
	heal()
	s.Run(time.Second)
	each(s.Members, func(m *Machine) { m.do(func(now clock.Instant) { _ = m.member().Submit(now, 1, s.initOperation()) }) })
	s.Run(time.Second)
	if len(s.Members[0].member().Catalog().Groups) > 0 {
		t.Errorf("the store took an init, and tenant 1 now gets %v", s.get(s.NewClient(), 1).Time())
	}
}

// The real store has settled two changes that the old disks lack, and is in the middle of a third.
func TestSecondStoreOverwritesNoLogWhileAChangeOfMembersIsUnfinished(t *testing.T) {
	s := newScenario(t)
	dead, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
	snapshot := reverted.Backup()
	dead.PowerOff()
	s.do(removeDead(dead))
	for range 3 { // So that the real store can spare the two.
		s.do(addMember(s.NewMember()))
	}
	s.confirmACreateAndAnAdvance()
	reverted[0].PowerOff()
	s.expect(!s.try(5*time.Second, removeMember(reverted[0])), "the removal was confirmed, though the member has not saved it")
	s.expect(s.Catalog().Membership.Leaving == reverted[0].Address, "the removal has not begun, so this test proves nothing")

	heal := s.cutOff(reverted.and(dead)...)
	s.Run(10 * ms)
	reverted.SwapDisk(snapshot)
	dead.retired = false
	each(reverted.and(dead), (*Machine).Start)
	s.Run(6 * time.Second)
	heal()
	s.Run(10 * time.Second)
	s.served()
}

// The members that restart have never heard of the long lease that a server, cut off from them, still holds.
func TestLeaseThatWasLengthenedInLostEntriesIsWaitedOut(t *testing.T) {
	s := newScenario(t)
	holder, down, reverted := s.Leader(), s.followers()[0], together{s.followers()[1], s.followers()[2]}
	snapshot, before := reverted.Backup(), s.setup.Lease
	down.PowerOff()
	s.setup.Lease = lease.Max
	each(reverted.and(holder), func(m *Machine) { m.Kill(); m.Start() })
	s.Run(20 * time.Second)
	spare := s.Primary(2)
	s.do(handover(s.group(2).ID, s.standby(2)))
	s.served()

	// One virtual machine goes back, command line and all, and the member that was down returns.
	s.setup.Lease = before
	old, era := s.Primary(2), s.Catalog().Era
	side := reverted.and(down, spare, s.Clients[1])
	s.cutOff(side...)
	s.Run(10 * ms)
	reverted.SwapDisk(snapshot)
	spare.Kill()
	each(side, (*Machine).Start)
	for end := s.now + 5*time.Second; s.now < end && s.failure == nil; s.Run(20 * ms) {
		s.Clients[0].Call(2, 1, 100*ms)
		s.Clients[1].Call(2, 1, 100*ms)
		if s.Catalog().Era > era { // Until then the catalog may be the old disk's.
			s.expectNoOverlap(2, old)
		}
	}
}

// All four members hear each other, and the one that holds the operation merely syncs slowly.
func TestRestartLosesNothingThatAReachableMemberHolds(t *testing.T) {
	s := newScenario(t)
	holder, laggard, reverted := s.Leader(), s.followers()[0], together{s.followers()[1], s.followers()[2]}
	snapshot := reverted.Backup()
	laggard.PowerOff()
	s.do(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
	all := slices.Concat(s.Members, s.Servers)
	each(all, (*Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	holder.SlowDisk(time.Second)
	each(all, (*Machine).Start)
	s.Run(10 * time.Second)
	s.expect(s.Catalog().Owners[99] != 0, "a confirmed create is undone")
}

// A removal is in the logs of the leader and of the member that it removes, and is not committed. That member wins the
// restart, commits its own removal and steps down. The other two hold the entry, and must learn that it is committed.
func TestRestartThatARemovedMemberLeadsEnds(t *testing.T) {
	for name, lose := range map[string]func(leader *Machine){
		"the leader stays dead":        (*Machine).Kill,
		"the leader has an empty disk": func(leader *Machine) { leader.SwapDisk(nil); leader.Start() },
	} {
		for seed := range uint64(210) { // Few seeds take that course by themselves, so the last ten are helped.
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				s := newScenario(t, withLease(adaptive), func(setup *Setup) { setup.Seed, setup.Latency = seed, ms })
				if name == "the leader stays dead" { // Three members could not spare it.
					s.do(addMember(s.NewMember()))
				}
				s.Run(2 * time.Second)
				leader, leaving := s.Leader(), s.followers()[0]
				heal := s.cutOffButForReservations(s.followers()[1:]...)
				s.begin(removeMember(leaving))
				s.Run(50 * ms)
				s.expect(leaving.drive.membership().Leaving == leaving.Address, "the removal is not in the log, so this test proves nothing")
				if removal := uint64(leaving.drive.membership().Since.Revision); seed >= 200 {
					tooEarly := func(m *msg.Message) bool {
						return raftMessages(pb.MsgPreVote)(m) && slices.Contains(s.Members, leaving)
					}
					s.Disturb(s.Others(leaving), s.Members, Noise{Loss: 1, Only: tooEarly})
					s.Disturb([]*Machine{leaving}, s.Members, Noise{Loss: 1, Only: func(m *msg.Message) bool { return raftOf(m).GetCommit() >= removal }})
				}
				leaving.Kill()
				lose(leader)
				heal()
				s.Run(time.Second)
				leaving.Start()

				began, call := s.now, s.Clients[0].Call(1, 1, time.Minute)
				s.Await(2*time.Minute, func() bool { return call.Ended })
				s.expect(s.now-began <= recoveryLimit, "the call ended after %v: %v", s.now-began, call.Outcome)
			})
		}
	}
}

// secondStore replaces a dead member by the book. It then starts that member's disk and old copies of two others, cut off
// from all but one new server, and waits until that server has a lease from them.
func (s scenario) secondStore() (members []*Machine, server *Machine, heal func()) {
	dead, reverted, server := s.followers()[0], together{s.followers()[1], s.followers()[2]}, s.Servers[3]
	snapshot := reverted.Backup()
	dead.PowerOff()
	s.do(removeDead(dead))
	for range 3 { // So that the real store can spare the two.
		s.do(addMember(s.NewMember()))
	}
	s.confirmACreateAndAnAdvance()

	side := reverted.and(dead, server)
	heal = s.cutOff(side...)
	server.Kill()
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	dead.retired = false
	each(side, (*Machine).Start)
	s.until("the second store grants a lease", func() bool { return server.process.(*timestampServer).Ready(server.clock()) == nil })
	server.Pause() // No client may reach it, since nothing could keep two stores in order.
	return reverted.and(dead), server, heal
}

func TestSecondStoresMemberAndServerReturnToTheRealOne(t *testing.T) {
	s := newScenario(t)
	members, server, heal := s.secondStore()
	heal()
	s.until("the old disk has been replaced", func() bool { return members[1].drive.catalog().Owners[99] != 0 })
	server.Resume()
	s.until("the server registers with the real store", func() bool { return s.Catalog().Servers[server.Address].State == catalog.Live })
	s.expect(members[0].member().Outsider(), "the removed member still counts itself a member")

	// Nothing that the second store committed may keep the real one from restarting.
	each(s.Members, (*Machine).Kill)
	s.Run(time.Second) // The leases run out.
	each(s.Members, (*Machine).Start)
	s.served()
}

// While the member followed the second store, it expected the real store's servers to catch up with that one's log.
func TestMemberThatHasLeftASecondStoreTakesPartInFailovers(t *testing.T) {
	s := newScenario(t)
	members, _, heal := s.secondStore()
	returned := members[1]
	heal()
	s.until("the old disk has been replaced", func() bool { return returned.drive.catalog().Owners[99] != 0 })
	s.Run(5 * time.Second)
	each(where(s.followers(), func(m *Machine) bool { return m != returned })[:2], (*Machine).Kill)
	s.Primary(1).Kill()
	s.served()
}

// The servers remember the cluster, and every disk holds the entry that formed it. But no disk knows that entry to be committed.
func TestClusterSurvivesABlackoutJustAfterItHasFormed(t *testing.T) {
	t.Parallel()
	w := NewWorld(Setup{Size: Size{Servers: 3, Groups: 1, Tenants: 1}, Seed: *scenarioSeed, Members: 4, Latency: ms / 4, Sync: 200 * ms})
	remembers := func(m *Machine) bool { return m.process.(*timestampServer).View().Cluster != 0 }
	w.Await(recoveryLimit, func() bool { return w.Catalog().Cluster != 0 })
	each(w.Members, (*Machine).HangDisk)
	if !w.Await(recoveryLimit, func() bool { return slices.ContainsFunc(w.Servers, remembers) }) {
		t.Fatal("no server has heard of the cluster")
	}
	for _, m := range w.Members {
		m.drive.saving = nil // None of the write reaches the disk.
		m.PowerOff()
		m.RepairDisk()
		m.Start()
	}
	w.Form()
	if err := w.Verdict(); err != nil {
		t.Error(err)
	}
}

// The server can be heard, but hears nothing, so nobody can tell it that it has followed a second store.
func TestDeafServerOfASecondStoreIsNoWitnessAgainstTheRealOne(t *testing.T) {
	s := newScenario(t)
	members, server, heal := s.secondStore()
	s.Disturb(s.Others(server), []*Machine{server}, Noise{Loss: 1})
	heal()
	s.Cut([]*Machine{server}, s.Clients)
	s.until("the old disk has been replaced", func() bool { return members[1].drive.catalog().Owners[99] != 0 })
	server.Resume()
	each(s.Members, (*Machine).Kill)
	s.Run(time.Second) // The leases run out.
	each(s.Members, (*Machine).Start)
	s.served()
}

// The thief names members of its own, in a change that seems to have settled long after anything that the store has seen.
func TestLyingServerStopsNoRunningStoreAndCanBeOverruledInARestart(t *testing.T) {
	s := newScenario(t)
	thief, endOfTime := s.Servers[3], ids.Position{Term: math.MaxUint64}
	lie := &msg.Message{Cluster: s.Catalog().Cluster, Testimony: &catalog.Membership{Members: []ids.Address{"x", "y"}, Changes: 1, Since: endOfTime, Updated: endOfTime}}
	var keepLying func()
	keepLying = func() {
		each(s.Members, func(m *Machine) { thief.send(m, lie) })
		s.After(100*ms, keepLying)
	}
	keepLying()
	s.undisturbed(3*time.Second, recoveryLimit)

	each(s.Members, (*Machine).Kill)
	each(s.Members, (*Machine).Start)
	s.Run(3 * time.Second)
	each(s.Members, func(m *Machine) {
		witnesses := m.member().Witnesses()
		s.expect(len(witnesses) == 1 && witnesses[0].Address == thief.Address, "%v waits on %v", m, witnesses)
		m.do(func(now clock.Instant) { m.member().Overrule(now, []ids.Address{thief.Address}) })
	})
	s.served()
}

// replaceAllMembers replaces every member by the book, and returns the former ones, switched off and with the disks that they had before.
func (s scenario) replaceAllMembers() (former []*Machine) {
	former = s.Members
	snapshots := together(former).Backup()
	each(former, s.replace)
	s.confirmACreateAndAnAdvance()
	for i, snapshot := range snapshots {
		former[i].retired = false
		former[i].SwapDisk(snapshot)
	}
	return former
}

// With every member present a restart waits only half a second, and the servers must be asked in that time. They renew
// only with the later members, which are down.
func TestAllDisksOfAnEarlierMembershipDoNotRestartBesideRunningServers(t *testing.T) {
	s := newScenario(t)
	former := s.replaceAllMembers()
	present := s.Members
	each(present, (*Machine).PowerOff)
	each(former, (*Machine).Start)
	s.expect(!s.Await(5*time.Second, func() bool { return s.Leader() != nil }), "the old disks have elected a leader")
	each(present, (*Machine).Start)
	s.served()
}

// A member passes on what it has heard, so two members can go on remembering a restart after its last copy is lost.
func TestMembersThatHeardOfALostEntryAreNamedAndCanBeOverruled(t *testing.T) {
	s := newScenario(t)
	holder, reverted := s.Members[0], s.Members[1:]
	snapshots := together(reverted).Backup()
	s.restartStore()
	s.served()
	each(slices.Concat(s.Servers, reverted), (*Machine).Kill)
	for i, snapshot := range snapshots {
		reverted[i].SwapDisk(snapshot)
		reverted[i].Start()
	}
	s.Run(200 * ms)
	holder.Retire()
	each(s.Servers, (*Machine).Start)
	s.Run(6 * time.Second)

	witnesses := reverted[0].member().Witnesses()
	s.expect(len(witnesses) == 1, "the store waits on %v, and says: %v", witnesses, reverted[0].member().Ready())
	each(reverted, func(m *Machine) {
		m.do(func(now clock.Instant) { m.member().Overrule(now, []ids.Address{witnesses[0].Address}) })
		s.Run(200 * ms) // Time for the other member to repeat what this one has just forgotten.
	})
	s.served()
}

// An operator removes a member of a second store, so each store has a settled change that the other lacks.
func TestRivalStoresBothStopUntilOneIsSwitchedOff(t *testing.T) {
	s := newScenario(t)
	absent := s.Leader()
	members, server, heal := s.secondStore()
	remove := s.named(removeDead(absent))
	s.until("the second store's change has settled", func() bool {
		each(members, func(m *Machine) {
			m.do(func(now clock.Instant) { _ = m.member().Submit(now, math.MaxUint32, remove) })
		})
		s.Run(100 * ms)
		membership := members[0].member().Catalog().Membership
		return membership.Changes == 1 && len(membership.Unsaved) == 0
	})
	heal()
	s.Run(time.Second)
	server.Resume()
	leased := func(m *Machine) bool { return m.process.(*timestampServer).Ready(m.clock()) == nil }
	s.expect(!s.Await(recoveryLimit, func() bool { return slices.ContainsFunc(s.Servers, leased) }), "a server has a lease")
	s.expect(absent.member().Ready() != nil, "the real store says that all is well")

	each(members, (*Machine).Retire)
	server.Kill() // It remembers the second store, and so would be a witness in the next restart.
	server.Start()
	s.served()
	s.expect(absent.drive.catalog().Owners[99] != 0, "the real store has lost a confirmed create")
}

// Only the servers can lead an old disk to the present members, and a thief testifies far more often than they do.
func TestLyingServerDoesNotKeepAnOldDiskFromAskingTheRealMembers(t *testing.T) {
	s := newScenario(t)
	old, thief := s.replaceAllMembers()[0], s.Servers[3]
	lie := &msg.Message{Cluster: s.Catalog().Cluster, Testimony: &catalog.Membership{Members: []ids.Address{"x", "y"}}}
	old.Start()
	for end := s.now + recoveryLimit; s.now < end && !old.member().Outsider(); s.Run(ms / 50) {
		thief.send(old, lie)
	}
	s.expect(old.member().Outsider(), "the old disk has not learned that it was removed")
}

// As in TestLeaseThatWasLengthenedInLostEntriesIsWaitedOut, but the member that holds those entries is present, and overruled.
func TestLeaseThatOnlyAnOverruledMemberKnowsOfIsWaitedOut(t *testing.T) {
	s := newScenario(t)
	holder, down, reverted := s.Leader(), s.followers()[0], together{s.followers()[1], s.followers()[2]}
	snapshot, before := reverted.Backup(), s.setup.Lease
	down.PowerOff()
	s.setup.Lease = lease.Max
	each(reverted.and(holder), func(m *Machine) { m.Kill(); m.Start() })
	s.Run(20 * time.Second)
	spare := s.Primary(2)
	s.do(handover(s.group(2).ID, s.standby(2)))
	s.served()

	s.setup.Lease = before
	side := reverted.and(holder, down, spare, s.Clients[1])
	s.cutOff(side...)
	s.Run(10 * ms)
	holder.HangDisk()
	reverted.SwapDisk(snapshot)
	spare.Kill()
	each(side[1:], (*Machine).Start)
	s.Run(100 * ms)
	each(reverted.and(down), func(m *Machine) {
		m.do(func(now clock.Instant) { m.member().Overrule(now, []ids.Address{holder.Address, spare.Address}) })
	})
	s.judge.lineage.overruled = []*Machine{holder, spare}
	for end := s.now + 5*time.Second; s.now < end && s.failure == nil; s.Run(20 * ms) {
		s.Clients[0].Call(2, 1, 100*ms)
		s.Clients[1].Call(2, 1, 100*ms)
	}
	s.get(s.Clients[1], 2)
}

// One address is a member's in both stores, so a server of the real store may send its raises there. An answer names a
// position in the second store's log, which the real store will never reach.
func TestSecondStoresAnswerMakesNoServerAWitnessAgainstTheRealOne(t *testing.T) {
	s := newScenario(t)
	members, server, heal := s.secondStore()
	real := where(s.stores, func(m *Machine) bool { return !slices.Contains(members, m) })
	server.Kill()
	heal()
	s.Cut(members, slices.Concat(real, s.Clients))
	heal = s.Cut(real, s.Servers)
	s.Run(3 * time.Second)

	each(members, (*Machine).Retire)
	heal()
	each(real, (*Machine).Kill)
	each(real, (*Machine).Start)
	s.served()
}

// Members keep a record of each incarnation that renews, and have room for only so many.
func TestLyingServerCannotCrowdOutOthersWithMadeUpIncarnations(t *testing.T) {
	s := newScenario(t)
	thief, honest := s.Servers[3], s.Servers[:3]
	for i := range 2 * ids.MaxServers {
		renew := &msg.Message{Renew: &msg.Renew{Incarnation: ids.Incarnation(i + 1)}}
		each(s.Members, func(m *Machine) { thief.send(m, renew) })
	}
	s.Run(100 * ms)
	before := s.Catalog().Applied.Revision
	each(honest, (*Machine).Kill)
	each(honest, (*Machine).Start)
	back := func(r *catalog.Server) bool { return r.State == catalog.Live && r.Revision > before }
	s.expect(s.Await(recoveryLimit/2, func() bool { return len(s.Catalog().ServersWhere(back)) == len(honest) }), "a server cannot register")
}

// The second store stays cut off from the real one, and keeps offering its view to the server that has left it.
func TestServerThatHasLeftASecondStoreDoesNotGoBackWhileTheRealOneRestarts(t *testing.T) {
	s := newScenario(t)
	second, server, heal := s.secondStore()
	others := where(s.Members, func(m *Machine) bool { return !slices.Contains(second, m) })
	each(others, (*Machine).Kill)
	heal()
	s.Cut(second, s.Others(append(second, server)...))
	s.Cut([]*Machine{server}, slices.Concat(s.Clients, s.Servers))
	server.Resume()
	each(others, (*Machine).Start)
	s.Run(time.Second)
	s.served()
}

// The second store hears nobody but the servers, so only they can tell it of the real one.
// The cut ends at several moments, since the real store writes to its silent servers by a timer.
func TestServersThatHaveLeftASecondStoreAreNotWonBack(t *testing.T) {
	for _, longer := range []time.Duration{0, 250 * ms, 500 * ms, 750 * ms} {
		t.Run(longer.String(), func(t *testing.T) { leaveSecondStore(t, longer) })
	}
}

func leaveSecondStore(t *testing.T, cutLastsLonger time.Duration) {
	s := newScenario(t)
	former := s.replaceAllMembers()
	each(s.Clients, (*Machine).Kill)
	each(s.Servers, (*Machine).Kill)
	s.Run(time.Second)
	s.Cut(former, s.Members)
	heal := s.Cut(s.Servers, s.Members)
	each(slices.Concat(former, s.Servers), (*Machine).Start)
	for _, m := range s.Servers {
		s.until("the second store grants a lease", func() bool { return m.process.(*timestampServer).Ready(m.clock()) == nil })
	}
	s.Run(cutLastsLonger)
	revision := s.Catalog().Applied.Revision
	heal()
	s.allRegister(revision)
	s.get(s.NewClient(), 1)
}

// Seed 9310033639 at 65cf50d. The empty members hear of the cluster during their first election, and the one disk lacks a create.
func TestEmptyMembersThatHaveBegunToFormDoNotRestartFromOneDisk(t *testing.T) {
	s := newScenario(t)
	first, fifth := s.Members, s.NewMember()
	s.do(addMember(fifth))
	s.Run(time.Second)
	fifth.PowerOff()
	s.do(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
	each(slices.Concat(first, s.Servers, s.Clients), (*Machine).PowerOff)
	s.Run(10 * ms)
	each(first, func(m *Machine) { m.SwapDisk(nil); m.Start() })
	for _, m := range first {
		s.until("it has begun to form", func() bool {
			image, _, err := raftlog.Decode(m.Backup())
			return err == nil && ids.EraOf(image.HardState.GetTerm()) != 0
		})
	}
	fifth.Start()
	s.Run(recoveryLimit)
	s.expect(!fifth.member().Serving(), "the store has restarted from one disk of five")
}

// As above, but the empty members have saved their first entries, and have not yet learned that those are committed.
func TestMembersThatHaveAlmostFormedDoNotRestartFromOneDisk(t *testing.T) {
	for name, interrupt := range map[string]func(*Machine){"running": func(*Machine) {}, "after a power cut": (*Machine).PowerOff} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			first, fifth := s.Members, s.NewMember()
			s.do(addMember(fifth))
			s.Run(time.Second)
			fifth.PowerOff()
			s.do(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
			each(slices.Concat(first, s.Servers, s.Clients), (*Machine).PowerOff)
			s.Run(10 * ms)
			each(first, func(m *Machine) { m.SwapDisk(nil); m.SlowDisk(100 * ms); m.Start() })
			for _, m := range first {
				s.until("it has saved an entry", func() bool { return ids.EraOf(m.drive.last.Term) != 0 })
			}
			each(first, interrupt)
			s.Run(ms)
			each(s.stores, (*Machine).Start)
			s.Run(recoveryLimit)
			s.expect(!fifth.member().Serving(), "the store has restarted from one disk of five")
		})
	}
}

// failToForm starts the members with empty disks, as if their volumes had failed to mount, and cuts their power
// when each has saved the first entry of a new cluster. It restarts the store from the real disks, and returns the others.
func (s scenario) failToForm() (attempts [][]byte) {
	all, real := slices.Concat(s.Members, s.Servers, s.Clients), [][]byte{}
	each(all, (*Machine).PowerOff)
	s.Run(10 * ms)
	for _, m := range s.Members {
		real = append(real, m.Backup())
		m.SwapDisk(nil)
		m.SlowDisk(100 * ms)
		m.Start()
	}
	for _, m := range s.Members {
		s.until("it has saved an entry", func() bool { return ids.EraOf(m.drive.last.Term) != 0 })
	}
	for i, m := range s.Members {
		attempts = append(attempts, m.Backup())
		m.SwapDisk(real[i])
		m.RepairDisk()
	}
	s.Run(10 * ms)
	each(all, (*Machine).Start)
	s.served()
	return attempts
}

// createWithout confirms a create while one member is down, and then cuts the power of every machine.
func (s scenario) createWithout(laggard *Machine) {
	s.Run(time.Second)
	laggard.PowerOff()
	s.do(create(99))
	each(slices.Concat(s.Members, s.Servers, s.Clients), (*Machine).PowerOff)
	s.Run(10 * ms)
}

// The members' volumes fail to mount twice. The store has restarted in between, so its era is later than the attempt's.
func TestAttemptToFormFromBeforeTheLastRestartCountsAsAnEmptyDisk(t *testing.T) {
	for _, added := range []bool{false, true} {
		t.Run(fmt.Sprint("a member is added: ", added), func(t *testing.T) {
			s := newScenario(t)
			attempts := s.failToForm()
			reverted, laggard := s.Members[:3], s.Members[3]
			if added {
				reverted, laggard = s.Members, s.NewMember()
				s.do(addMember(laggard))
			}
			s.createWithout(laggard)
			for i, m := range reverted {
				m.SwapDisk(attempts[i])
			}
			each(s.Members, (*Machine).Start)
			s.Run(recoveryLimit)
			s.expect(!laggard.member().Serving(), "the store has restarted from one disk, which lacks a create")
		})
	}
}

// Members hear of the cluster while they save the term of another attempt to form one. A call for votes arrives just
// after that save, and the election and the copying of the log can fit in before their next tick.
func TestFormingMemberThatHasHeardOfAClusterCastsNoVoteBeforeItsNextTick(t *testing.T) {
	for seed := range uint64(24) { // Only some timings fit.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, func(setup *Setup) { setup.Seed, setup.Latency, setup.Sync = setup.Seed+seed, ms/20, ms/20 })
			last := len(s.Members) - 1
			voters, third, laggard := s.Members[:last-1], s.Members[last-1], s.Members[last]
			attempts := s.failToForm()
			s.createWithout(laggard)
			real := laggard.Backup()
			for i, m := range s.Members {
				m.SwapDisk(attempts[i])
				m.HangDisk()
				m.Start()
			}
			for _, voter := range voters {
				s.until("it is saving a new term", func() bool { return voter.drive.saving != nil })
			}
			third.PowerOff()
			laggard.SwapDisk(real)
			laggard.RepairDisk()
			laggard.Start()
			// A slow save would put the restart off. No rule of safety may rest on that, so the voters do not admit to theirs.
			s.Disturb(voters, []*Machine{laggard}, Noise{Only: func(m *msg.Message) bool {
				if m != nil && m.Heartbeat != nil {
					m.Heartbeat.DiskInDoubt = false
				}
				return false
			}})
			release := s.Disturb([]*Machine{laggard}, voters, Noise{Stall: true, Only: func(m *msg.Message) bool { return raftOf(m) != nil }})
			s.Run(4 * time.Second)
			each(voters, (*Machine).RepairDisk)
			release()
			s.Run(recoveryLimit)
			s.expect(!laggard.member().Serving(), "the store has restarted from one disk, which lacks a create")
		})
	}
}

// One member gets none of the first leader's entries. The others lose power before they have saved that the cluster
// formed. Had the first been told the cluster's name, they could neither form again nor learn that name.
func TestStoreFormsThoughAPowerCutLosesTheNewClustersName(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, func(setup *Setup) { setup.Seed += seed })
			each(slices.Concat(s.Members, s.Servers, s.Clients), (*Machine).PowerOff)
			s.Run(10 * ms)
			each(s.Members, func(m *Machine) { m.SwapDisk(nil); m.SlowDisk(100 * ms); m.Start() })
			leads := func(m *Machine) bool { return m.member().Leading() }
			s.until("one is elected", func() bool { return slices.ContainsFunc(s.Members, leads) })
			leader, others := where(s.Members, leads)[0], where(s.Members, func(m *Machine) bool { return !leads(m) })
			heal := s.Disturb([]*Machine{leader}, others[:1], Noise{Loss: 1, Only: func(m *msg.Message) bool { return raftOf(m) != nil }})
			s.until("the cluster has formed", func() bool { return leader.member().Catalog().Cluster != 0 })
			s.Run(20 * ms)
			each(append(others[1:], leader), (*Machine).PowerOff)
			s.Run(10 * ms)
			heal()
			each(append(others[1:], leader), (*Machine).Start)
			s.until("the store serves", func() bool { return others[0].member().Serving() })
		})
	}
}

// Seed 9418012090 at 490ba75. The real store and a second one restart at the same moment, and so elect in the same term.
func TestJudgeTellsApartTwoStoresThatShareATerm(t *testing.T) {
	at := func(term uint64, revision ids.Revision) ids.Position {
		return ids.Position{Term: term, Revision: revision}
	}
	logs, change := map[bool]ids.Position{false: at(2, 265), true: at(2, 6)}, at(2, 247)
	for _, secondIsFirst := range []bool{false, true} {
		l := newJudge().lineage
		l.noteElection(3, logs[secondIsFirst], secondIsFirst)
		l.noteElection(3, logs[!secondIsFirst], !secondIsFirst)
		if !l.holds(at(3, 486), change) {
			t.Error("the real store seems to lack its own change")
		}
		if l.holds(at(3, 20), change) || l.holds(at(3, 486), at(3, 20)) {
			t.Error("the second store passes for the real one")
		}
	}
}
