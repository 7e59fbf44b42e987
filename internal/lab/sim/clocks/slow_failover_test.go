package clocks

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A dismissal needs the word of every member that is left.
func TestFailoverIsInTimeThoughAMemberIsDeadAndAnothersClockCrawls(t *testing.T) {
	for _, rate := range []float64{0.001, 0.01, 0.3, 0.6, 10, 100} {
		for _, leads := range []bool{false, true} {
			t.Run(fmt.Sprint(rate, " ", leads), func(t *testing.T) {
				s := scene.NewScenario(t)
				followers := s.Followers()
				followers[0].Kill()
				changeClock(map[bool]*sim.Machine{false: followers[1], true: s.Leader()}[leads], rate, 0)
				s.Run(time.Second)
				s.Primary(2).PowerOff()
				s.Get(s.Clients[0], 2)
			})
		}
	}
}
