package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

// One call waits while every machine is silent, so only the client's own retries can find the cluster again. A rare
// retry may come just in time by luck, so the outages differ in length.
func TestCallThatWaitedOutALongBlackoutIsServedInTime(t *testing.T) {
	t.Parallel()
	for outage := 3 * time.Minute; outage <= 7*time.Minute; outage += time.Minute {
		t.Run(outage.String(), func(t *testing.T) {
			s := newStory(t)
			s.get(s.Clients[0], 2)
			s.blackout()
			call := s.Clients[0].Call(2, 1, noTimeout)
			s.Run(outage)
			s.powerOn(s.Members...)
			s.until("the call ends", func() bool { return call.Ended })
			s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		})
	}
}
