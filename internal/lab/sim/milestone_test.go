package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The client has followed every change of members. One of the servers that it knows then serves a second store.
func TestRunningClientDoesNotFollowAServerToASecondStore(t *testing.T) {
	s := newStory(t)
	first, server, client := s.Members, s.Primary(2), s.Clients[0]
	var disks [][]byte
	each(first, func(m *Machine) { disks = append(disks, m.Backup()) })
	each(first, func(m *Machine) {
		s.replace(m)
		s.get(client, 2)
	})
	s.do(s.advance(2, time.Hour))
	side := append([]*Machine{server}, first[:3]...)
	rest := where(slices.Concat(s.Members, s.Servers), func(m *Machine) bool { return !slices.Contains(side, m) })
	s.Cut(side, rest)
	s.Cut(side, s.Clients[1:])
	each(side, (*Machine).Kill)
	before := s.get(client, 2)
	for i, m := range first[:3] {
		m.SwapDisk(disks[i])
		m.retired = false
	}
	server.storeFlag = addressesOf(first)
	each(side, (*Machine).Start)
	s.Cut([]*Machine{client}, rest)
	s.Run(recoveryLimit)
	if call := s.ask(client, 2); call.Outcome == history.Issued {
		s.expectAbove(before, call)
	}
	s.HealNetwork()
	s.Run(recoveryLimit)
	s.expectServed(client, 2)
	s.expectAbove(before, s.ask(client, 2))
}

// The client sleeps through the changes. Its old members' addresses then have a second store, and a real server serves it.
func TestClientThatMissedTheChangesDoesNotLeaveTheRealStoresServersForASecondStore(t *testing.T) {
	s := newStory(t)
	first, server, client := s.Members, s.standby(2), s.Clients[0]
	var disks [][]byte
	each(first, func(m *Machine) { disks = append(disks, m.Backup()) })
	s.get(client, 2)
	client.Pause()
	each(first, func(m *Machine) { s.replace(m) })
	s.do(s.advance(2, time.Hour))
	side := append([]*Machine{server}, first[:3]...)
	rest := where(slices.Concat(s.Members, s.Servers), func(m *Machine) bool { return !slices.Contains(side, m) })
	s.Cut(side, rest)
	s.Cut(side, s.Clients[1:])
	s.Cut([]*Machine{client}, s.Members)
	each(side, (*Machine).Kill)
	for i, m := range first[:3] {
		m.SwapDisk(disks[i])
		m.retired = false
	}
	server.storeFlag = addressesOf(first)
	each(side, (*Machine).Start)
	s.Run(recoveryLimit)
	client.Resume()
	before := s.get(client, 2)
	s.Cut([]*Machine{client}, rest)
	s.Run(recoveryLimit)
	s.expectAbove(before, s.ask(client, 2))
}

// The server was cut off from the store before a change that the client knows of, and is the only one that the client reaches.
func TestServerThatMissedAChangeOfMembersStillForwardsForAClientThatKnowsIt(t *testing.T) {
	s := newStory(t)
	standby, client := s.standby(2), s.Clients[0]
	s.get(client, 2)
	newcomer := s.NewMember()
	s.Cut([]*Machine{standby}, append(slices.Clone(s.Members), newcomer))
	s.do(addMember(newcomer))
	for range 10 {
		s.get(client, 2)
		s.Run(300 * ms)
	}
	s.Cut([]*Machine{client}, where(s.Servers, func(m *Machine) bool { return m != standby }))
	s.expectServed(client, 2)
}

// rollBack switches the whole cluster off, and starts its first members from copies of their disks, with the same servers.
func (s story) rollBack(first []*Machine, disks [][]byte) {
	each(s.Members, (*Machine).Retire)
	each(s.Servers, (*Machine).Kill)
	for i, m := range first {
		m.SwapDisk(disks[i])
		m.retired = false
	}
	s.Members = first
	each(s.Servers, func(m *Machine) { m.storeFlag = addressesOf(first) })
	each(slices.Concat(first, s.Servers), (*Machine).Start)
	s.Run(recoveryLimit)
}

// addToSecondStore adds a member. The simulator's own operator would base the command on the real store's catalog.
func (s story) addToSecondStore() {
	s.t.Helper()
	newcomer, members := s.NewMember(), s.Members
	op := s.named(addMember(newcomer))
	for range recoveryLimit / repeatInterval {
		for _, m := range members {
			m.do(func(now clock.Instant) {
				s.requests++
				op.Basis = new(m.member().Catalog().Applied)
				if m.member().Submit(now, s.requests, op) == nil {
					m.member().submitted[s.requests] = func(catalog.Outcome) {}
				}
			})
		}
		s.Run(repeatInterval)
	}
	membership := members[0].member().Catalog().Membership
	s.expect(membership.Has(newcomer.Address) && len(membership.Unsaved) == 0, "the second store has %+v", membership)
	s.Members = s.storesAt(membership.Members)
}

func disksOf(members []*Machine) (disks [][]byte) {
	each(members, func(m *Machine) { disks = append(disks, m.Backup()) })
	return disks
}

// The client takes one value after the change. It comes through a standby that has missed the change, as the client has.
func TestOneForwardedValueKeepsAClientOutOfASecondStore(t *testing.T) {
	s := newStory(t)
	first, disks, standby, client := s.Members, disksOf(s.Members), s.standby(2), s.Clients[0]
	s.get(client, 2)
	s.do(s.advance(2, time.Hour))
	s.Run(time.Second)
	newcomer := s.NewMember()
	s.Cut([]*Machine{standby, client}, append(slices.Clone(s.Members), newcomer))
	s.Cut([]*Machine{client}, where(s.Servers, func(m *Machine) bool { return m != standby }))
	s.do(addMember(newcomer))
	s.Run(time.Second)
	before := s.get(client, 2)
	client.Pause()
	s.HealNetwork()
	s.rollBack(first, disks)
	client.Resume()
	s.expectAbove(before, s.ask(client, 2))
}

// The client is served while the last member has yet to save the change, and hears no more of it.
func TestClientThatWasServedOnlyBeforeAChangeSettledStaysOutOfASecondStore(t *testing.T) {
	s := newStory(t)
	first, disks, client := s.Members, disksOf(s.Members), s.Clients[0]
	s.get(client, 2)
	s.do(s.advance(2, time.Hour))
	s.c.Kill()
	s.do(addMember(s.NewMember()))
	s.Run(time.Second)
	before := s.get(client, 2)
	if m := &s.Catalog().Membership; m.Changes != 1 || len(m.Unsaved) == 0 {
		t.Fatalf("the change is not under way: %+v", m)
	}
	client.Pause()
	s.c.Start()
	s.Run(recoveryLimit)
	if len(s.Catalog().Membership.Unsaved) > 0 {
		t.Fatal("the change has not settled")
	}
	s.rollBack(first, disks)
	client.Resume()
	s.expectAbove(before, s.ask(client, 2))
}

// An operator changes the members of a second store, which then serves the client. Each store lacks a change of the
// other's, so the real one looks to this client as the second one does to a client of the real one.
func TestClientReturnsFromASecondStoreWhoseMembersHaveChanged(t *testing.T) {
	if knownbug.Expect(t, notServed) {
		return
	}
	s := newStory(t)
	first, disks, client := s.Members, disksOf(s.Members), s.Clients[0]
	s.get(client, 2)
	client.Pause()
	s.replace(s.c)
	s.Run(time.Second)
	real, realDisks := s.Members, disksOf(s.Members)
	s.rollBack(first, disks)
	s.addToSecondStore()
	client.Resume()
	s.get(client, 2)
	s.rollBack(real, realDisks)
	s.get(s.Clients[1], 2)
	s.expectServed(client, 2)
}

// The members restart after the changes, so that what they know of the oldest is from their disks.
func TestClientThatSleptThroughMoreChangesThanAMembershipListsIsServed(t *testing.T) {
	s := newStory(t)
	client, spare := s.Clients[0], s.NewMember()
	s.do(addMember(spare))
	s.Run(time.Second)
	s.get(client, 2)
	client.Pause()
	for range 7 {
		s.replace(spare)
		spare = s.stores[len(s.stores)-1]
	}
	each(slices.Concat(s.Members, s.Servers), (*Machine).Kill)
	each(slices.Concat(s.Members, s.Servers), (*Machine).Start)
	s.Run(recoveryLimit)
	client.Resume()
	s.expectServed(client, 2)
	s.Run(5 * time.Second)
	s.expect(client.process.(*clientShell).Knows(s.ask(client, 2).core.Origin), "no member has named the last milestone")
}

// The second store's route has a later position than any of the real store's, and names the real primary as a standby.
// See journal/bugs/route-from-a-second-store.md.
func TestClientWithLargeCallsGivesUpTheRouteOfASecondStore(t *testing.T) {
	if knownbug.Expect(t, notServed) {
		return
	}
	s := newStory(t, func(setup *Setup) { setup.Servers = 3 })
	first, disks, client, primary := s.Members, disksOf(s.Members), s.Clients[0], s.Primary(2)
	s.get(client, 2)
	client.Pause()
	each(first, func(m *Machine) { s.replace(m) })

	side := append(where(s.Servers, func(m *Machine) bool { return m != primary }), first[:3]...)
	rest := append(slices.Clone(s.Members), primary)
	s.Cut(append(side, client), rest)
	each(side, (*Machine).Kill)
	for i, m := range first[:3] {
		m.SwapDisk(disks[i])
		m.retired = false
	}
	each(side, func(m *Machine) { m.storeFlag = addressesOf(first) })
	each(side, (*Machine).Start)
	s.Run(recoveryLimit)
	client.Resume()
	s.get(client, 2)

	s.HealNetwork()
	s.Run(2 * time.Second)
	var calls []*Call
	for range 200 {
		calls = append(calls, client.Call(2, stamp.MaxCount, recoveryLimit))
		s.Run(100 * ms)
	}
	s.Run(recoveryLimit)
	for _, call := range calls {
		s.expect(call.Outcome == history.Issued, "a call was not served within 10 s: %v", call.Call)
	}
}
