package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// After a restart of the store the group is ahead of real time, and has few values to spare.
func TestDozensOfGreedyTenantsDelayNoNeighbour(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, greed bool) {
		const tenants = 60
		s := scene.NewGreedScenario(t, tenants)
		s.RestartStore()
		s.Get(s.Clients[1], scene.Neighbour)
		for tenant := ids.TenantID(3); greed && tenant <= tenants; tenant++ {
			s.Clients[0].Flood(tenant, 3*time.Second, s.GreedyPrimary)
		}
		wait, _ := watchNeighbour(s, 3*time.Second)
		s.Expect(wait < 100*sim.Milli, "the neighbour waited %v", wait)
	})
}
