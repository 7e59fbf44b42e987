package scene

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// In these scenarios tenant 1 is greedy, and shares the only group with tenant 2.
const Greedy, Neighbour = 1, 2

// NewGreedScenario is a world whose servers all know the time, and in which nobody asks until the test does.
func NewGreedScenario(t *testing.T, tenants int) Scenario {
	t.Parallel()
	s := Scenario{sim.NewWorld(sim.Setup{
		Size: sim.Size{Servers: 4, Groups: 1, Tenants: tenants, Clients: 3}, Seed: *ScenarioSeed, Members: 4, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli,
	}), t}
	t.Cleanup(func() {
		if err := s.Verdict(); err != nil {
			t.Error(err)
		}
	})
	s.Form()
	s.Run(sim.MaxLead) // A new cluster starts ahead of real time.
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	s.Get(s.Clients[1], Neighbour)
	return s
}

func (s Scenario) GreedyPrimary() *sim.Machine { return s.Primary(Greedy) }

const QuietCallsPerClient, QuietTenantsPerClient, QuietPacketsPerServer = 12, 10, 850
