package routing

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A server wakes and answers its backlog every 0.8 s. Quiet clients once took that for a queue, and were always a route behind.
func TestClientsAreServedWhileMostServersKeepStallingInTurn(t *testing.T) {
	t.Parallel()
	stallInTurn(t, 9, func(scene.Scenario) {})
}

// The tenth server's values take a second, which does make clients patient.
func TestClientsAreServedWhileOneServerIsSlowAndMostKeepStallingInTurn(t *testing.T) {
	t.Parallel()
	stallInTurn(t, 10, func(s scene.Scenario) {
		s.Disturb(s.Servers[9:], s.Clients, sim.Noise{Lag: time.Second})
	})
}

// stallInTurn has eight servers each run for 1.6 s and stall for 4.8 s.
func stallInTurn(t *testing.T, servers int, addFault func(scene.Scenario)) {
	size := sim.Size{Servers: servers, Groups: 60, Tenants: 1200}
	setup := sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: 3 * time.Second, Latency: sim.Milli / 10, Sync: sim.Milli}
	s := scene.Scenario{World: sim.NewWorld(setup), T: t}
	s.Form()
	expectServedInTime := askQuietly(s)
	s.Run(12 * time.Second)
	addFault(s)
	stalling := s.Servers[:8]
	for i := range 24 {
		stalling[i%len(stalling)].Pause()
		stalling[(i+2)%len(stalling)].Resume()
		s.Run(800 * sim.Milli)
	}
	scene.Each(stalling, (*sim.Machine).Resume)
	expectServedInTime()
}

// askQuietly has 100 new clients make ten calls a second each. It returns a check that all calls until then are served within 10 s.
func askQuietly(s scene.Scenario) (check func()) {
	var calls []*sim.Call
	for range 100 {
		client := s.NewClient()
		var ask func()
		ask = func() {
			tenant := ids.TenantID(math.Pow(float64(s.Setup.Tenants), s.Rand.Float64()))
			if s.Chance(0.33) {
				tenant = 1
			}
			calls = append(calls, client.Call(tenant, 1, sim.NoTimeout))
			s.After(time.Duration(s.Rand.ExpFloat64()*float64(100*sim.Milli)), ask)
		}
		ask()
	}
	return func() {
		begun := len(calls)
		s.Run(sim.RecoveryLimit)
		s.Expect(!slices.ContainsFunc(calls[:begun], func(c *sim.Call) bool { return !c.Ended }), "some calls still wait")
		longest := history.LongestWaits(s.Judge.Calls).Longest()
		s.T.Logf("the longest wait was %v: %v", longest.Wait(), longest)
		s.Expect(longest.Wait() < sim.RecoveryLimit, "a call waited %v: %v", longest.Wait(), longest)
		s.Expect(s.Verdict() == nil, "%v", s.Verdict())
	}
}
