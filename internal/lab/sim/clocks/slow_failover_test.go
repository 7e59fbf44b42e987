package clocks

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The slow member's grant must run out, since the dead member's cannot be known to have.
func TestFailoverIsInTimeThoughAMemberIsDeadAndAnothersClockCrawls(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := scene.NewScenario(t)
	followers := s.Followers()
	followers[0].Kill()
	changeClock(followers[1], 0.01, 0)
	s.Run(time.Second)
	s.Primary(2).PowerOff()
	s.Get(s.Clients[0], 2)
}
