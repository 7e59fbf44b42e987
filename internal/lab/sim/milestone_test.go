package sim

import (
	"slices"
	"testing"
	"time"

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
	if knownbug.Expect(t, wentBack) {
		return
	}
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
