package sim

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The story of seed 9151001175. The store hears the primary well, and the client reaches both standbys at once.
func TestCallerWithShortDeadlinesIsServedThoughThePrimaryIsSlow(t *testing.T) {
	for name, noise := range map[string]Noise{"control: the primary is cut off": {Loss: 1}, "its round trips take 400 ms": {Lag: 200 * ms}} {
		t.Run(name, func(t *testing.T) {
			if noise.Lag > 0 && knownbug.Expect(t, `not served`) {
				return
			}
			s := newScenario(t, withLease(adaptive))
			client := s.Clients[0]
			s.disturbBoth([]*Machine{s.Primary(2)}, slices.Concat(s.Clients, s.Servers), noise)
			for end, call := s.now+recoveryLimit, new(Call); !call.Ended || call.Outcome != history.Issued; {
				s.expect(s.now < end, "not served")
				call = client.Call(2, 1, 250*ms)
				s.until("the call ends", func() bool { return call.Ended })
			}
		})
	}
}
