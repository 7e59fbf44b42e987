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
