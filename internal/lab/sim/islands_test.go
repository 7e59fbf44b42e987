package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// serveIslands cuts every server off from the others. Each has a client that reaches only it and the store, and all the
// clients keep asking for the same tenants, one in each group. So each group must visit every island within 10 s.
func (s scenario) serveIslands() {
	s.t.Helper()
	each(s.Clients, (*Machine).Kill)
	var islands [][]*Machine
	for _, server := range s.Servers {
		client := s.NewClient()
		s.get(client, 2)
		islands = append(islands, []*Machine{client, server})
	}
	for i, island := range islands {
		s.Cut(island, slices.Concat(islands[:i]...))
	}
	groups := s.setup.Groups
	calls := make([]*Call, groups*len(islands))
	var longest time.Duration
	for range 3000 {
		for i, call := range calls {
			if call != nil && call.Ended {
				s.expect(call.Outcome == history.Issued, "not served: %v", call)
				longest = max(longest, call.Wait())
			}
			if call == nil || call.Ended {
				calls[i] = islands[i/groups][0].Call(ids.TenantID(1+i%groups), 1, recoveryLimit)
			}
		}
		s.Run(10 * time.Millisecond)
	}
	s.t.Logf("the longest wait was %v", longest)
}

func TestClientsOnManyIslandsAreAllServedInTime(t *testing.T) {
	newOrderScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 8 }).serveIslands()
}

// Most of these servers are in none of the groups, so their clients must first find them.
func TestClientsFindTheirIslandsAmongManyServers(t *testing.T) {
	newOrderScenario(t, withLease(adaptive), func(s *Setup) { s.Servers, s.Groups, s.Tenants = 12, 12, 12 }).serveIslands()
}

// The others' claims always arrive sooner. And once it has a group, they would take it back before its first round had ended.
func TestIslandThatIsFarFromTheStoreGetsItsTurn(t *testing.T) {
	s := newScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 8 })
	s.disturbBoth(s.Servers[:1], s.Members, Noise{Lag: 150 * ms})
	each(s.Servers, func(m *Machine) { m.BiasTime(0) }) // Or one would wait for a higher ceiling at every turn.
	s.Run(5 * time.Second)
	s.serveIslands()
}

// A far primary is not dismissed for the time that a seal takes to reach it, and a far claimant keeps its place in the line.
func TestClientsOnAFewFarIslandsAreAllServedInTime(t *testing.T) {
	for far, roundTrip := range map[int]time.Duration{1: 800 * ms, 3: 600 * ms} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%d of three at %v, seed %d", far, roundTrip, seed), func(t *testing.T) {
				s := newScenario(t, withLease(adaptive), func(s *Setup) { s.Servers, s.Seed = 3, s.Seed+seed })
				s.disturbBoth(s.Servers[:far], s.Members, Noise{Lag: roundTrip / 2})
				each(s.Servers, func(m *Machine) { m.BiasTime(0) })
				s.Run(5 * time.Second)
				s.serveIslands()
			})
		}
	}
}

// Each turn takes four round trips to the store, so eight turns take over 10 s.
func TestClientsOnManyFarIslandsAreAllServedInTime(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := newScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 8 })
	s.disturbBoth(s.Servers, s.Members, Noise{Lag: 200 * ms})
	s.Run(5 * time.Second)
	s.serveIslands()
}
