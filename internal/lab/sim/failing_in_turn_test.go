package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

// askForAll has a client call once for each tenant, and fails unless all are served within a limit.
func (s scenario) askForAll(client *Machine, limit time.Duration) {
	s.t.Helper()
	var calls []*Call
	for tenant := range s.setup.Tenants {
		calls = append(calls, client.Call(ids.TenantID(1+tenant), 1, limit))
	}
	s.Await(limit+time.Second, func() bool { return !slices.ContainsFunc(calls, func(c *Call) bool { return !c.Ended }) })
	for _, call := range calls {
		s.expect(call.Outcome == history.Issued, "not served within %v: %v", limit, call)
	}
}

// Two servers reach only the store, and are restarted in turn, so that neither leads a group for long enough to be claimed from.
// The store passes the third over, because it leads more than its share or because the leader does not hear it.
func TestGroupsLeavePrimariesThatFailInTurnForTheOneHealthyServer(t *testing.T) {
	for name, groups := range map[string]int{"it is full": 60, "the leader does not hear it": 15} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withLease(adaptive), withGroups(groups), func(s *Setup) { s.Servers = 3 })
			each(s.Clients, (*Machine).Kill)
			client, healthy, failing := s.NewClient(), s.Servers[0], s.Servers[1:]
			s.Cut(failing, slices.Concat(s.Clients, s.Servers))
			if groups < 60 {
				s.Cut([]*Machine{healthy}, []*Machine{s.Leader()})
			}
			var restart func(turn int)
			restart = func(turn int) {
				failing[turn%2].Kill()
				failing[turn%2].Start()
				s.After(500*ms, func() { restart(turn + 1) })
			}
			restart(0)
			s.Run(3 * time.Second)
			s.askForAll(client, recoveryLimit)
		})
	}
}

// The servers return so close together that the store never sees a pause. The group's last primary returns last.
func TestGroupWithALiveStandbyDoesNotWaitForAFleetThatStartsSlowly(t *testing.T) {
	s := newScenario(t, withLease(adaptive), withGroups(60), func(s *Setup) { s.Servers = 60 })
	primary, standby := s.Primary(2), s.standby(2)
	each(slices.Concat(s.Clients, s.Servers, s.Members), (*Machine).Kill)
	each(s.Members, (*Machine).Start)
	s.Run(5 * time.Second)
	others := where(s.Servers, func(m *Machine) bool { return m != primary && m != standby })
	for i, m := range slices.Concat([]*Machine{standby}, others, []*Machine{primary}) {
		s.After(time.Duration(i)*200*ms, m.Start)
	}
	s.get(s.NewClient(), 2)
}

// After a restart, the group's primary dies. The standby that would succeed it is hidden from the client too.
func TestPrimaryThatDiesSoonAfterARestartLeavesItsGroupToTheStandbyThatClaimsIt(t *testing.T) {
	for _, length := range []time.Duration{lease.TroubleCap, lease.Max} {
		for _, place := range []int{1, 2} {
			t.Run(fmt.Sprintf("lease %v, standby %d", length, place), func(t *testing.T) {
				s := newScenario(t, withLease(length), func(setup *Setup) { setup.Servers = 3 })
				s.restartStore()
				s.served()
				client, first, spared := s.NewClient(), s.Primary(2), s.at[s.group(2).Members[place]]
				s.get(client, 2)
				each(s.Others(slices.Concat(s.Members, s.Servers, []*Machine{client})...), (*Machine).Kill)
				each(s.Members, func(m *Machine) { m.SlowDisk(tolerableSync) })
				s.Cut(where(s.Servers, func(m *Machine) bool { return m != spared }), []*Machine{client, spared})
				claims := func(m *msg.Message) bool { return m != nil && m.Proposal != nil && m.Proposal.Claim != nil }
				heal := s.Disturb(s.Servers, s.Members, Noise{Loss: 1, Only: claims})
				client.Call(2, 1, recoveryLimit)
				s.Run(3 * time.Second)
				first.Kill()
				s.After(500*ms, heal) // The first claims arrive when the primary has fallen silent.
				s.until("the group has another primary", func() bool { return s.Primary(2) != nil && s.Primary(2) != first })
				s.expect(s.Primary(2) == spared, "the group went to %v, which the client cannot reach", s.Primary(2))
			})
		}
	}
}
