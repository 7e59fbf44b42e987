package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios are of the store's allowance of quick dismissals; see journal/bugs/revocation-storm.md.

// newDozen has twelve servers. Each is asked so many times a second, and every call must be served within 10 s.
func newDozen(t *testing.T, length time.Duration, rate int) scene.Scenario {
	s := scene.NewScenario(t, scene.WithLease(length), scene.WithGroups(48), func(s *sim.Setup) { s.Servers, s.Clients = 12, 12 })
	var ask func()
	ask = func() {
		sim.Pick(s.Rand, s.Clients...).Call(ids.TenantID(1+s.Rand.IntN(s.Setup.Tenants)), 1, sim.RecoveryLimit).Then = func(call *sim.Call) {
			if call.Outcome != history.Issued {
				t.Errorf("not served within the promise: %v", call)
			}
		}
		s.After(s.About(time.Second/time.Duration(rate*len(s.Servers))), ask)
	}
	ask()
	s.Run(3 * time.Second)
	return s
}

// stallInTurn pauses each server for longer than an adaptive lease, as an overload does.
func stallInTurn(s scene.Scenario, servers []*sim.Machine) {
	for _, m := range servers {
		m.Pause()
		s.Run(400 * sim.Milli)
		m.Resume()
		s.Run(100 * sim.Milli)
	}
}

func TestServersThatStallLoseOnlyAFewOfTheirPlaces(t *testing.T) {
	for name, stall := range map[string]func(s scene.Scenario){
		"in turn": func(s scene.Scenario) {
			for range 3 {
				stallInTurn(s, s.Servers)
			}
		},
		"most at once": func(s scene.Scenario) {
			scene.Each(s.Servers[2:], (*sim.Machine).Pause)
			s.Run(500 * sim.Milli)
			scene.Each(s.Servers[2:], (*sim.Machine).Resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDozen(t, scene.Adaptive, 20)
			stall(s)
			s.Run(2 * time.Second)
			lost := len(sim.Where(s.Servers, func(m *sim.Machine) bool { return s.Catalog().Leads(m.Address) == 0 }))
			s.Expect(lost <= ids.GroupSize, "%d servers have lost their groups", lost)
		})
	}
}

func TestFailoversAreQuickAgainOnceTheFleetIsCalm(t *testing.T) {
	s := newDozen(t, scene.Adaptive, 20)
	stallInTurn(s, s.Servers)
	s.Run(2 * sim.RecoveryLimit)
	for range 5 { // A server that was dead indeed uses up no allowance.
		dead := s.Primary(1)
		dead.PowerOff()
		s.Expect(s.Await(500*sim.Milli, func() bool { return s.Primary(1) != dead }), "the failover is slow")
		s.Run(1500 * sim.Milli)
	}
}

func TestMostServersAndThenTwoSuccessorsDieWhenTheAllowanceIsSpent(t *testing.T) {
	for _, length := range []time.Duration{scene.Adaptive, lease.Min, lease.Max} {
		t.Run(fmt.Sprint("lease ", length), func(t *testing.T) {
			s := newDozen(t, length, 20)
			stallInTurn(s, s.Servers[:4])
			began := s.Now()
			others := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != s.Primary(2) })
			scene.Each(append(others[:7], s.Primary(2)), (*sim.Machine).PowerOff)
			replaced := func() bool { return s.Primary(2) != nil && s.Primary(2).Running() }
			for range 2 {
				s.Until("the group has a live primary", replaced)
				s.Primary(2).PowerOff()
			}
			s.Get(s.NewClient(), 2)
			t.Logf("served after %v", s.Now()-began)
			s.Expect(s.Now()-began <= sim.RecoveryLimit*7/10, "service took %v, which leaves no room for a restart of the store", s.Now()-began)
			s.Run(sim.RecoveryLimit)
		})
	}
}

// A busy server's bad link is taken for an overload, so it may keep its groups for longer than its tenants can wait.
func TestBusyZoneOnABadLinkServesInTimeWhenTheAllowanceIsSpent(t *testing.T) {
	if testing.Short() {
		t.Skip("a long test")
	}
	for _, loss := range []float64{0.3, 0.5} {
		t.Run(fmt.Sprint("loss ", loss), func(t *testing.T) {
			s := newDozen(t, scene.Adaptive, 500)
			stallInTurn(s, s.Servers[:4])
			zone := sim.Where(s.Servers, func(m *sim.Machine) bool { return m.Index%s.Setup.Zones == 0 })
			for _, m := range zone {
				s.AddNoise(m, sim.Noise{Loss: loss})
			}
			s.Run(2 * sim.RecoveryLimit)
		})
	}
}
