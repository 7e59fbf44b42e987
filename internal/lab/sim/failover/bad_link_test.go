package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios are of how the store judges servers; see journal/decisions/judging.md.

func withBalancer(s scene.Scenario) {
	s.Perform(catalog.Operation{Kind: catalog.Resume})
	s.Run(30 * time.Second) // New groups are not moved at first.
}

// The fixed lease of 250 ms stands for an adaptive one that a busy machine has stretched to its cap.
func TestServerWithASlowAndLossyLinkIsReplacedAndGivenNothingUntilItMends(t *testing.T) {
	for _, length := range []time.Duration{0, 250 * sim.Milli} {
		for _, noise := range []sim.Noise{{Loss: 0.2, Lag: 20 * sim.Milli}, {Loss: 0.5, Lag: 20 * sim.Milli}, {Loss: 0.1, Lag: 100 * sim.Milli}, {Loss: 0.3, Lag: 300 * sim.Milli}} {
			t.Run(fmt.Sprintf("lease %v, loss %v, lag %v", length, noise.Loss, noise.Lag), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithLease(length), scene.WithGroups(12))
				withBalancer(s)
				bad, calls := s.Primary(1), len(s.Judge.Calls)
				leads := func() bool { return s.Catalog().Leads(bad.Address) > 0 }
				heal := s.AddNoise(bad, noise)
				s.Expect(s.Await(1500*sim.Milli, func() bool { return !leads() }), "it still leads groups")
				s.Expect(!s.Await(5*time.Second, leads), "it leads groups again")
				longest := history.LongestWaits(s.Judge.Calls[calls:]).Longest()
				s.Expect(longest.Wait() <= time.Second, "a caller waited %v: %v", longest.Wait(), longest)
				heal()
				s.Expect(s.Await(12*time.Second, leads), "it is still given nothing")
			})
		}
	}
}

// The mildest link of that scenario is the hardest to tell from a good one, and it takes many seeds to show a rare delay.
func TestServerThatLosesAFifthOfItsPacketsIsReplacedPromptlyUnderManySeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("few seeds would show the bug, so this runs many")
	}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Seed = seed })
			s.Run(time.Second)
			bad := s.Primary(1)
			s.AddNoise(bad, sim.Noise{Loss: 0.2, Lag: 20 * sim.Milli})
			s.Expect(s.Await(1500*sim.Milli, func() bool { return s.Primary(1) != bad }), "it still leads the group")
		})
	}
}

// A seed once missed the 10 s in this way. Under this lease a restart takes over 3 s, and a failover can take as long.
// A lossy primary serves only by luck, so the group must reach a healthy one in time, and not by way of another lossy one.
func TestRestartThatGivesAGroupBackToALossyPrimaryLeavesTimeForAFailover(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(3*time.Second), func(s *sim.Setup) { s.Seed += seed })
			lossy, era, began := []*sim.Machine{s.Primary(1)}, s.Catalog().Era, s.Now()
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			scene.Each(s.Members[:s.Majority()], (*sim.Machine).Start)
			s.AddNoise(lossy[0], sim.Noise{Loss: 0.28, Late: 0.99, Delay: s.Between(sim.Milli, 888*sim.Milli)})
			if seed%2 == 1 {
				lossy = append(lossy, s.Standby(1))
				s.AddNoise(lossy[1], sim.Noise{Loss: 0.4})
			}
			s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
			s.Until("the primary is healthy", func() bool { return s.Primary(1) != nil && !slices.Contains(lossy, s.Primary(1)) })
			s.Get(s.Clients[0], 1)
			s.Expect(s.Now()-began <= sim.RecoveryLimit, "a healthy primary served only after %v", s.Now()-began)
		})
	}
}

func TestServersThatAreAllLossyButOneAreReplacedInTime(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second), func(s *sim.Setup) { s.Servers = 3 })
	healthy := s.Standby(1)
	for _, m := range s.Servers {
		if m != healthy {
			s.AddNoise(m, sim.Noise{Loss: 0.3})
		}
	}
	s.Expect(s.Await(5*time.Second, func() bool { return s.Primary(1) == healthy }), "the group is still on a lossy server")
}

func TestOneShortBreakInAServersLinkCausesNoFailover(t *testing.T) {
	s := scene.NewScenario(t)
	s.After(150*sim.Milli, s.AddNoise(s.Primary(1), sim.Noise{Loss: 1}))
	s.Undisturbed(2*time.Second, 500*sim.Milli)
}

func TestServerThatStalledTakesItsLoadBackEveryTime(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(0), scene.WithGroups(40))
	withBalancer(s)
	stalled := s.Primary(1)
	for range 3 {
		stalled.Pause()
		s.Run(500 * sim.Milli)
		s.Expect(s.Catalog().Leads(stalled.Address) == 0, "it has kept its groups, so the scenario has missed its point")
		stalled.Resume()
		s.Run(2 * time.Second) // Its probation, and then the balancer's next round.
		s.Expect(s.Catalog().Leads(stalled.Address) >= 8, "it leads %d groups, and its share is 10", s.Catalog().Leads(stalled.Address))
		s.Run(35 * time.Second)
	}
}

func TestZoneThatReturnsTakesItsLoadBackGradually(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(0), scene.WithGroups(700), func(s *sim.Setup) { s.Servers = 21 })
	withBalancer(s)
	zone := sim.Where(s.Servers, func(m *sim.Machine) bool { return m.Index%s.Setup.Zones == 0 })
	scene.Each(zone, (*sim.Machine).Pause)
	s.Run(10 * time.Second)
	for i, m := range zone {
		s.After(time.Duration(i)*100*sim.Milli, m.Resume) // The first to return must not be left with more than its share.
	}
	for second, before := 1, 0; second <= 5; second++ {
		s.Run(time.Second)
		led := 0
		for _, m := range zone {
			led += s.Catalog().Leads(m.Address)
		}
		s.Expect(led-before <= 64, "the zone was given %d groups in second %d, and each costs its clients a redirect", led-before, second)
		before = led
	}
	for _, m := range zone {
		leads := s.Catalog().Leads(m.Address)
		s.Expect(leads >= 30 && leads <= 36, "%v leads %d groups, and its share is 33", m, leads)
	}
}

// Each server's port is over 80% busy, so the others are overloaded while one is out, and lose grants as a bad link would.
func TestStallOfOneBusyServerBringsDownNoOther(t *testing.T) {
	t.Parallel()
	const callsPerClient, tenantsPerClient, packetsPerServer = 12, 10, 850
	size := sim.Size{Servers: 6, Groups: 120, Tenants: 2400, Clients: 300}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Latency: sim.Milli / 10, Sync: sim.Milli}), T: t}
	s.Form()
	s.Run(20 * time.Second) // New groups are not moved at first.
	offer := func(d time.Duration) {
		gap := float64(time.Second) / float64(callsPerClient*size.Clients)
		for end := s.Now() + d; s.Now() < end; s.Run(time.Duration(s.Rand.ExpFloat64() * gap)) {
			i := s.Rand.IntN(size.Clients * tenantsPerClient)
			s.Clients[i/tenantsPerClient].Call(ids.TenantID(1+i*7%size.Tenants), 1, sim.RecoveryLimit)
		}
	}
	offer(6 * time.Second) // The clients learn their routes.
	for _, m := range s.Servers {
		m.Limit(sim.Capacity{Messages: packetsPerServer, Queue: 8 * time.Second / packetsPerServer, Arrivals: true})
	}
	offer(2 * time.Second)
	stalled := s.Servers[0]
	stalled.Pause()
	offer(time.Second)
	stalled.Resume()
	offer(10 * time.Second)
	for _, m := range s.Servers[1:] {
		s.Expect(s.Catalog().Servers[m.Address].Flaps == 0, "%v has failed too", m)
	}
	s.Expect(s.Catalog().Leads(stalled.Address) > 0, "it has been given nothing")
	s.Expect(s.Verdict() == nil, "%v", s.Verdict())
}

// A short lease lapses now and then on a poor network. Each lapse once made the standby begin its wait afresh.
func TestStandbyWhoseLeaseLapsesNowAndThenStillClaimsFromAHiddenPrimary(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(100*sim.Milli), func(s *sim.Setup) { s.Servers = 2 })
	primary := s.Primary(1)
	s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Grant != nil && s.Now()%time.Second < 120*sim.Milli }})
	s.Cut([]*sim.Machine{primary}, slices.Concat(s.Clients, s.Servers))
	s.Served()
}
