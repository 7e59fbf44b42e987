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

// The near majority restarts the store alone, and the far member never joins. So the loss of a near one takes another restart.
func TestFarMemberJoinsAfterABlackout(t *testing.T) {
	if knownbug.Expect(t, `not proven yet`) {
		return
	}
	s := newScenario(t, withMembers(4), withLease(adaptive))
	s.disturbBoth(s.Members[:3], s.Members[3:], Noise{Lag: 400 * ms})
	s.Run(15 * time.Second)
	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.Run(25 * time.Second)
	err := s.Members[3].member().Ready()
	s.expect(err == nil, "the far member says: %v", err)
}
