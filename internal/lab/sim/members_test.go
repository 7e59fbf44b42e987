package sim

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
	"github.com/ledgerline/tso/internal/lab/history"
)

func addMember(m *Machine) catalog.Operation {
	return catalog.Operation{Kind: catalog.AddMember, Server: m.Address}
}

// removeMember waits for the member to save its removal, and removeDead declares its disk destroyed instead.
func removeMember(m *Machine) catalog.Operation {
	return catalog.Operation{Kind: catalog.RemoveMember, Server: m.Address}
}

func removeDead(m *Machine) catalog.Operation {
	return catalog.Operation{Kind: catalog.RemoveMember, Server: m.Address, Members: []ids.Address{m.Address}}
}

func (s scenario) replace(old *Machine) {
	s.t.Helper()
	s.do(addMember(s.NewMember()))
	s.do(removeDead(old))
	old.Retire()
}

// try repeats an operation for some time, whether or not the store will allow it.
func (s scenario) try(d time.Duration, op catalog.Operation) bool {
	_, ok := s.Do(d, op)
	return ok
}

// halfAdd begins to add a newcomer, and gives up once the newcomer has caught up.
func (s scenario) halfAdd() *Machine {
	newcomer := s.NewMember()
	s.Run(200 * ms)
	s.begin(addMember(newcomer))
	s.Run(2 * time.Second)
	s.expect(s.Catalog().Membership.Joining == newcomer.Address, "the newcomer is not joining")
	return newcomer
}

// askBothSides has the first client, and then another, ask for tenant 1 again and again. Two primaries would be caught out of order.
func (s scenario) askBothSides(d time.Duration) {
	for end := s.now + d; s.now < end && s.failure == nil; s.Run(20 * ms) {
		s.Clients[0].Call(1, 1, 100*ms)
		s.Clients[1].Call(1, 1, 100*ms)
	}
}

func (s scenario) cutOff(side ...*Machine) (heal func()) { return s.Cut(side, s.Others(side...)) }

// cutOffButForReservations is like cutOff, but a leader can still write entries, as if the cut came just after their places were reserved.
func (s scenario) cutOffButForReservations(side ...*Machine) (heal func()) {
	return s.disturbBoth(side, s.Others(side...), Noise{Loss: 1, Only: allButReservations})
}

func allButReservations(m *msg.Message) bool {
	return m == nil || m.Reserve == nil && m.Reserved == nil
}

// expectMoveOnlyOn checks a story's premise: that a move has begun on the disks of some members, and of no other.
func (s scenario) expectMoveOnlyOn(holders ...*Machine) {
	s.t.Helper()
	for _, m := range s.Members {
		holds := len(m.drive.catalog().Transfers) > 0
		s.expect(holds == slices.Contains(holders, m), "whether %v has the move is %v, so this test proves nothing", m, holds)
	}
}

func TestNobodyNoticesTheStoreGrowShrinkAndBeReplaced(t *testing.T) {
	s := newScenario(t, withLease(lease.Min))
	s.Run(time.Second)
	first, epoch, calls := s.Members, s.group(1).Epoch, len(s.judge.calls)
	fifth := s.NewMember()
	s.do(addMember(fifth))
	sixth := s.NewMember()
	s.do(addMember(sixth))
	s.expect(len(s.Members) == 6, "the store has %v", s.Members)
	s.do(removeMember(fifth))
	s.do(removeMember(sixth))
	s.Leader().Retire()
	for _, old := range slices.Concat(where(first, func(m *Machine) bool { return m.retired }), where(first, (*Machine).running)) {
		s.replace(old)
	}
	s.served()
	s.expect(len(s.Members) == 4 && !slices.ContainsFunc(first, func(m *Machine) bool { return slices.Contains(s.Members, m) }), "the store has %v", s.Members)
	s.expect(s.group(1).Epoch == epoch, "a group has changed its primary")
	longest := history.LongestWaits(s.judge.calls[calls:]).Longest()
	s.expect(longest.Wait() <= 10*ms, "a caller waited %v: %v", longest.Wait(), longest)
	for _, client := range s.Clients {
		known := client.process.(*clientShell).Store() // A reply has room for as many addresses as a group has.
		s.expect(len(known) == ids.GroupSize && len(where(known, s.Catalog().Membership.Has)) == len(known), "%v takes the members for %v", client, known)
	}
}

func TestThoseWhoMissedEveryChangeFindTheNewMembers(t *testing.T) {
	s := newScenario(t)
	idle, cut, stopped := s.NewClient(), s.Servers[0], s.Servers[1]
	for tenant := range ids.TenantID(3) {
		s.get(idle, tenant+1)
	}
	heal := s.cutOff(cut)
	stopped.Kill()
	idle.Pause() // It may yet check a route, and hear of the first change.
	for _, old := range s.Members {
		s.replace(old)
	}
	heal()
	stopped.Start()
	s.until("both servers are live", func() bool {
		return s.Catalog().Servers[cut.Address].State == catalog.Live && s.Catalog().Servers[stopped.Address].State == catalog.Live
	})

	idle.Resume()
	known := func() []ids.Address { return where(idle.process.(*clientShell).Store(), s.Catalog().Membership.Has) }
	s.expect(len(known()) == 0, "the idle client has heard of %v", known())
	s.Primary(3).Kill() // The only server that the client would ask about a tenant that has no route.
	call := idle.Call(99, 1, recoveryLimit)
	s.Await(2*recoveryLimit, func() bool { return call.Ended })
	s.expect(call.Outcome == history.Unknown, "the idle client did not find the store: %v", call.Call)
	s.expect(len(known()) >= ids.GroupSize, "only a server that forwards has helped the idle client") // A reply has room for so many.
}

func TestMemberWithAnEmptyDiskRejoinsMembersThatItsCommandLineDoesNotName(t *testing.T) {
	s := newScenario(t)
	first := s.Members
	each(first[1:], s.replace)
	first[0].SwapDisk(nil)
	first[0].Start()
	s.until("the member has joined", func() bool { return first[0].member().Ready() == nil })
}

func TestChangeWaitsRatherThanLeaveTheStoreWithoutAMajority(t *testing.T) {
	s := newScenario(t)
	followers := s.followers()
	followers[0].Kill()
	s.Run(time.Second)
	s.expect(!s.try(2*time.Second, removeMember(followers[1])), "the last live follower was removed")
	said := s.Leader().member().Status(s.Leader().do).Store.MemberChange
	s.expect(strings.Contains(said, "without a healthy majority"), "the status says %q", said)
}

func TestNewcomerThatServersCannotReachIsNotAdded(t *testing.T) {
	s := newScenario(t)
	s.follower().Kill() // Every lease would need the newcomer's grant.
	newcomer := s.NewMember()
	heal := s.Cut([]*Machine{newcomer}, s.Servers[:1])
	s.expect(!s.try(4*time.Second, addMember(newcomer)), "the newcomer was added")
	heal()
	s.do(addMember(newcomer))
}

func TestNewcomersGrantMakesNoLease(t *testing.T) {
	s := newOrderScenario(t)
	s.cutOff(s.halfAdd(), s.followers()[0], s.followers()[1], s.Primary(1), s.Clients[0])
	s.askBothSides(2 * time.Second)
	call := s.Clients[0].Call(1, 1, time.Second)
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome != history.Issued, "two members and a newcomer have confirmed a request")
}

// The primary's view still shows the first six members. Four of those go on granting, while three of the latest four dismiss it.
func TestPrimaryThatMissedTwoChangesGetsNoLeaseFromTheOldMembers(t *testing.T) {
	s := newOrderScenario(t, withMembers(6))
	s.missChanges()
	s.askBothSides(2 * time.Second)
}

// A member or another server would give the client a milestone, and that alone would keep it from the old primary.
func TestPrimaryThatMissedTwoChangesServesNoClientThatMissedThemToo(t *testing.T) {
	s := newOrderScenario(t, withMembers(6))
	s.get(s.Clients[0], 1)
	s.Cut(s.Clients[:1], s.Members)
	s.Clients[0].Pause()
	s.missChanges()
	s.Clients[0].Resume()
	s.askBothSides(recoveryLimit)
}

// missChanges takes a store of six through four changes, since majorities that are any closer still share a member.
func (s scenario) missChanges() {
	primary, old := s.Primary(1), together(s.followers()[:4])
	cutOffWithPrimary := func(removed *Machine) {
		s.Cut([]*Machine{removed}, where(s.Others(removed), func(m *Machine) bool { return m != primary }))
	}
	change := func(op catalog.Operation) {
		op.Members = addressesOf(old[:3])
		s.do(op)
	}
	newcomer := s.NewMember()
	s.Run(200 * ms)
	s.begin(removeFor(old[0], newcomer)) // This one step lets it catch up.
	s.Run(2 * time.Second)
	each(old[:2], cutOffWithPrimary)
	s.Run(time.Second)
	s.Disturb(s.stores, []*Machine{primary}, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Grant == nil }})
	change(removeMember(old[0]))
	change(addMember(newcomer))
	cutOffWithPrimary(old[2])
	change(removeMember(old[1]))
	change(removeMember(old[2]))
	s.cutOff(old.and(primary, s.Clients[0])...)
}

// The primary's long lease comes from three members. After four quick changes, three others could dismiss it.
func TestSecondChangeWaitsForLeasesFromBeforeTheFirst(t *testing.T) {
	s := newOrderScenario(t, withLease(lease.Max))
	primary, leader, removed := s.Primary(1), s.Leader(), s.follower()
	newcomer := s.halfAdd()
	s.Cut([]*Machine{primary}, []*Machine{leader, newcomer})
	s.Run(2 * lease.Max)
	s.get(s.Clients[0], 1)
	s.cutOff(primary, s.Clients[0])
	s.do(addMember(newcomer))
	s.try(500*ms, removeMember(removed))
	s.expect(slices.Contains(s.Members, removed), "a second change was made within one lease")
	for range 2 * lease.Max / (20 * ms) {
		s.expectNoOverlap(1, primary)
		s.askBothSides(20 * ms)
	}
}

func (s scenario) newMemberHiddenFrom(m *Machine) *Machine {
	newcomer := s.NewMember()
	s.Cut([]*Machine{m}, []*Machine{newcomer})
	return newcomer
}

// restartBeside starts a store from two old disks and the disk of a member that has been cut off, beside the real store.
func (s scenario) restartBeside(missed *Machine, reverted together, old [][]byte) {
	server := where(s.Servers, func(m *Machine) bool { return m != s.Primary(1) })[0]
	s.HealNetwork()
	s.cutOff(reverted.and(missed, server, s.Clients[0])...)
	s.Run(10 * ms) // A message that was still on its way would give the real store away.
	reverted.SwapDisk(old)
	each([]*Machine{missed, server, s.Clients[0]}, (*Machine).Kill)
	each(reverted.and(missed, server, s.Clients[0]), (*Machine).Start)
	s.askBothSides(8 * time.Second)
}

func TestTwoOldDisksAndAMemberThatMissedAChangeStartNoSecondStore(t *testing.T) {
	s := newOrderScenario(t)
	missed, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
	old := reverted.Backup()
	s.cutOff(missed)
	s.do(addMember(s.newMemberHiddenFrom(missed)))
	s.try(3*time.Second, addMember(s.newMemberHiddenFrom(missed)))
	s.expect(len(s.Members) == 5, "a second change was made, though a member has not saved the first")
	s.restartBeside(missed, reverted, old)
}

func TestTwoOldDisksAndAMemberThatMissedItsRemovalStartNoSecondStore(t *testing.T) {
	s := newOrderScenario(t)
	missed, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
	old := reverted.Backup()
	s.cutOff(missed)
	s.try(time.Second, removeMember(missed))
	s.try(3*time.Second, addMember(s.newMemberHiddenFrom(missed)))
	s.expect(len(s.Members) == 3, "a second change was made, though the removed member has not saved the first")
	s.restartBeside(missed, reverted, old)
}

func TestTwoOldDisksAndAMemberThatSavedTheChangesStartNoSecondStore(t *testing.T) {
	s := newOrderScenario(t)
	current, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
	old := reverted.Backup()
	s.do(addMember(s.NewMember()))
	s.do(addMember(s.NewMember()))
	era := s.Catalog().Era
	s.restartBeside(current, reverted, old)
	s.expect(s.Catalog().Era == era, "the store has restarted")
}

func TestForgottenServerLeavesItsGroupsAndMayRegisterAgain(t *testing.T) {
	s := newScenario(t)
	server := s.Primary(1)
	forget := catalog.Operation{Kind: catalog.RemoveServer, Server: server.Address}
	s.expect(!s.try(2*time.Second, forget), "a running server was forgotten")
	server.Kill()
	s.do(forget)
	listed := s.Catalog().GroupsWhere(func(g *catalog.Group) bool { return slices.Contains(g.Members, server.Address) })
	s.expect(s.Catalog().Servers[server.Address] == nil && listed == nil, "the server is still in the catalog")
	server.Start()
	s.until("the server has registered", func() bool { return s.Catalog().Servers[server.Address] != nil })
	s.served()
}

func TestMemberThatWasAddedAgainVotesFromTheDiskOfItsRemoval(t *testing.T) {
	s := newScenario(t)
	returning, dead := s.Members[0], s.Members[1]
	s.do(removeMember(returning))
	s.Run(time.Second)
	removedDisk := returning.Backup()
	s.do(addMember(returning))
	s.Run(time.Second)
	dead.Kill()
	returning.SwapDisk(removedDisk)
	returning.Start()
	s.Run(time.Second) // The leases run out.
	s.served()
}

// Seed 600019123 at e7674b8: the old majority committed entries after a removal, and a strict restart lost them.
func TestNothingAfterARemovalIsCommittedByTheOldMajority(t *testing.T) {
	s := newScenario(t, func(setup *Setup) { setup.Strict = true })
	s.Run(2 * time.Second)
	leaving, hung := s.followers()[0], s.followers()[1]
	hung.HangDisk()
	s.Leader().SlowDisk(20 * ms)
	s.begin(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{98}}) // The next entries share one sync, behind this one.
	s.begin(removeMember(leaving))
	s.begin(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
	s.until("the member is removed", func() bool { return len(s.Members) == 3 })
	s.Run(time.Second)
	s.expect(s.Catalog().Applied == s.Catalog().Membership.Since, "only two of the three members have saved entry %d", s.Catalog().Applied.Revision)
	hung.RepairDisk()
	s.served()
}

func TestRepeatOfAChangeCanNameAnotherDestroyedDisk(t *testing.T) {
	for _, kind := range []catalog.Kind{catalog.AddMember, catalog.RemoveMember} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			s := newScenario(t, withMembers(map[catalog.Kind]int{catalog.AddMember: 4, catalog.RemoveMember: 6}[kind]))
			first, second := s.followers()[0], s.followers()[1]
			op := removeDead(first)
			if kind == catalog.AddMember {
				op = addMember(s.NewMember())
				op.Members = []ids.Address{first.Address} // It runs on, since five members cannot spare two.
			} else {
				first.Kill()
			}
			second.Kill()
			s.try(4*time.Second, op)
			s.expect(slices.Contains(s.Catalog().Membership.Unsaved, second.Address), "the change does not wait for %v", second)

			op.Members = append(op.Members, second.Address)
			s.do(op)
			s.expect(len(s.Catalog().Membership.Unsaved) == 0, "the change waits for %v", s.Catalog().Membership.Unsaved)
		})
	}
}
