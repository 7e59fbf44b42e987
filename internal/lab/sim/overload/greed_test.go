package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// watchNeighbour asks for the neighbour for a time. It returns the longest wait, and the furthest distance from real time.
func watchNeighbour(s scene.Scenario, d time.Duration) (wait, distance time.Duration) {
	s.T.Helper()
	for end := s.Now() + d; s.Now() < end; s.Run(5 * sim.Milli) {
		began := s.Now()
		timestamp := s.Get(s.Clients[1], scene.Neighbour)
		wait, distance = max(wait, s.Now()-began), max(distance, (timestamp.Time().Sub(sim.Origin)-s.Now()).Abs())
	}
	s.T.Logf("at %v: the neighbour waited up to %v, and was up to %v from real time", s.Now(), wait, distance)
	return wait, distance
}

func TestGreedyTenantsLeaveTheirNeighbourNearRealTime(t *testing.T) {
	for name, flood := range map[string]func(s scene.Scenario){
		"directly": func(s scene.Scenario) { s.Clients[0].Flood(scene.Greedy, 4*time.Second, s.GreedyPrimary) },
		"through a forwarder": func(s scene.Scenario) {
			s.Clients[0].Flood(scene.Greedy, 4*time.Second, func() *sim.Machine { return s.Standby(scene.Greedy) })
		},
		"nineteen of them": func(s scene.Scenario) {
			for tenant := ids.TenantID(3); tenant <= 21; tenant++ {
				s.Clients[0].Flood(tenant, 4*time.Second, s.GreedyPrimary)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewGreedScenario(t, 21)
			flood(s)
			wait, distance := watchNeighbour(s, 4*time.Second)
			s.Expect(wait < 100*sim.Milli && distance < sim.NearRealTime, "the neighbour was harmed")
		})
	}
}

func TestGroupThatIsAheadServesTheNeighbourAndReturnsToRealTimeDespiteGreed(t *testing.T) {
	for name, putAhead := range map[string]func(s scene.Scenario){
		"a failover to the running ceiling": func(s scene.Scenario) {
			primary := s.GreedyPrimary()
			primary.Kill()
			s.Run(5 * sim.Milli) // Its last renewals arrive.
			scene.Each(s.Members, func(m *sim.Machine) { m.Member().Grants.DistrustRenewals() })
			s.FailOver(scene.Greedy, primary)
		},
		"handovers up to the horizon": func(s scene.Scenario) {
			for range 20 {
				s.Perform(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{scene.Greedy}, To: s.Group(scene.Greedy).Ceiling})
				s.Perform(scene.Handover(1, s.Standby(scene.Greedy)))
				s.Run(50 * sim.Milli)
			}
		},
		"a restart of the store": func(s scene.Scenario) {
			scene.Each(s.Members, (*sim.Machine).Kill)
			s.Run(time.Second)
			scene.Each(s.Members, (*sim.Machine).Start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewGreedScenario(t, 2)
			s.Clients[0].Flood(scene.Greedy, time.Minute, s.GreedyPrimary)
			s.Run(2 * time.Second)
			putAhead(s)
			s.Get(s.Clients[1], scene.Neighbour)
			wait, distance := watchNeighbour(s, 13*time.Second)
			s.Expect(distance > time.Second, "the group was never ahead, so this test proves nothing")
			s.Expect(wait < 100*sim.Milli, "the neighbour waited")
			_, distance = watchNeighbour(s, time.Second)
			s.Expect(distance < sim.NearRealTime, "the group is still ahead")
		})
	}
}

func TestLimitedTenantGetsItsRateAndItsClientsAskNobodyElse(t *testing.T) {
	const perSecond, seconds = 1000, 10
	s := scene.NewGreedScenario(t, 2)
	s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{scene.Greedy}, Rates: view.Rates{Values: perSecond}})
	changed, served := s.Catalog().Changed, 0
	var callAgain func(m *sim.Machine)
	callAgain = func(m *sim.Machine) {
		m.Call(scene.Greedy, 10, sim.NoTimeout).Then = func(call *sim.Call) {
			if call.Outcome == history.Issued {
				served += int(call.Count)
			}
			s.After(0, func() { callAgain(m) })
		}
	}
	scene.Each(s.Clients, callAgain)
	wait, _ := watchNeighbour(s, seconds*time.Second)
	s.Expect(served >= perSecond*seconds && served <= perSecond*(seconds+1)+100, "the tenant got %d values", served)
	s.Expect(wait < 100*sim.Milli && s.Catalog().Changed == changed, "the neighbour waited, or the group changed hands")

	s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{scene.Greedy}})
	call := s.Clients[0].Call(scene.Greedy, stamp.MaxCount, time.Second)
	s.Until("the call ends", func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Issued, "the limit outlasted its removal")
}
