package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// serveIslands cuts every server off from the others. Each has a client that reaches only it and the store, and all the
// clients keep asking for the same tenants, one in each group. So each group must visit every island within 10 s.
func serveIslands(s scene.Scenario) {
	s.T.Helper()
	scene.Each(s.Clients, (*sim.Machine).Kill)
	var islands [][]*sim.Machine
	for _, server := range s.Servers {
		client := s.NewClient()
		s.Get(client, 2)
		islands = append(islands, []*sim.Machine{client, server})
	}
	for i, island := range islands {
		s.Cut(island, slices.Concat(islands[:i]...))
	}
	groups := s.Setup.Groups
	calls := make([]*sim.Call, groups*len(islands))
	var longest time.Duration
	for range 3000 {
		for i, call := range calls {
			if call != nil && call.Ended {
				s.Expect(call.Outcome == history.Issued, "not served: %v", call)
				longest = max(longest, call.Wait())
			}
			if call == nil || call.Ended {
				calls[i] = islands[i/groups][0].Call(ids.TenantID(1+i%groups), 1, sim.RecoveryLimit)
			}
		}
		s.Run(10 * time.Millisecond)
	}
	s.T.Logf("the longest wait was %v", longest)
}

func TestClientsOnManyIslandsAreAllServedInTime(t *testing.T) {
	serveIslands(scene.NewOrderScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers = 8 }))
}

// Most of these servers are in none of the groups, so their clients must first find them.
func TestClientsFindTheirIslandsAmongManyServers(t *testing.T) {
	serveIslands(scene.NewOrderScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers, s.Groups, s.Tenants = 12, 12, 12 }))
}

// The others' claims always arrive sooner. And once it has a group, they would take it back before its first round had ended.
func TestIslandThatIsFarFromTheStoreGetsItsTurn(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers = 8 })
	s.DisturbBoth(s.Servers[:1], s.Members, sim.Noise{Lag: 150 * sim.Milli})
	scene.Each(s.Servers, func(m *sim.Machine) { m.BiasTime(0) }) // Or one would wait for a higher ceiling at every turn.
	s.Run(5 * time.Second)
	serveIslands(s)
}

// A far primary is not dismissed for the time that a seal takes to reach it, and a far claimant keeps its place in the line.
func TestClientsOnAFewFarIslandsAreAllServedInTime(t *testing.T) {
	for far, roundTrip := range map[int]time.Duration{1: 800 * sim.Milli, 3: 600 * sim.Milli} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%d of three at %v, seed %d", far, roundTrip, seed), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers, s.Seed = 3, s.Seed+seed })
				s.DisturbBoth(s.Servers[:far], s.Members, sim.Noise{Lag: roundTrip / 2})
				scene.Each(s.Servers, func(m *sim.Machine) { m.BiasTime(0) })
				s.Run(5 * time.Second)
				serveIslands(s)
			})
		}
	}
}

// Each turn takes four round trips to the store, so eight turns take over 10 s.
func TestClientsOnManyFarIslandsAreAllServedInTime(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers = 8 })
	s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: 200 * sim.Milli})
	s.Run(5 * time.Second)
	serveIslands(s)
}
