package failover

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// askQuietly has a new client make 8 calls a second, among 100 tenants that are drawn by popularity.
func askQuietly(s scene.Scenario) {
	client, tenants := s.NewClient(), make([]ids.TenantID, 100)
	for i := range tenants {
		tenants[i] = ids.TenantID(math.Pow(float64(s.Setup.Tenants), s.Rand.Float64()))
		client.Call(tenants[i], 1, sim.RecoveryLimit)
	}
	var ask func()
	ask = func() {
		client.Call(sim.Pick(s.Rand, tenants...), 1, sim.RecoveryLimit)
		s.After(time.Duration(s.Rand.ExpFloat64()*float64(125*sim.Milli)), ask)
	}
	ask()
}

// A paused server answers its backlog when it wakes. Quiet clients once took that for a queue, and waited out the next pause.
func TestFailoversSecondsApartEachCostWhatOneDoes(t *testing.T) {
	t.Parallel()
	size := sim.Size{Servers: 20, Groups: 200, Tenants: 4000}
	setup := sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Lease: scene.Adaptive, Latency: sim.Milli / 10, Sync: sim.Milli}
	s := scene.Scenario{World: sim.NewWorld(setup), T: t}
	s.Form()
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	for range 200 {
		askQuietly(s)
	}
	s.Run(2 * time.Second)
	var groups []ids.GroupID
	for _, g := range s.Catalog().GroupsWhere(func(g *view.Group) bool { return g.Members[0] == s.Servers[0].Address }) {
		groups = append(groups, g.ID)
	}
	for i, victim := range s.Servers[:6] {
		calls := len(s.Judge.Calls)
		if i > 0 {
			s.Perform(catalog.Operation{Kind: catalog.Handover, Groups: groups, Server: victim.Address})
		}
		s.Run(time.Second)
		victim.Pause()
		s.Run(time.Second)
		s.Expect(s.Catalog().Leads(victim.Address) == 0, "%v was not replaced", victim)
		victim.Resume()
		s.Run(30 * sim.Milli)
		longest := history.LongestWaits(s.Judge.Calls[calls:]).Longest()
		t.Logf("pause %d cost %v", i+1, longest.Wait())
		s.Expect(longest.Wait() < 100*sim.Milli, "pause %d cost %v: %v", i+1, longest.Wait(), longest)
	}
	s.Expect(s.Verdict() == nil, "%v", s.Verdict())
}
