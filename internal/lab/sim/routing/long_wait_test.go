package routing

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// One call waits while every machine is silent, so only the client's own retries can find the cluster again. A rare
// retry may come just in time by luck, so the outages differ in length.
func TestCallThatWaitedOutALongBlackoutIsServedInTime(t *testing.T) {
	t.Parallel()
	for outage := 3 * time.Minute; outage <= 7*time.Minute; outage += time.Minute {
		t.Run(outage.String(), func(t *testing.T) {
			s := scene.NewStory(t)
			s.Get(s.Clients[0], 2)
			s.Blackout()
			call := s.Clients[0].Call(2, 1, sim.NoTimeout)
			s.Run(outage)
			s.PowerOn(s.Members...)
			s.Until("the call ends", func() bool { return call.Ended })
			s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		})
	}
}
