package members

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The client has followed every change of members. One of the servers that it knows then serves a second store.
func TestRunningClientDoesNotFollowAServerToASecondStore(t *testing.T) {
	s := scene.NewStory(t)
	first, server, client := s.Members, s.Primary(2), s.Clients[0]
	var disks [][]byte
	scene.Each(first, func(m *sim.Machine) { disks = append(disks, m.Backup()) })
	scene.Each(first, func(m *sim.Machine) {
		s.Replace(m)
		s.Get(client, 2)
	})
	s.Perform(s.Advance(2, time.Hour))
	side := append([]*sim.Machine{server}, first[:3]...)
	rest := sim.Where(slices.Concat(s.Members, s.Servers), func(m *sim.Machine) bool { return !slices.Contains(side, m) })
	s.Cut(side, rest)
	s.Cut(side, s.Clients[1:])
	scene.Each(side, (*sim.Machine).Kill)
	before := s.Get(client, 2)
	for i, m := range first[:3] {
		m.SwapDisk(disks[i])
		m.Retired = false
	}
	server.StoreFlag = sim.AddressesOf(first)
	scene.Each(side, (*sim.Machine).Start)
	s.Cut([]*sim.Machine{client}, rest)
	s.Run(sim.RecoveryLimit)
	if call := s.Ask(client, 2); call.Outcome == history.Issued {
		s.ExpectAbove(before, call)
	}
	s.HealNetwork()
	s.Run(sim.RecoveryLimit)
	s.ExpectServed(client, 2)
	s.ExpectAbove(before, s.Ask(client, 2))
}

// The client sleeps through the changes. Its old members' addresses then have a second store, and a real server serves it.
func TestClientThatMissedTheChangesDoesNotLeaveTheRealStoresServersForASecondStore(t *testing.T) {
	s := scene.NewStory(t)
	first, server, client := s.Members, s.Standby(2), s.Clients[0]
	var disks [][]byte
	scene.Each(first, func(m *sim.Machine) { disks = append(disks, m.Backup()) })
	s.Get(client, 2)
	client.Pause()
	scene.Each(first, func(m *sim.Machine) { s.Replace(m) })
	s.Perform(s.Advance(2, time.Hour))
	side := append([]*sim.Machine{server}, first[:3]...)
	rest := sim.Where(slices.Concat(s.Members, s.Servers), func(m *sim.Machine) bool { return !slices.Contains(side, m) })
	s.Cut(side, rest)
	s.Cut(side, s.Clients[1:])
	s.Cut([]*sim.Machine{client}, s.Members)
	scene.Each(side, (*sim.Machine).Kill)
	for i, m := range first[:3] {
		m.SwapDisk(disks[i])
		m.Retired = false
	}
	server.StoreFlag = sim.AddressesOf(first)
	scene.Each(side, (*sim.Machine).Start)
	s.Run(sim.RecoveryLimit)
	client.Resume()
	before := s.Get(client, 2)
	s.Cut([]*sim.Machine{client}, rest)
	s.Run(sim.RecoveryLimit)
	s.ExpectAbove(before, s.Ask(client, 2))
}

// The server was cut off from the store before a change that the client knows of, and is the only one that the client reaches.
func TestServerThatMissedAChangeOfMembersStillForwardsForAClientThatKnowsIt(t *testing.T) {
	s := scene.NewStory(t)
	standby, client := s.Standby(2), s.Clients[0]
	s.Get(client, 2)
	newcomer := s.NewMember()
	s.Cut([]*sim.Machine{standby}, append(slices.Clone(s.Members), newcomer))
	s.Perform(scene.AddMember(newcomer))
	for range 10 {
		s.Get(client, 2)
		s.Run(300 * sim.Milli)
	}
	s.Cut([]*sim.Machine{client}, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != standby }))
	s.ExpectServed(client, 2)
}

// rollBack switches the whole cluster off, and starts its first members from copies of their disks, with the same servers.
func rollBack(s scene.Story, first []*sim.Machine, disks [][]byte) {
	scene.Each(s.Members, (*sim.Machine).Retire)
	scene.Each(s.Servers, (*sim.Machine).Kill)
	for i, m := range first {
		m.SwapDisk(disks[i])
		m.Retired = false
	}
	s.Members = first
	scene.Each(s.Servers, func(m *sim.Machine) { m.StoreFlag = sim.AddressesOf(first) })
	scene.Each(slices.Concat(first, s.Servers), (*sim.Machine).Start)
	s.Run(sim.RecoveryLimit)
}

// addToSecondStore adds a member. The simulator's own operator would base the command on the real store's catalog.
func addToSecondStore(s scene.Story) {
	s.T.Helper()
	newcomer, members := s.NewMember(), s.Members
	op := s.Named(scene.AddMember(newcomer))
	for range sim.RecoveryLimit / sim.RepeatInterval {
		for _, m := range members {
			m.Perform(func(now clock.Instant) {
				s.Requests++
				op.Basis = new(m.Member().Catalog().Applied)
				if m.Member().Submit(now, s.Requests, op) == nil {
					m.Member().Submitted[s.Requests] = func(catalog.Outcome) {}
				}
			})
		}
		s.Run(sim.RepeatInterval)
	}
	membership := members[0].Member().Catalog().Membership
	s.Expect(membership.Has(newcomer.Address) && len(membership.Unsaved) == 0, "the second store has %+v", membership)
	s.Members = s.StoresAt(membership.Members)
}

func disksOf(members []*sim.Machine) (disks [][]byte) {
	scene.Each(members, func(m *sim.Machine) { disks = append(disks, m.Backup()) })
	return disks
}

// The client takes one value after the change. It comes through a standby that has missed the change, as the client has.
func TestOneForwardedValueKeepsAClientOutOfASecondStore(t *testing.T) {
	s := scene.NewStory(t)
	first, disks, standby, client := s.Members, disksOf(s.Members), s.Standby(2), s.Clients[0]
	s.Get(client, 2)
	s.Perform(s.Advance(2, time.Hour))
	s.Run(time.Second)
	newcomer := s.NewMember()
	s.Cut([]*sim.Machine{standby, client}, append(slices.Clone(s.Members), newcomer))
	s.Cut([]*sim.Machine{client}, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != standby }))
	s.Perform(scene.AddMember(newcomer))
	s.Run(time.Second)
	before := s.Get(client, 2)
	client.Pause()
	s.HealNetwork()
	rollBack(s, first, disks)
	client.Resume()
	s.ExpectAbove(before, s.Ask(client, 2))
}

// The client is served while the last member has yet to save the change, and hears no more of it.
func TestClientThatWasServedOnlyBeforeAChangeSettledStaysOutOfASecondStore(t *testing.T) {
	s := scene.NewStory(t)
	first, disks, client := s.Members, disksOf(s.Members), s.Clients[0]
	s.Get(client, 2)
	s.Perform(s.Advance(2, time.Hour))
	s.C.Kill()
	s.Perform(scene.AddMember(s.NewMember()))
	s.Run(time.Second)
	before := s.Get(client, 2)
	if m := &s.Catalog().Membership; m.Changes != 1 || len(m.Unsaved) == 0 {
		t.Fatalf("the change is not under way: %+v", m)
	}
	client.Pause()
	s.C.Start()
	s.Run(sim.RecoveryLimit)
	if len(s.Catalog().Membership.Unsaved) > 0 {
		t.Fatal("the change has not settled")
	}
	rollBack(s, first, disks)
	client.Resume()
	s.ExpectAbove(before, s.Ask(client, 2))
}

// An operator changes the members of a second store, which then serves the client. Each store lacks a change of the
// other's, so the real one looks to this client as the second one does to a client of the real one.
func TestClientReturnsFromASecondStoreWhoseMembersHaveChanged(t *testing.T) {
	if knownbug.Expect(t, notServed) {
		return
	}
	s := scene.NewStory(t)
	first, disks, client := s.Members, disksOf(s.Members), s.Clients[0]
	s.Get(client, 2)
	client.Pause()
	s.Replace(s.C)
	s.Run(time.Second)
	real, realDisks := s.Members, disksOf(s.Members)
	rollBack(s, first, disks)
	addToSecondStore(s)
	client.Resume()
	s.Get(client, 2)
	rollBack(s, real, realDisks)
	s.Get(s.Clients[1], 2)
	s.ExpectServed(client, 2)
}

// The members restart after the changes, so that what they know of the oldest is from their disks.
func TestClientThatSleptThroughMoreChangesThanAMembershipListsIsServed(t *testing.T) {
	s := scene.NewStory(t)
	client, spare := s.Clients[0], s.NewMember()
	s.Perform(scene.AddMember(spare))
	s.Run(time.Second)
	s.Get(client, 2)
	client.Pause()
	for range 7 {
		s.Replace(spare)
		spare = s.Stores[len(s.Stores)-1]
	}
	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).Kill)
	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).Start)
	s.Run(sim.RecoveryLimit)
	client.Resume()
	s.ExpectServed(client, 2)
	s.Run(5 * time.Second)
	s.Expect(client.Process.(*sim.ClientShell).Knows(s.Ask(client, 2).Core.Origin), "no member has named the last milestone")
}

// The second store's route has a later position than any of the real store's, and names the real primary as a standby.
// See journal/bugs/route-from-a-second-store.md.
func TestClientWithLargeCallsGivesUpTheRouteOfASecondStore(t *testing.T) {
	s := scene.NewStory(t, func(setup *sim.Setup) { setup.Servers = 3 })
	first, disks, client, primary := s.Members, disksOf(s.Members), s.Clients[0], s.Primary(2)
	s.Get(client, 2)
	client.Pause()
	scene.Each(first, func(m *sim.Machine) { s.Replace(m) })

	side := append(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != primary }), first[:3]...)
	rest := append(slices.Clone(s.Members), primary)
	s.Cut(append(side, client), rest)
	scene.Each(side, (*sim.Machine).Kill)
	s.Run(10 * sim.Milli) // A message that is still on its way would tell the old members of the real store.
	for i, m := range first[:3] {
		m.SwapDisk(disks[i])
		m.Retired = false
	}
	scene.Each(side, func(m *sim.Machine) { m.StoreFlag = sim.AddressesOf(first) })
	scene.Each(side, (*sim.Machine).Start)
	s.Run(sim.RecoveryLimit)
	client.Resume()
	s.Get(client, 2)

	s.HealNetwork()
	s.Run(2 * time.Second)
	var calls []*sim.Call
	for range 200 {
		calls = append(calls, client.Call(2, stamp.MaxCount, sim.RecoveryLimit))
		s.Run(100 * sim.Milli)
	}
	s.Run(sim.RecoveryLimit)
	for _, call := range calls {
		s.Expect(call.Outcome == history.Issued, "a call was not served within 10 s: %v", call.Call)
	}
}
