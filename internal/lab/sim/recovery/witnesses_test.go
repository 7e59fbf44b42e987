package recovery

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
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// No link is cut, and no process of the real cluster stops. Three snapshots of former members are booted.
func TestOldDisksOfAnEarlierMembershipTakeNoServerFromTheRunningStore(t *testing.T) {
	s := scene.NewScenario(t)
	s.Replace(s.Members[0])
	s.Run(time.Second)
	former := s.Members
	snapshots := scene.Together(former[:3]).Backup()
	scene.Each(former, s.Replace)
	s.ConfirmACreateAndAnAdvance()
	present := sim.AddressesOf(s.Members)

	for i, snapshot := range snapshots {
		former[i].Retired = false
		former[i].SwapDisk(snapshot)
		former[i].Start()
	}
	s.Run(20 * time.Second)
	for _, m := range s.Servers {
		if store := m.Process.(*sim.TimestampServer).Store(); !slices.Equal(store, present) {
			t.Errorf("%v has left %v for %v", m, present, store)
		}
	}
}

// The first four members' volumes fail to mount for a while. Their command lines do not name the fifth, which has lost its disk.
func TestEmptyMemberWaitsThoughItsPeersHaveOtherCommandLines(t *testing.T) {
	s := scene.NewScenario(t)
	first, fifth := s.Members, s.NewMember()
	s.Perform(scene.AddMember(fifth))
	s.Run(time.Second)
	scene.Each(s.Members, (*sim.Machine).Kill)
	disks := scene.Together(first).Backup()
	scene.Each(s.Members, func(m *sim.Machine) { m.SwapDisk(nil); m.Start() })
	s.Run(3 * time.Second)

	for i, m := range first {
		m.SwapDisk(disks[i])
		m.Start()
	}
	s.Served()
	s.Until("the fifth has rejoined", func() bool { return fifth.Member().Ready() == nil })
}

func TestMemberWithMistypedPeersSaysWhyNoClusterForms(t *testing.T) {
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: sim.Size{Servers: 3, Groups: 1, Tenants: 1, Clients: 1}, Members: 4, Zones: 3, Latency: sim.Milli, Sync: sim.Milli}), T: t}
	odd := s.Members[0]
	odd.Kill()
	odd.StoreFlag = []ids.Address{odd.Address, s.Members[1].Address, "typo"}
	odd.Start()
	s.Run(3 * time.Second)
	why := fmt.Sprint(odd.Member().Ready())
	s.Expect(strings.Contains(why, "--peers differ"), "its status says: %s", why)
}

// The server's command line is right. But the first member to answer it has an old disk, which names former members.
func TestNewServerJoinsNoOtherClusterAtAddressesThatAnOldDiskNames(t *testing.T) {
	s := scene.NewScenario(t)
	kept, strays, server := s.Members[0], slices.Clone(s.Members[1:]), s.Servers[0]
	snapshot := kept.Backup()
	scene.Each(strays, s.Replace)
	strays = s.FormStrayCluster(strays)
	s.Run(3 * time.Second)
	s.Expect(strays[0].Member().Ready() == nil, "the other cluster has not formed")

	scene.Each(s.Members, (*sim.Machine).Kill)
	scene.Each(s.Servers, (*sim.Machine).Kill)
	kept.SwapDisk(snapshot)
	server.StoreFlag = sim.AddressesOf(s.Members)
	scene.Each([]*sim.Machine{kept, server}, (*sim.Machine).Start)
	s.Run(3 * time.Second)
	s.Expect(!server.Memory.Elsewhere, "%v has joined the other cluster", server)
}

// A dead member is replaced by the book, and is later repaired. Two other disks go back. Those three are cut off for 4 s.
func TestOldDisksOfAnEarlierMembershipOverwriteNoCurrentLog(t *testing.T) {
	s := scene.NewScenario(t)
	current, dead, reverted := s.Leader(), s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	snapshot := reverted.Backup()
	dead.PowerOff()
	s.Perform(scene.RemoveDead(dead))
	successor := s.NewMember()
	s.Perform(scene.AddMember(successor))
	for range 2 { // So that the real store can spare the two.
		s.Perform(scene.AddMember(s.NewMember()))
	}
	s.ConfirmACreateAndAnAdvance()

	heal := s.CutOff(reverted.And(dead)...)
	s.Run(10 * sim.Milli)
	reverted.SwapDisk(snapshot)
	scene.Each(reverted.And(dead), (*sim.Machine).Start)
	s.Run(4 * time.Second)
	heal()
	s.Run(20 * time.Second)
	if current.Drive.Catalog().Owners.Of(99) == 0 {
		t.Errorf("%v never failed, and its disk has lost a confirmed create", current)
	}
	if successor.Member().Outsider() {
		t.Errorf("%v was never removed: %v", successor, successor.Member().Ready())
	}
}

// A deposed leader's log is the longer, but its last entries were never committed. It restarts with two old disks beside
// it, and only the servers remember what the next leader committed.
func TestLongLogOfADeposedLeaderUndoesNothingThatServersRemember(t *testing.T) {
	t.Run("by their marks", func(t *testing.T) { restartBesideALongLog(scene.NewScenario(t)) })
	t.Run("by their positions alone", func(t *testing.T) {
		s := scene.NewScenario(t)
		s.WithholdMarks()
		restartBesideALongLog(s)
	})
}

func restartBesideALongLog(s scene.Scenario) {
	deposed, holder, reverted := s.Leader(), s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	snapshot, heal := reverted.Backup(), s.CutOffButForReservations(deposed)
	for range 100 {
		deposed.Perform(func(now clock.Instant) { deposed.Member().Note(now, catalog.Event{Kind: catalog.CommandEvent}) })
	}
	s.Run(50 * sim.Milli)
	deposed.PowerOff()
	s.Perform(scene.Create(99))
	s.Get(s.Clients[0], 99)
	s.Expect(s.Catalog().Applied.Revision < deposed.Drive.Catalog().Applied.Revision, "its log is not the longer, so this test proves nothing")

	scene.Each(s.Members, (*sim.Machine).PowerOff)
	heal()
	s.Run(10 * sim.Milli)
	reverted.SwapDisk(snapshot)
	scene.Each(reverted.And(deposed), (*sim.Machine).Start)
	s.Run(10 * time.Second)
	holder.Start()
	s.Get(s.Clients[0], 99)
}

// Every disk is lost. The empty members form a cluster while the one server that remembers the old cluster is cut off.
func TestNewStoreThatHearsAWitnessOnlyAfterFormingTakesNoInit(t *testing.T) {
	s := scene.NewScenario(t)
	leftover := s.Servers[0]
	heal := s.CutOff(leftover)
	scene.Each(s.Others(leftover), (*sim.Machine).Kill)
	s.Run(10 * sim.Milli)
	scene.Each(s.Members, func(m *sim.Machine) { m.SwapDisk(nil) })
	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).Start)
	s.Until("a new cluster has formed", func() bool { return len(s.Members[0].Member().Catalog().Servers) == 3 })
	heal()
	s.Run(time.Second)
	scene.Each(s.Members, func(m *sim.Machine) {
		m.Perform(func(now clock.Instant) {
			m.Member().OverruleFiles(now, []ids.Address{leftover.Address}) // They would stop the init too.
			_ = m.Member().Submit(now, 1, s.InitOperation())
		})
	})
	s.Run(time.Second)
	if len(s.Members[0].Member().Catalog().Groups) > 0 {
		t.Errorf("the store took an init, and tenant 1 now gets %v", s.Get(s.NewClient(), 1).Time())
	}
}

// The real store has settled two changes that the old disks lack, and is in the middle of a third.
func TestSecondStoreOverwritesNoLogWhileAChangeOfMembersIsUnfinished(t *testing.T) {
	s := scene.NewScenario(t)
	dead, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	snapshot := reverted.Backup()
	dead.PowerOff()
	s.Perform(scene.RemoveDead(dead))
	for range 3 { // So that the real store can spare the two.
		s.Perform(scene.AddMember(s.NewMember()))
	}
	s.ConfirmACreateAndAnAdvance()
	reverted[0].PowerOff()
	s.Expect(!s.Try(5*time.Second, scene.RemoveMember(reverted[0])), "the removal was confirmed, though the member has not saved it")
	s.Expect(s.Catalog().Membership.Leaving == reverted[0].Address, "the removal has not begun, so this test proves nothing")

	heal := s.CutOff(reverted.And(dead)...)
	s.Run(10 * sim.Milli)
	reverted.SwapDisk(snapshot)
	dead.Retired = false
	scene.Each(reverted.And(dead), (*sim.Machine).Start)
	s.Run(6 * time.Second)
	heal()
	s.Run(10 * time.Second)
	s.Served()
}

// The members that restart have never heard of the long lease that a server, cut off from them, still holds.
func TestLeaseThatWasLengthenedInLostEntriesGivesNoAnswerAfterARestart(t *testing.T) {
	s := scene.NewScenario(t)
	holder, down, reverted := s.Leader(), s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	snapshot, before := reverted.Backup(), s.Setup.Lease
	down.PowerOff()
	s.Setup.Lease = lease.Max
	scene.Each(reverted.And(holder), func(m *sim.Machine) { m.Kill(); m.Start() })
	s.Run(20 * time.Second)
	spare := s.Primary(2)
	s.Perform(scene.Handover(s.Group(2).ID, s.Standby(2)))
	s.Served()

	// One virtual machine goes back, command line and all, and the member that was down returns.
	s.Setup.Lease = before
	old, era := s.Primary(2), s.Catalog().Era
	side := reverted.And(down, spare, s.Clients[1])
	s.CutOff(side...)
	s.Run(10 * sim.Milli)
	reverted.SwapDisk(snapshot)
	spare.Kill()
	scene.Each(side, (*sim.Machine).Start)
	askBothPrimaries(s, era, old, spare)
}

// askBothPrimaries has each client ask for tenant 2, while a restart after an era gives it to spare, and old still believes in its lease.
func askBothPrimaries(s scene.Scenario, era ids.Era, old, spare *sim.Machine) {
	overlaps := false
	for end := s.Now() + 5*time.Second; s.Now() < end && s.Failure == nil; s.Run(20 * sim.Milli) {
		s.Clients[0].Call(2, 1, 100*sim.Milli)
		s.Clients[1].Call(2, 1, 100*sim.Milli)
		replaced := s.Catalog().Era > era && s.Primary(2) == spare // Until that era the catalog may be the old disk's.
		overlaps = overlaps || replaced && old.Process.(*sim.TimestampServer).Ready(old.Clock()) == nil
	}
	s.Get(s.Clients[1], 2)
	s.Expect(overlaps, "%v had no lease left when it was replaced, so nothing was tested", old)
}

// All four members hear each other, and the one that holds the operation merely syncs slowly.
func TestRestartLosesNothingThatAReachableMemberHolds(t *testing.T) {
	s := scene.NewScenario(t)
	holder, laggard, reverted := s.Leader(), s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	snapshot := reverted.Backup()
	laggard.PowerOff()
	s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
	all := slices.Concat(s.Members, s.Servers)
	scene.Each(all, (*sim.Machine).PowerOff)
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	holder.SlowDisk(time.Second)
	scene.Each(all, (*sim.Machine).Start)
	s.Run(10 * time.Second)
	s.Expect(s.Catalog().Owners.Of(99) != 0, "a confirmed create is undone")
}

// A removal is in the logs of the leader and of the member that it removes, and is not committed. That member wins the
// restart, commits its own removal and steps down. The other two hold the entry, and must learn that it is committed.
func TestRestartThatARemovedMemberLeadsEnds(t *testing.T) {
	for name, lose := range map[string]func(leader *sim.Machine){
		"the leader stays dead":        (*sim.Machine).Kill,
		"the leader has an empty disk": func(leader *sim.Machine) { leader.SwapDisk(nil); leader.Start() },
	} {
		for seed := range uint64(210) { // Few seeds take that course by themselves, so the last ten are helped.
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(setup *sim.Setup) { setup.Seed, setup.Latency = seed, sim.Milli })
				if name == "the leader stays dead" { // Three members could not spare it.
					s.Perform(scene.AddMember(s.NewMember()))
				}
				s.Run(2 * time.Second)
				leader, leaving := s.Leader(), s.Followers()[0]
				heal := s.CutOffButForReservations(s.Followers()[1:]...)
				s.Begin(scene.RemoveMember(leaving))
				s.Run(50 * sim.Milli)
				s.Expect(leaving.Drive.Membership().Leaving == leaving.Address, "the removal is not in the log, so this test proves nothing")
				if removal := uint64(leaving.Drive.Membership().Since.Revision); seed >= 200 {
					tooEarly := func(m *msg.Message) bool {
						return scene.RaftMessages(pb.MsgPreVote)(m) && slices.Contains(s.Members, leaving)
					}
					s.Disturb(s.Others(leaving), s.Members, sim.Noise{Loss: 1, Only: tooEarly})
					s.Disturb([]*sim.Machine{leaving}, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return sim.RaftOf(m).GetCommit() >= removal }})
				}
				leaving.Kill()
				lose(leader)
				heal()
				s.Run(time.Second)
				leaving.Start()

				began, call := s.Now(), s.Clients[0].Call(1, 1, time.Minute)
				s.Await(2*time.Minute, func() bool { return call.Ended })
				s.Expect(s.Now()-began <= sim.RecoveryLimit, "the call ended after %v: %v", s.Now()-began, call.Outcome)
			})
		}
	}
}

// secondStore replaces a dead member by the book. It then starts that member's disk and old copies of two others, cut off
// from all but one new server, and waits until that server has a lease from them.
func secondStore(s scene.Scenario) (members []*sim.Machine, server *sim.Machine, heal func()) {
	dead, reverted, server := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}, s.Servers[3]
	snapshot := reverted.Backup()
	dead.PowerOff()
	s.Perform(scene.RemoveDead(dead))
	for range 3 { // So that the real store can spare the two.
		s.Perform(scene.AddMember(s.NewMember()))
	}
	s.ConfirmACreateAndAnAdvance()

	side := reverted.And(dead, server)
	heal = s.CutOff(side...)
	server.Kill()
	s.Run(time.Second)
	reverted.SwapDisk(snapshot)
	dead.Retired = false
	scene.Each(side, (*sim.Machine).Start)
	s.Until("the second store grants a lease", func() bool { return server.Process.(*sim.TimestampServer).Ready(server.Clock()) == nil })
	server.Pause() // No client may reach it, since nothing could keep two stores in order.
	return reverted.And(dead), server, heal
}

func TestSecondStoresMemberAndServerReturnToTheRealOne(t *testing.T) {
	s := scene.NewScenario(t)
	members, server, heal := secondStore(s)
	heal()
	s.Until("the old disk has been replaced", func() bool { return members[1].Drive.Catalog().Owners.Of(99) != 0 })
	server.Resume()
	s.Until("the server registers with the real store", func() bool { return s.Catalog().Servers[server.Address].State == view.Live })
	s.Expect(members[0].Member().Outsider(), "the removed member still counts itself a member")

	// Nothing that the second store committed may keep the real one from restarting.
	scene.Each(s.Members, (*sim.Machine).Kill)
	s.Run(time.Second) // The leases run out.
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Served()
}

// While the member followed the second store, it expected the real store's servers to catch up with that one's log.
func TestMemberThatHasLeftASecondStoreTakesPartInFailovers(t *testing.T) {
	s := scene.NewScenario(t)
	members, _, heal := secondStore(s)
	returned := members[1]
	heal()
	s.Until("the old disk has been replaced", func() bool { return returned.Drive.Catalog().Owners.Of(99) != 0 })
	s.Run(5 * time.Second)
	scene.Each(sim.Where(s.Followers(), func(m *sim.Machine) bool { return m != returned })[:2], (*sim.Machine).Kill)
	s.Primary(1).Kill()
	s.Served()
}

// The servers remember the cluster, and every disk holds the entry that formed it. But no disk knows that entry to be committed.
func TestClusterSurvivesABlackoutJustAfterItHasFormed(t *testing.T) {
	t.Parallel()
	w := sim.NewWorld(sim.Setup{Size: sim.Size{Servers: 3, Groups: 1, Tenants: 1}, Seed: *scene.ScenarioSeed, Members: 4, Latency: sim.Milli / 4, Sync: 200 * sim.Milli})
	remembers := func(m *sim.Machine) bool { return m.Process.(*sim.TimestampServer).View().Cluster != 0 }
	w.Await(sim.RecoveryLimit, func() bool { return w.Catalog().Cluster != 0 })
	scene.Each(w.Members, (*sim.Machine).HangDisk)
	if !w.Await(sim.RecoveryLimit, func() bool { return slices.ContainsFunc(w.Servers, remembers) }) {
		t.Fatal("no server has heard of the cluster")
	}
	for _, m := range w.Members {
		m.Drive.Saving = nil // None of the write reaches the disk.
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
	s := scene.NewScenario(t)
	members, server, heal := secondStore(s)
	s.Disturb(s.Others(server), []*sim.Machine{server}, sim.Noise{Loss: 1})
	heal()
	s.Cut([]*sim.Machine{server}, s.Clients)
	s.Until("the old disk has been replaced", func() bool { return members[1].Drive.Catalog().Owners.Of(99) != 0 })
	server.Resume()
	scene.Each(s.Members, (*sim.Machine).Kill)
	s.Run(time.Second) // The leases run out.
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Served()
}

// The thief names members of its own, in a change that seems to have settled long after anything that the store has seen.
func TestLyingServerStopsNoRunningStoreAndCanBeOverruledInARestart(t *testing.T) {
	s := scene.NewScenario(t)
	thief, endOfTime := s.Servers[3], ids.Position{Term: math.MaxUint64}
	lie := &msg.Message{Cluster: s.Catalog().Cluster, Testimony: &view.Membership{Members: []ids.Address{"x", "y"}, Changes: 1, Since: endOfTime, Updated: endOfTime}}
	var keepLying func()
	keepLying = func() {
		scene.Each(s.Members, func(m *sim.Machine) { thief.Send(m, lie) })
		s.After(100*sim.Milli, keepLying)
	}
	keepLying()
	s.Undisturbed(3*time.Second, sim.RecoveryLimit)

	scene.Each(s.Members, (*sim.Machine).Kill)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Run(3 * time.Second)
	scene.Each(s.Members, func(m *sim.Machine) {
		witnesses := m.Member().Witnesses()
		s.Expect(len(witnesses) == 1 && witnesses[0].Address == thief.Address, "%v waits on %v", m, witnesses)
		m.Perform(func(now clock.Instant) { m.Member().Overrule(now, []ids.Address{thief.Address}) })
	})
	s.Served()
}

// replaceAllMembers replaces every member by the book, and returns the former ones, switched off and with the disks that they had before.
func replaceAllMembers(s scene.Scenario) (former []*sim.Machine) {
	former = s.Members
	snapshots := scene.Together(former).Backup()
	scene.Each(former, s.Replace)
	s.ConfirmACreateAndAnAdvance()
	for i, snapshot := range snapshots {
		former[i].Retired = false
		former[i].SwapDisk(snapshot)
	}
	return former
}

// With every member present a restart waits only half a second, and the servers must be asked in that time. They renew
// only with the later members, which are down.
func TestAllDisksOfAnEarlierMembershipDoNotRestartBesideRunningServers(t *testing.T) {
	s := scene.NewScenario(t)
	former := replaceAllMembers(s)
	present := s.Members
	scene.Each(present, (*sim.Machine).PowerOff)
	scene.Each(former, (*sim.Machine).Start)
	s.Expect(!s.Await(5*time.Second, func() bool { return s.Leader() != nil }), "the old disks have elected a leader")
	scene.Each(present, (*sim.Machine).Start)
	s.Served()
}

// A member passes on what it has heard, so two members can go on remembering a restart after its last copy is lost.
func TestMembersThatHeardOfALostEntryAreNamedAndCanBeOverruled(t *testing.T) {
	s := scene.NewScenario(t)
	holder, reverted := s.Members[0], s.Members[1:]
	snapshots := scene.Together(reverted).Backup()
	s.RestartStore()
	s.Served()
	scene.Each(slices.Concat(s.Servers, reverted), (*sim.Machine).Kill)
	for i, snapshot := range snapshots {
		reverted[i].SwapDisk(snapshot)
		reverted[i].Start()
	}
	s.Run(200 * sim.Milli)
	holder.Retire()
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Run(6 * time.Second)

	witnesses := reverted[0].Member().Witnesses()
	s.Expect(len(witnesses) == 1, "the store waits on %v, and says: %v", witnesses, reverted[0].Member().Ready())
	scene.Each(reverted, func(m *sim.Machine) {
		m.Perform(func(now clock.Instant) { m.Member().Overrule(now, []ids.Address{witnesses[0].Address}) })
		s.Run(200 * sim.Milli) // Time for the other member to repeat what this one has just forgotten.
	})
	s.Served()
}

// An operator removes a member of a second store, so each store has a settled change that the other lacks.
func TestRivalStoresBothStopUntilOneIsSwitchedOff(t *testing.T) {
	s := scene.NewScenario(t)
	absent := s.Leader()
	members, server, heal := secondStore(s)
	remove := s.Named(scene.RemoveDead(absent))
	s.Until("the second store's change has settled", func() bool {
		scene.Each(members, func(m *sim.Machine) {
			m.Perform(func(now clock.Instant) { _ = m.Member().Submit(now, math.MaxUint32, remove) })
		})
		s.Run(100 * sim.Milli)
		membership := members[0].Member().Catalog().Membership
		return membership.Changes == 1 && len(membership.Unsaved) == 0
	})
	heal()
	s.Run(time.Second)
	server.Resume()
	leased := func(m *sim.Machine) bool { return m.Process.(*sim.TimestampServer).Ready(m.Clock()) == nil }
	s.Expect(!s.Await(sim.RecoveryLimit, func() bool { return slices.ContainsFunc(s.Servers, leased) }), "a server has a lease")
	s.Expect(absent.Member().Ready() != nil, "the real store says that all is well")

	scene.Each(members, (*sim.Machine).Retire)
	server.Kill() // It remembers the second store, and so would be a witness in the next restart.
	server.Start()
	s.Served()
	s.Expect(absent.Drive.Catalog().Owners.Of(99) != 0, "the real store has lost a confirmed create")
}

// Only the servers can lead an old disk to the present members, and a thief testifies far more often than they do.
func TestLyingServerDoesNotKeepAnOldDiskFromAskingTheRealMembers(t *testing.T) {
	s := scene.NewScenario(t)
	old, thief := replaceAllMembers(s)[0], s.Servers[3]
	lie := &msg.Message{Cluster: s.Catalog().Cluster, Testimony: &view.Membership{Members: []ids.Address{"x", "y"}}}
	old.Start()
	for end := s.Now() + sim.RecoveryLimit; s.Now() < end && !old.Member().Outsider(); s.Run(sim.Milli / 50) {
		thief.Send(old, lie)
	}
	s.Expect(old.Member().Outsider(), "the old disk has not learned that it was removed")
}

// As in TestLeaseThatWasLengthenedInLostEntriesGivesNoAnswerAfterARestart, but the member that holds those entries is present, and overruled.
func TestLeaseThatOnlyAnOverruledMemberKnowsOfGivesNoAnswerAfterARestart(t *testing.T) {
	s := scene.NewScenario(t)
	holder, down, reverted := s.Leader(), s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	snapshot, before := reverted.Backup(), s.Setup.Lease
	down.PowerOff()
	s.Setup.Lease = lease.Max
	scene.Each(reverted.And(holder), func(m *sim.Machine) { m.Kill(); m.Start() })
	s.Run(20 * time.Second)
	spare := s.Primary(2)
	s.Perform(scene.Handover(s.Group(2).ID, s.Standby(2)))
	s.Served()

	s.Setup.Lease = before
	old, era := s.Primary(2), s.Catalog().Era
	side := reverted.And(holder, down, spare, s.Clients[1])
	s.CutOff(side...)
	old.Freeze() // This restart takes as long as the longest lease.
	s.After(2*time.Second, old.Resume)
	s.Run(10 * sim.Milli)
	holder.HangDisk()
	reverted.SwapDisk(snapshot)
	spare.Kill()
	scene.Each(side[1:], (*sim.Machine).Start)
	s.Run(100 * sim.Milli)
	scene.Each(reverted.And(down), func(m *sim.Machine) {
		m.Perform(func(now clock.Instant) { m.Member().Overrule(now, []ids.Address{holder.Address, spare.Address}) })
	})
	s.Judge.Lineage.Overruled = []*sim.Machine{holder, spare}
	askBothPrimaries(s, era, old, spare)
}

// One address is a member's in both stores, so a server of the real store may send its raises there. An answer names a
// position in the second store's log, which the real store will never reach.
func TestSecondStoresAnswerMakesNoServerAWitnessAgainstTheRealOne(t *testing.T) {
	s := scene.NewScenario(t)
	members, server, heal := secondStore(s)
	real := sim.Where(s.Stores, func(m *sim.Machine) bool { return !slices.Contains(members, m) })
	server.Kill()
	heal()
	s.Cut(members, slices.Concat(real, s.Clients))
	heal = s.Cut(real, s.Servers)
	s.Run(3 * time.Second)

	scene.Each(members, (*sim.Machine).Retire)
	heal()
	scene.Each(real, (*sim.Machine).Kill)
	scene.Each(real, (*sim.Machine).Start)
	s.Served()
}

// Members keep a record of each incarnation that renews, and have room for only so many.
func TestLyingServerCannotCrowdOutOthersWithMadeUpIncarnations(t *testing.T) {
	s := scene.NewScenario(t)
	thief, honest := s.Servers[3], s.Servers[:3]
	for i := range 2 * ids.MaxServers {
		renew := &msg.Message{Renew: &msg.Renew{Incarnation: ids.Incarnation(i + 1)}}
		scene.Each(s.Members, func(m *sim.Machine) { thief.Send(m, renew) })
	}
	s.Run(100 * sim.Milli)
	before := s.Catalog().Applied.Revision
	scene.Each(honest, (*sim.Machine).Kill)
	scene.Each(honest, (*sim.Machine).Start)
	back := func(r *view.Server) bool { return r.State == view.Live && r.Revision > before }
	s.Expect(s.Await(sim.RecoveryLimit/2, func() bool { return len(s.Catalog().ServersWhere(back)) == len(honest) }), "a server cannot register")
}

// The second store stays cut off from the real one, and keeps offering its view to the server that has left it.
func TestServerThatHasLeftASecondStoreDoesNotGoBackWhileTheRealOneRestarts(t *testing.T) {
	s := scene.NewScenario(t)
	second, server, heal := secondStore(s)
	others := sim.Where(s.Members, func(m *sim.Machine) bool { return !slices.Contains(second, m) })
	scene.Each(others, (*sim.Machine).Kill)
	heal()
	s.Cut(second, s.Others(append(second, server)...))
	s.Cut([]*sim.Machine{server}, slices.Concat(s.Clients, s.Servers))
	server.Resume()
	scene.Each(others, (*sim.Machine).Start)
	s.Run(time.Second)
	s.Served()
}

// The second store hears nobody but the servers, so only they can tell it of the real one.
// The cut ends at several moments, since the real store writes to its silent servers by a timer.
func TestServersThatHaveLeftASecondStoreAreNotWonBack(t *testing.T) {
	for _, longer := range []time.Duration{0, 250 * sim.Milli, 500 * sim.Milli, 750 * sim.Milli} {
		t.Run(longer.String(), func(t *testing.T) { leaveSecondStore(t, longer) })
	}
}

func leaveSecondStore(t *testing.T, cutLastsLonger time.Duration) {
	s := scene.NewScenario(t)
	former := replaceAllMembers(s)
	scene.Each(s.Clients, (*sim.Machine).Kill)
	scene.Each(s.Servers, (*sim.Machine).Kill)
	s.Run(time.Second)
	s.Cut(former, s.Members)
	heal := s.Cut(s.Servers, s.Members)
	scene.Each(slices.Concat(former, s.Servers), (*sim.Machine).Start)
	for _, m := range s.Servers {
		s.Until("the second store grants a lease", func() bool { return m.Process.(*sim.TimestampServer).Ready(m.Clock()) == nil })
	}
	s.Run(cutLastsLonger)
	revision := s.Catalog().Applied.Revision
	heal()
	s.AllRegister(revision)
	s.Get(s.NewClient(), 1)
}

// Seed 9310033639 at 65cf50d. The empty members hear of the cluster during their first election, and the one disk lacks a create.
func TestEmptyMembersThatHaveBegunToFormDoNotRestartFromOneDisk(t *testing.T) {
	s := scene.NewScenario(t)
	first, fifth := s.Members, s.NewMember()
	s.Perform(scene.AddMember(fifth))
	s.Run(time.Second)
	fifth.PowerOff()
	s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
	scene.Each(slices.Concat(first, s.Servers, s.Clients), (*sim.Machine).PowerOff)
	s.Run(10 * sim.Milli)
	scene.Each(first, func(m *sim.Machine) { m.SwapDisk(nil); m.Start() })
	for _, m := range first {
		s.Until("it has begun to form", func() bool {
			image, _, err := raftlog.Decode(m.Backup())
			return err == nil && ids.EraOf(image.HardState.GetTerm()) != 0
		})
	}
	fifth.Start()
	s.Run(sim.RecoveryLimit)
	s.Expect(!fifth.Member().Serving(), "the store has restarted from one disk of five")
}

// As above, but the empty members have saved their first entries, and have not yet learned that those are committed.
func TestMembersThatHaveAlmostFormedDoNotRestartFromOneDisk(t *testing.T) {
	for name, interrupt := range map[string]func(*sim.Machine){"running": func(*sim.Machine) {}, "after a power cut": (*sim.Machine).PowerOff} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			first, fifth := s.Members, s.NewMember()
			s.Perform(scene.AddMember(fifth))
			s.Run(time.Second)
			fifth.PowerOff()
			s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
			scene.Each(slices.Concat(first, s.Servers, s.Clients), (*sim.Machine).PowerOff)
			s.Run(10 * sim.Milli)
			scene.Each(first, func(m *sim.Machine) { m.SwapDisk(nil); m.SlowDisk(100 * sim.Milli); m.Start() })
			for _, m := range first {
				s.Until("it has saved an entry", func() bool { return ids.EraOf(m.Drive.Last.Term) != 0 })
			}
			scene.Each(first, interrupt)
			s.Run(sim.Milli)
			scene.Each(s.Stores, (*sim.Machine).Start)
			s.Run(sim.RecoveryLimit)
			s.Expect(!fifth.Member().Serving(), "the store has restarted from one disk of five")
		})
	}
}

// failToForm starts the members with empty disks, as if their volumes had failed to mount, and cuts their power
// when each has saved the first entry of a new cluster. It restarts the store from the real disks, and returns the others.
func failToForm(s scene.Scenario) (attempts [][]byte) {
	all, real := slices.Concat(s.Members, s.Servers, s.Clients), [][]byte{}
	scene.Each(all, (*sim.Machine).PowerOff)
	s.Run(10 * sim.Milli)
	for _, m := range s.Members {
		real = append(real, m.Backup())
		m.SwapDisk(nil)
		m.SlowDisk(100 * sim.Milli)
		m.Start()
	}
	for _, m := range s.Members {
		s.Until("it has saved an entry", func() bool { return ids.EraOf(m.Drive.Last.Term) != 0 })
	}
	for i, m := range s.Members {
		attempts = append(attempts, m.Backup())
		m.SwapDisk(real[i])
		m.RepairDisk()
	}
	s.Run(10 * sim.Milli)
	scene.Each(all, (*sim.Machine).Start)
	s.Served()
	return attempts
}

// createWithout confirms a create while one member is down, and then cuts the power of every machine.
func createWithout(s scene.Scenario, laggard *sim.Machine) {
	s.Run(time.Second)
	laggard.PowerOff()
	s.Perform(scene.Create(99))
	scene.Each(slices.Concat(s.Members, s.Servers, s.Clients), (*sim.Machine).PowerOff)
	s.Run(10 * sim.Milli)
}

// The members' volumes fail to mount twice. The store has restarted in between, so its era is later than the attempt's.
func TestAttemptToFormFromBeforeTheLastRestartCountsAsAnEmptyDisk(t *testing.T) {
	for _, added := range []bool{false, true} {
		t.Run(fmt.Sprint("a member is added: ", added), func(t *testing.T) {
			s := scene.NewScenario(t)
			attempts := failToForm(s)
			reverted, laggard := s.Members[:3], s.Members[3]
			if added {
				reverted, laggard = s.Members, s.NewMember()
				s.Perform(scene.AddMember(laggard))
			}
			createWithout(s, laggard)
			for i, m := range reverted {
				m.SwapDisk(attempts[i])
			}
			scene.Each(s.Members, (*sim.Machine).Start)
			s.Run(sim.RecoveryLimit)
			s.Expect(!laggard.Member().Serving(), "the store has restarted from one disk, which lacks a create")
		})
	}
}

// Members hear of the cluster while they save the term of another attempt to form one. A call for votes arrives just
// after that save, and the election and the copying of the log can fit in before their next tick.
func TestFormingMemberThatHasHeardOfAClusterCastsNoVoteBeforeItsNextTick(t *testing.T) {
	for seed := range uint64(24) { // Only some timings fit.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(setup *sim.Setup) {
				setup.Seed, setup.Latency, setup.Sync = setup.Seed+seed, sim.Milli/20, sim.Milli/20
			})
			last := len(s.Members) - 1
			voters, third, laggard := s.Members[:last-1], s.Members[last-1], s.Members[last]
			attempts := failToForm(s)
			createWithout(s, laggard)
			real := laggard.Backup()
			for i, m := range s.Members {
				m.SwapDisk(attempts[i])
				m.HangDisk()
				m.Start()
			}
			for _, voter := range voters {
				s.Until("it is saving a new term", func() bool { return voter.Drive.Saving != nil })
			}
			third.PowerOff()
			laggard.SwapDisk(real)
			laggard.RepairDisk()
			laggard.Start()
			// A slow save would put the restart off. No rule of safety may rest on that, so the voters do not admit to theirs.
			s.Disturb(voters, []*sim.Machine{laggard}, sim.Noise{Only: func(m *msg.Message) bool {
				if m != nil && m.Heartbeat != nil {
					m.Heartbeat.DiskInDoubt = false
				}
				return false
			}})
			release := s.Disturb([]*sim.Machine{laggard}, voters, sim.Noise{Stall: true, Only: func(m *msg.Message) bool { return sim.RaftOf(m) != nil }})
			s.Run(4 * time.Second)
			scene.Each(voters, (*sim.Machine).RepairDisk)
			release()
			s.Run(sim.RecoveryLimit)
			s.Expect(!laggard.Member().Serving(), "the store has restarted from one disk, which lacks a create")
		})
	}
}

// One member gets none of the first leader's entries. The others lose power before they have saved that the cluster
// formed. Had the first been told the cluster's name, they could neither form again nor learn that name.
func TestStoreFormsThoughAPowerCutLosesTheNewClustersName(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Seed += seed })
			scene.Each(slices.Concat(s.Members, s.Servers, s.Clients), (*sim.Machine).PowerOff)
			s.Run(10 * sim.Milli)
			scene.Each(s.Members, func(m *sim.Machine) { m.SwapDisk(nil); m.SlowDisk(100 * sim.Milli); m.Start() })
			leads := func(m *sim.Machine) bool { return m.Member().Leading() }
			s.Until("one is elected", func() bool { return slices.ContainsFunc(s.Members, leads) })
			leader, others := sim.Where(s.Members, leads)[0], sim.Where(s.Members, func(m *sim.Machine) bool { return !leads(m) })
			heal := s.Disturb([]*sim.Machine{leader}, others[:1], sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return sim.RaftOf(m) != nil }})
			s.Until("the cluster has formed", func() bool { return leader.Member().Catalog().Cluster != 0 })
			s.Run(20 * sim.Milli)
			scene.Each(append(others[1:], leader), (*sim.Machine).PowerOff)
			s.Run(10 * sim.Milli)
			heal()
			scene.Each(append(others[1:], leader), (*sim.Machine).Start)
			s.Until("the store serves", func() bool { return others[0].Member().Serving() })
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
		l := sim.NewJudge().Lineage
		l.NoteElection(3, logs[secondIsFirst], secondIsFirst)
		l.NoteElection(3, logs[!secondIsFirst], !secondIsFirst)
		if !l.Holds(at(3, 486), change) {
			t.Error("the real store seems to lack its own change")
		}
		if l.Holds(at(3, 20), change) || l.Holds(at(3, 486), at(3, 20)) {
			t.Error("the second store passes for the real one")
		}
	}
}
