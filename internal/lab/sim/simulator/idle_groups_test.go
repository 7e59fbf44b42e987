package simulator

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestIdleGroupsCostAServerLittleTime(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It measures real time.
	cost := func(groupsEach int) (spent time.Duration) {
		size := sim.Size{Servers: 3, Groups: 3 * groupsEach, Tenants: 10_000, Clients: 1}
		w := sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Latency: sim.Milli / 4, Sync: sim.Milli})
		w.Form()
		w.Run(sim.MaxLead)
		var began time.Time
		w.OnWork = func(m *sim.Machine, begins bool) {
			if begins {
				began = time.Now()
			} else if m == w.Primary(1) {
				spent += time.Since(began)
			}
		}
		for range 1000 {
			w.Clients[0].Call(1, 1, sim.RecoveryLimit)
			w.Run(10 * sim.Milli)
		}
		return spent
	}
	if few, many := cost(330), cost(3300); many > few*5/4 {
		t.Errorf("the same calls cost a server %v among 3,300 groups, and %v among 330", many, few)
	}
}
