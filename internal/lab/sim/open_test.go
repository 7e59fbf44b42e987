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
	if knownbug.Expect(t, wentBack) {
		return
	}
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
}

// The member cannot join, so the others begin a restart, which no disk can save. Left dead, it would have done no harm.
func TestStartingAMemberWhileNoDiskSavesStopsNoService(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t)
	member := s.follower()
	each(s.Members, (*Machine).HangDisk)
	member.Kill()
	s.Run(time.Second)
	member.Start()
	member.HangDisk()
	s.Run(recoveryLimit)
	s.expectServed(s.Clients[0], 2)
}

func TestServersOverASecondFromTheStoreForwardForOneAnother(t *testing.T) {
	if knownbug.Expect(t, `was not served within 10 s`) {
		return
	}
	s := newStory(t, withLease(adaptive))
	s.disturbBoth(s.Servers, s.Members, Noise{Lag: 600 * ms})
	s.Run(20 * time.Second)
	standby := s.standby(2)
	s.Cut(s.Clients, where(s.Servers, func(m *Machine) bool { return m != standby }))
	for range 5 {
		s.expectServed(s.Clients[0], 2)
	}
}
