package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios judge how long callers wait for a failover; see journal/decisions/failover-timeline.md.

// newCalledFleet has twelve servers under the shortest lease, six members, and clients that each make 20 calls a second.
// Half of the calls are for tenant 2.
func newCalledFleet(t *testing.T, changes ...func(*sim.Setup)) scene.Scenario {
	shape := func(s *sim.Setup) {
		s.Servers, s.Members, s.Groups, s.Tenants, s.Clients, s.HangUps = 12, 6, 24, 24, 0, true
	}
	s := scene.NewScenario(t, append([]func(*sim.Setup){scene.WithLease(scene.Adaptive), shape}, changes...)...)
	var keepCalling func(*sim.Machine)
	keepCalling = func(client *sim.Machine) {
		s.After(s.Between(sim.Milli, 100*sim.Milli), func() {
			client.Call(sim.Pick(s.Rand, 2, ids.TenantID(1+s.Rand.IntN(s.Setup.Tenants))), 1, sim.RecoveryLimit)
			keepCalling(client)
		})
	}
	for range 100 {
		client := s.NewClient()
		for tenant := range s.Setup.Tenants { // It learns every route.
			client.Call(ids.TenantID(1+tenant), 1, sim.RecoveryLimit)
		}
		keepCalling(client)
	}
	s.Run(2 * time.Second)
	s.UntilLeasesAreShortest()
	return s
}

// withForwarders makes tenant 2 very busy, and no other.
func withForwarders(s *sim.Setup) { s.Busy = server.Busy{Rate: 300, Clients: 1} }

// expectWaitsUnder makes some machines fail, and judges every call of the next seconds.
func expectWaitsUnder(s scene.Scenario, limit time.Duration, fail func(*sim.Machine), lost ...*sim.Machine) {
	s.T.Helper()
	calls := len(s.Judge.Calls)
	scene.Each(lost, fail)
	s.Run(2 * time.Second)
	longest := history.LongestWaits(s.Judge.Calls[calls:]).Longest()
	s.T.Logf("the longest wait was %v", longest.Wait())
	s.Expect(longest.Wait() <= limit, "a caller waited %v: %v", longest.Wait(), longest)
	s.Served()
}

// zoneBesidePrimary returns the servers of a zone that does not lead tenant 2, with the leader and another member.
func zoneBesidePrimary(s scene.Scenario) []*sim.Machine {
	zone := sim.Where(s.Servers, func(m *sim.Machine) bool { return m.Index%s.Setup.Zones == (s.Primary(2).Index+1)%s.Setup.Zones })
	return slices.Concat(zone, []*sim.Machine{s.Leader(), s.Follower()})
}

func TestServerThatIsKilledWithTheLeaderWaitsForNoElectionTimeout(t *testing.T) {
	s := newCalledFleet(t)
	expectWaitsUnder(s, 65*sim.Milli, (*sim.Machine).Kill, s.Primary(2), s.Leader())
}

func TestLeaderThatHangsUpAndLeadsOnKeepsItsPlace(t *testing.T) {
	s := newCalledFleet(t)
	leader := s.Leader()
	hangUp(s, leader)
	s.Run(50 * sim.Milli)
	expectWaitsUnder(s, 55*sim.Milli, (*sim.Machine).PowerOff, s.Primary(2))
	s.Expect(s.Leader() == leader, "%v leads in place of %v", s.Leader(), leader)
}

func TestClientsOfAVeryBusyTenantLeaveDeadForwardersAtOnce(t *testing.T) {
	s := newCalledFleet(t, withForwarders)
	expectWaitsUnder(s, 75*sim.Milli, (*sim.Machine).Kill, zoneBesidePrimary(s)...)
}

func TestZoneThatLosesPowerCostsAVeryBusyTenantNoMoreThanOthers(t *testing.T) {
	s := newCalledFleet(t, withForwarders)
	expectWaitsUnder(s, 150*sim.Milli, (*sim.Machine).PowerOff, zoneBesidePrimary(s)...)
}

func TestOneStallOfTheStoreSlowsNoLaterFailover(t *testing.T) {
	for _, stall := range []time.Duration{70 * sim.Milli, 200 * sim.Milli} {
		t.Run(stall.String(), func(t *testing.T) {
			s := newCalledFleet(t)
			scene.Each(s.Members, (*sim.Machine).Pause)
			s.Run(stall)
			scene.Each(s.Members, (*sim.Machine).Resume)
			s.Run(time.Second)
			expectWaitsUnder(s, 55*sim.Milli, (*sim.Machine).PowerOff, s.Primary(2))
		})
	}
}

// The quiet clients have asked tenant 2's primary only once, in a crowd that made every reply slow.
func TestOneSlowMomentSlowsNoLaterFailoverOfQuietClients(t *testing.T) {
	s := newCalledFleet(t)
	other := ids.TenantID(3)
	for s.Primary(other) == s.Primary(2) {
		other++
	}
	quiet := make([]*sim.Machine, 20)
	for i := range quiet {
		quiet[i] = s.NewClient()
	}
	callAll := func(tenant ids.TenantID) {
		scene.Each(quiet, func(m *sim.Machine) { m.Call(tenant, 1, sim.RecoveryLimit) })
	}
	heal := s.Disturb(s.Servers, quiet, sim.Noise{Lag: 90 * sim.Milli})
	callAll(2)
	s.Run(time.Second)
	heal()
	for range 5 {
		s.Run(2 * time.Second)
		callAll(other)
	}
	s.Run(time.Second)
	s.After(sim.Milli, func() { callAll(2) })
	expectWaitsUnder(s, 75*sim.Milli, (*sim.Machine).Kill, s.Primary(2))
}

// createMany commits a command whose delta is allowed far longer than a lease to reach the servers.
func createMany(s scene.Scenario) {
	tenants, before := make([]ids.TenantID, 50_000), s.Catalog().Owners.Len()
	for i := range tenants {
		tenants[i] = ids.TenantID(1<<40 + 1000*i)
	}
	s.Begin(scene.Create(tenants...))
	s.Until("the tenants are created", func() bool { return s.Catalog().Owners.Len() > before })
}

func TestLargeCommandHidesNoDeadServer(t *testing.T) {
	for name, later := range map[string]time.Duration{"before it has the delta": 0, "after it has": 20 * sim.Milli} {
		t.Run(name, func(t *testing.T) {
			s := newCalledFleet(t)
			createMany(s)
			s.Run(later)
			expectWaitsUnder(s, 75*sim.Milli, (*sim.Machine).PowerOff, s.Primary(2))
		})
	}
}

func TestServerThatTakesALittleLongerThanTheRestOverALargeCommandKeepsItsGroups(t *testing.T) {
	s := newCalledFleet(t)
	createMany(s)
	for _, m := range s.Servers {
		m.Pause()
		if m == s.Primary(2) {
			s.After(150*sim.Milli, m.Resume)
		} else {
			s.After(80*sim.Milli, m.Resume)
		}
	}
	s.Run(time.Second)
	s.Expect(s.Catalog().History.Failovers == 0, "%d servers were dismissed", s.Catalog().History.Failovers)
}
