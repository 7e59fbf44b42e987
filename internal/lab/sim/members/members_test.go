package members

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// askBothSides has the first client, and then another, ask for tenant 1 again and again. Two primaries would be caught out of order.
func askBothSides(s scene.Scenario, d time.Duration) {
	for end := s.Now() + d; s.Now() < end && s.Failure == nil; s.Run(20 * sim.Milli) {
		s.Clients[0].Call(1, 1, 100*sim.Milli)
		s.Clients[1].Call(1, 1, 100*sim.Milli)
	}
}

func TestNobodyNoticesTheStoreGrowShrinkAndBeReplaced(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Min))
	s.Run(time.Second)
	first, epoch, calls := s.Members, s.Group(1).Epoch, len(s.Judge.Calls)
	fifth := s.NewMember()
	s.Perform(scene.AddMember(fifth))
	sixth := s.NewMember()
	s.Perform(scene.AddMember(sixth))
	s.Expect(len(s.Members) == 6, "the store has %v", s.Members)
	s.Perform(scene.RemoveMember(fifth))
	s.Perform(scene.RemoveMember(sixth))
	s.Leader().Retire()
	for _, old := range slices.Concat(sim.Where(first, func(m *sim.Machine) bool { return m.Retired }), sim.Where(first, (*sim.Machine).Running)) {
		s.Replace(old)
	}
	s.Served()
	s.Expect(len(s.Members) == 4 && !slices.ContainsFunc(first, func(m *sim.Machine) bool { return slices.Contains(s.Members, m) }), "the store has %v", s.Members)
	s.Expect(s.Group(1).Epoch == epoch, "a group has changed its primary")
	longest := history.LongestWaits(s.Judge.Calls[calls:]).Longest()
	s.Expect(longest.Wait() <= 10*sim.Milli, "a caller waited %v: %v", longest.Wait(), longest)
	for _, client := range s.Clients {
		known := client.Process.(*sim.ClientShell).Store() // A reply has room for as many addresses as a group has.
		s.Expect(len(known) == ids.GroupSize && len(sim.Where(known, s.Catalog().Membership.Has)) == len(known), "%v takes the members for %v", client, known)
	}
}

func TestThoseWhoMissedEveryChangeFindTheNewMembers(t *testing.T) {
	s := scene.NewScenario(t)
	idle, cut, stopped := s.NewClient(), s.Servers[0], s.Servers[1]
	for tenant := range ids.TenantID(3) {
		s.Get(idle, tenant+1)
	}
	heal := s.CutOff(cut)
	stopped.Kill()
	idle.Pause() // It may yet check a route, and hear of the first change.
	for _, old := range s.Members {
		s.Replace(old)
	}
	heal()
	stopped.Start()
	s.Until("both servers are live", func() bool {
		return s.Catalog().Servers[cut.Address].State == view.Live && s.Catalog().Servers[stopped.Address].State == view.Live
	})

	idle.Resume()
	known := func() []ids.Address {
		return sim.Where(idle.Process.(*sim.ClientShell).Store(), s.Catalog().Membership.Has)
	}
	s.Expect(len(known()) == 0, "the idle client has heard of %v", known())
	s.Primary(3).Kill() // The only server that the client would ask about a tenant that has no route.
	call := idle.Call(99, 1, sim.RecoveryLimit)
	s.Await(2*sim.RecoveryLimit, func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Unknown, "the idle client did not find the store: %v", call.Call)
	s.Expect(len(known()) >= ids.GroupSize, "only a server that forwards has helped the idle client") // A reply has room for so many.
}

func TestMemberWithAnEmptyDiskRejoinsMembersThatItsCommandLineDoesNotName(t *testing.T) {
	s := scene.NewScenario(t)
	first := s.Members
	scene.Each(first[1:], s.Replace)
	first[0].SwapDisk(nil)
	first[0].Start()
	s.Until("the member has joined", func() bool { return first[0].Member().Ready() == nil })
}

func TestChangeWaitsRatherThanLeaveTheStoreWithoutAMajority(t *testing.T) {
	s := scene.NewScenario(t)
	followers := s.Followers()
	followers[0].Kill()
	s.Run(time.Second)
	s.Expect(!s.Try(2*time.Second, scene.RemoveMember(followers[1])), "the last live follower was removed")
	said := s.Leader().Member().Status(s.Leader().Perform).Store.MemberChange
	s.Expect(strings.Contains(said, "without a healthy majority"), "the status says %q", said)
}

func TestNewcomerThatServersCannotReachIsNotAdded(t *testing.T) {
	s := scene.NewScenario(t)
	s.Follower().Kill() // Every lease would need the newcomer's grant.
	newcomer := s.NewMember()
	heal := s.Cut([]*sim.Machine{newcomer}, s.Servers[:1])
	s.Expect(!s.Try(4*time.Second, scene.AddMember(newcomer)), "the newcomer was added")
	heal()
	s.Perform(scene.AddMember(newcomer))
}

func TestNewcomersGrantMakesNoLease(t *testing.T) {
	s := scene.NewOrderScenario(t)
	s.CutOff(s.HalfAdd(), s.Followers()[0], s.Followers()[1], s.Primary(1), s.Clients[0])
	askBothSides(s, 2*time.Second)
	call := s.Clients[0].Call(1, 1, time.Second)
	s.Until("the call ends", func() bool { return call.Ended })
	s.Expect(call.Outcome != history.Issued, "two members and a newcomer have confirmed a request")
}

// The primary's view still shows the first six members. Four of those go on granting, while three of the latest four dismiss it.
func TestPrimaryThatMissedTwoChangesGetsNoLeaseFromTheOldMembers(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithMembers(6))
	missChanges(s)
	askBothSides(s, 2*time.Second)
}

// A member or another server would give the client a milestone, and that alone would keep it from the old primary.
func TestPrimaryThatMissedTwoChangesServesNoClientThatMissedThemToo(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithMembers(6))
	s.Get(s.Clients[0], 1)
	s.Cut(s.Clients[:1], s.Members)
	s.Clients[0].Pause()
	missChanges(s)
	s.Clients[0].Resume()
	askBothSides(s, sim.RecoveryLimit)
}

// missChanges takes a store of six through four changes, since majorities that are any closer still share a member.
func missChanges(s scene.Scenario) {
	primary, old := s.Primary(1), scene.Together(s.Followers()[:4])
	cutOffWithPrimary := func(removed *sim.Machine) {
		s.Cut([]*sim.Machine{removed}, sim.Where(s.Others(removed), func(m *sim.Machine) bool { return m != primary }))
	}
	change := func(op catalog.Operation) {
		op.Members = sim.AddressesOf(old[:3])
		s.Perform(op)
	}
	newcomer := s.NewMember()
	s.Run(200 * sim.Milli)
	s.Begin(removeFor(old[0], newcomer)) // This one step lets it catch up.
	s.Run(2 * time.Second)
	scene.Each(old[:2], cutOffWithPrimary)
	s.Run(time.Second)
	s.Disturb(s.Stores, []*sim.Machine{primary}, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Grant == nil }})
	change(scene.RemoveMember(old[0]))
	change(scene.AddMember(newcomer))
	cutOffWithPrimary(old[2])
	change(scene.RemoveMember(old[1]))
	change(scene.RemoveMember(old[2]))
	s.CutOff(old.And(primary, s.Clients[0])...)
}

// The primary's long lease comes from three members. After four quick changes, three others could dismiss it.
func TestSecondChangeWaitsForLeasesFromBeforeTheFirst(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithLease(lease.Max))
	primary, leader, removed := s.Primary(1), s.Leader(), s.Follower()
	newcomer := s.HalfAdd()
	s.Cut([]*sim.Machine{primary}, []*sim.Machine{leader, newcomer})
	s.Run(2 * lease.Max)
	s.Get(s.Clients[0], 1)
	s.CutOff(primary, s.Clients[0])
	s.Perform(scene.AddMember(newcomer))
	s.Try(500*sim.Milli, scene.RemoveMember(removed))
	s.Expect(slices.Contains(s.Members, removed), "a second change was made within one lease")
	for range 2 * lease.Max / (20 * sim.Milli) {
		s.ExpectNoOverlap(1, primary)
		askBothSides(s, 20*sim.Milli)
	}
}

func newMemberHiddenFrom(s scene.Scenario, m *sim.Machine) *sim.Machine {
	newcomer := s.NewMember()
	s.Cut([]*sim.Machine{m}, []*sim.Machine{newcomer})
	return newcomer
}

// restartBeside starts a store from two old disks and the disk of a member that has been cut off, beside the real store.
func restartBeside(s scene.Scenario, missed *sim.Machine, reverted scene.Together, old [][]byte) {
	server := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != s.Primary(1) })[0]
	s.HealNetwork()
	s.CutOff(reverted.And(missed, server, s.Clients[0])...)
	s.Run(10 * sim.Milli) // A message that was still on its way would give the real store away.
	reverted.SwapDisk(old)
	scene.Each([]*sim.Machine{missed, server, s.Clients[0]}, (*sim.Machine).Kill)
	scene.Each(reverted.And(missed, server, s.Clients[0]), (*sim.Machine).Start)
	askBothSides(s, 8*time.Second)
}

func TestTwoOldDisksAndAMemberThatMissedAChangeStartNoSecondStore(t *testing.T) {
	s := scene.NewOrderScenario(t)
	missed, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	old := reverted.Backup()
	s.CutOff(missed)
	s.Perform(scene.AddMember(newMemberHiddenFrom(s, missed)))
	s.Try(3*time.Second, scene.AddMember(newMemberHiddenFrom(s, missed)))
	s.Expect(len(s.Members) == 5, "a second change was made, though a member has not saved the first")
	restartBeside(s, missed, reverted, old)
}

func TestTwoOldDisksAndAMemberThatMissedItsRemovalStartNoSecondStore(t *testing.T) {
	s := scene.NewOrderScenario(t)
	missed, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	old := reverted.Backup()
	s.CutOff(missed)
	s.Try(time.Second, scene.RemoveMember(missed))
	s.Try(3*time.Second, scene.AddMember(newMemberHiddenFrom(s, missed)))
	s.Expect(len(s.Members) == 3, "a second change was made, though the removed member has not saved the first")
	restartBeside(s, missed, reverted, old)
}

func TestTwoOldDisksAndAMemberThatSavedTheChangesStartNoSecondStore(t *testing.T) {
	s := scene.NewOrderScenario(t)
	current, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
	old := reverted.Backup()
	s.Perform(scene.AddMember(s.NewMember()))
	s.Perform(scene.AddMember(s.NewMember()))
	era := s.Catalog().Era
	restartBeside(s, current, reverted, old)
	s.Expect(s.Catalog().Era == era, "the store has restarted")
}

func TestForgottenServerLeavesItsGroupsAndMayRegisterAgain(t *testing.T) {
	s := scene.NewScenario(t)
	server := s.Primary(1)
	forget := catalog.Operation{Kind: catalog.RemoveServer, Server: server.Address}
	s.Expect(!s.Try(2*time.Second, forget), "a running server was forgotten")
	server.Kill()
	s.Perform(forget)
	listed := s.Catalog().GroupsWhere(func(g *view.Group) bool { return slices.Contains(g.Members, server.Address) })
	s.Expect(s.Catalog().Servers[server.Address] == nil && listed == nil, "the server is still in the catalog")
	server.Start()
	s.Until("the server has registered", func() bool { return s.Catalog().Servers[server.Address] != nil })
	s.Served()
}

func TestMemberThatWasAddedAgainVotesFromTheDiskOfItsRemoval(t *testing.T) {
	s := scene.NewScenario(t)
	returning, dead := s.Members[0], s.Members[1]
	s.Perform(scene.RemoveMember(returning))
	s.Run(time.Second)
	removedDisk := returning.Backup()
	s.Perform(scene.AddMember(returning))
	s.Run(time.Second)
	dead.Kill()
	returning.SwapDisk(removedDisk)
	returning.Start()
	s.Run(time.Second) // The leases run out.
	s.Served()
}

// Seed 600019123 at e7674b8: the old majority committed entries after a removal, and a strict restart lost them.
func TestNothingAfterARemovalIsCommittedByTheOldMajority(t *testing.T) {
	s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Strict = true })
	s.Run(2 * time.Second)
	leaving, hung := s.Followers()[0], s.Followers()[1]
	hung.HangDisk()
	s.Leader().SlowDisk(20 * sim.Milli)
	s.Begin(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{98}}) // The next entries share one sync, behind this one.
	s.Begin(scene.RemoveMember(leaving))
	s.Begin(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
	s.Until("the member is removed", func() bool { return len(s.Members) == 3 })
	s.Run(time.Second)
	s.Expect(s.Catalog().Applied == s.Catalog().Membership.Since, "only two of the three members have saved entry %d", s.Catalog().Applied.Revision)
	hung.RepairDisk()
	s.Served()
}

func TestRepeatOfAChangeCanNameAnotherDestroyedDisk(t *testing.T) {
	for _, kind := range []catalog.Kind{catalog.AddMember, catalog.RemoveMember} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(map[catalog.Kind]int{catalog.AddMember: 4, catalog.RemoveMember: 6}[kind]))
			first, second := s.Followers()[0], s.Followers()[1]
			op := scene.RemoveDead(first)
			if kind == catalog.AddMember {
				op = scene.AddMember(s.NewMember())
				op.Members = []ids.Address{first.Address} // It runs on, since five members cannot spare two.
			} else {
				first.Kill()
			}
			second.Kill()
			s.Try(4*time.Second, op)
			s.Expect(slices.Contains(s.Catalog().Membership.Unsaved, second.Address), "the change does not wait for %v", second)

			op.Members = append(op.Members, second.Address)
			s.Perform(op)
			s.Expect(len(s.Catalog().Membership.Unsaved) == 0, "the change waits for %v", s.Catalog().Membership.Unsaved)
		})
	}
}
