package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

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
