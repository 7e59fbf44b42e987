package routing

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The zones are only names: every path has the same latency, and every client's replies get the same jitter.
func TestJitterAloneMovesNoTenant(t *testing.T) {
	size := sim.Size{Servers: 30, Groups: 240, Tenants: 1200, Clients: 12}
	w := sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Latency: sim.Milli / 2, Sync: sim.Milli, Lease: time.Second})
	s := scene.Scenario{World: w, T: t}
	s.Form()
	for range 2 { // Two queues on the way back, each of which is mostly busy.
		s.Disturb(s.Others(s.Clients...), s.Clients, sim.Noise{Late: 0.9, Delay: 20 * sim.Milli})
	}
	var ask func(client int)
	ask = func(client int) {
		s.Clients[client].Call(ids.TenantID(1+client+size.Clients*s.Rand.IntN(size.Tenants/size.Clients)), 1, sim.RecoveryLimit)
		s.After(s.About(25*sim.Milli), func() { ask(client) })
	}
	for client := range s.Clients {
		ask(client)
	}
	for range 60 {
		s.Run(time.Second)
		for _, e := range s.Catalog().History.Events() {
			s.Expect(!strings.Contains(e.Reason, "clients are in zone"), "a move for no gain: %s, since %s", e.What, e.Reason)
		}
	}
}
