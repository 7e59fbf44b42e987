package gathering

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The queue is not the server's doing, and stays whatever the server sends. Rounds that followed one another would hold the median
// request for a round trip and a half.
func TestBusyServerBehindAQueueHoldsRequestsForLittleOverARoundTrip(t *testing.T) {
	const roundTrip = 10 * sim.Milli
	for name, rounds := range map[string]func(*sim.Setup){"direct": func(*sim.Setup) {}, "gathered": scene.WithGathering} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, rounds)
			var clients []*sim.Machine
			for range 400 {
				clients = append(clients, s.NewClient())
				s.Get(clients[len(clients)-1], 2)
			}
			s.Disturb(s.Members, s.Servers, sim.Noise{Lag: roundTrip})
			var held []time.Duration
			for i, began := 0, s.Now(); s.Now() < began+600*sim.Milli; i++ {
				call := clients[i%len(clients)].Call(2, 1, sim.RecoveryLimit)
				if s.Now() > began+300*sim.Milli {
					call.Then = func(call *sim.Call) { held = append(held, call.Held) }
				}
				s.Run(50 * sim.Us)
			}
			slices.Sort(held)
			median := held[len(held)/2]
			t.Logf("%d requests were held for %v at the median, and %v at p99", len(held), median, held[len(held)*99/100])
			s.Expect(median >= roundTrip && median < roundTrip*13/10, "the median request was held for %v", median)
		})
	}
}
