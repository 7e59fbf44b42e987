package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// askForAll has a client call once for each tenant, and fails unless all are served within a limit.
func askForAll(s scene.Scenario, client *sim.Machine, limit time.Duration) {
	s.T.Helper()
	var calls []*sim.Call
	for tenant := range s.Setup.Tenants {
		calls = append(calls, client.Call(ids.TenantID(1+tenant), 1, limit))
	}
	s.Await(limit+time.Second, func() bool { return !slices.ContainsFunc(calls, func(c *sim.Call) bool { return !c.Ended }) })
	for _, call := range calls {
		s.Expect(call.Outcome == history.Issued, "not served within %v: %v", limit, call)
	}
}

// Two servers reach only the store, and are restarted in turn, so that neither leads a group for long enough to be claimed from.
// The store passes the third over, because it leads more than its share or because the leader does not hear it.
func TestGroupsLeavePrimariesThatFailInTurnForTheOneHealthyServer(t *testing.T) {
	for name, groups := range map[string]int{"it is full": 60, "the leader does not hear it": 15} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(groups), func(s *sim.Setup) { s.Servers = 3 })
			scene.Each(s.Clients, (*sim.Machine).Kill)
			client, healthy, failing := s.NewClient(), s.Servers[0], s.Servers[1:]
			s.Cut(failing, slices.Concat(s.Clients, s.Servers))
			if groups < 60 {
				s.Cut([]*sim.Machine{healthy}, []*sim.Machine{s.Leader()})
			}
			var restart func(turn int)
			restart = func(turn int) {
				failing[turn%2].Kill()
				failing[turn%2].Start()
				s.After(500*sim.Milli, func() { restart(turn + 1) })
			}
			restart(0)
			s.Run(3 * time.Second)
			askForAll(s, client, sim.RecoveryLimit)
		})
	}
}

// The servers return so close together that the store never sees a pause. The group's last primary returns last.
func TestGroupWithALiveStandbyDoesNotWaitForAFleetThatStartsSlowly(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(60), func(s *sim.Setup) { s.Servers = 60 })
	primary, standby := s.Primary(2), s.Standby(2)
	scene.Each(slices.Concat(s.Clients, s.Servers, s.Members), (*sim.Machine).Kill)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Run(5 * time.Second)
	others := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != primary && m != standby })
	for i, m := range slices.Concat([]*sim.Machine{standby}, others, []*sim.Machine{primary}) {
		s.After(time.Duration(i)*200*sim.Milli, m.Start)
	}
	s.Get(s.NewClient(), 2)
}

// After a restart, the group's primary dies. The standby that would succeed it is hidden from the client too.
func TestPrimaryThatDiesSoonAfterARestartLeavesItsGroupToTheStandbyThatClaimsIt(t *testing.T) {
	for _, length := range []time.Duration{lease.TroubleCap, lease.Max} {
		for _, place := range []int{1, 2} {
			t.Run(fmt.Sprintf("lease %v, standby %d", length, place), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithLease(length), func(setup *sim.Setup) { setup.Servers = 3 })
				s.RestartStore()
				s.Served()
				client, first, spared := s.NewClient(), s.Primary(2), s.At[s.Group(2).Members[place]]
				s.Get(client, 2)
				scene.Each(s.Others(slices.Concat(s.Members, s.Servers, []*sim.Machine{client})...), (*sim.Machine).Kill)
				scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(sim.TolerableSync) })
				s.Cut(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != spared }), []*sim.Machine{client, spared})
				claims := func(m *msg.Message) bool { return m != nil && m.Proposal != nil && m.Proposal.Claim != nil }
				heal := s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: claims})
				client.Call(2, 1, sim.RecoveryLimit)
				s.Run(3 * time.Second)
				first.Kill()
				s.After(500*sim.Milli, heal) // The first claims arrive when the primary has fallen silent.
				s.Until("the group has another primary", func() bool { return s.Primary(2) != nil && s.Primary(2) != first })
				s.Expect(s.Primary(2) == spared, "the group went to %v, which the client cannot reach", s.Primary(2))
			})
		}
	}
}
