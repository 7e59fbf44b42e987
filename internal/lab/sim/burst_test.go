package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/history"
)

// One client cannot reach the primary, and has a burst of large calls. The links are within the tested limits.
func TestBurstOfLargeCallsIsServedRoundAHiddenPrimary(t *testing.T) {
	for _, c := range []struct {
		name         string
		hidden, loss float64
		calls        int
	}{
		{"control: the primary is reachable", 0, 0.02, 300},
		{"100 calls, and links lose 2%", 1, 0.02, 100},
		{"300 calls, and links lose nothing", 1, 0, 300},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScenario(t, withLease(adaptive))
			client := s.Clients[0]
			s.get(client, 2)
			s.disturbBoth(s.Servers, []*Machine{client}, Noise{Loss: c.loss, Lag: 20 * ms})
			s.disturbBoth([]*Machine{s.Primary(2)}, []*Machine{client}, Noise{Loss: c.hidden})
			s.Run(2 * time.Second)
			start, last := s.now, new(Call)
			for range c.calls {
				last = client.Call(2, stamp.MaxCount, 2*time.Minute)
			}
			for !last.Ended {
				s.Run(50 * ms)
			}
			t.Logf("the last call waited %v", s.now-start)
			s.expect(last.Outcome == history.Issued && s.now-start < recoveryLimit, "not served in time")
		})
	}
}
