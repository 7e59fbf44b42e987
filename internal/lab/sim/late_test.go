package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

func create(tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Create, Tenants: tenants}
}

func remove(tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Delete, Tenants: tenants}
}

func TestLateDeleteDoesNotUndoACreateThoughTheStoreHasRestarted(t *testing.T) {
	s := newScenario(t)
	deliver := s.Abandon(remove(2))
	s.do(create(2))
	s.restartWith(s.Members...)
	deliver()
	s.Run(time.Second)
	s.served()
}

// Two huge commands leave the catalog no room to remember the create, nor the commands before it.
func TestLateDeleteDoesNotUndoACreateThatTheStoreHasForgotten(t *testing.T) {
	s := newScenario(t)
	deliver := s.Abandon(remove(2))
	s.do(create(2))
	strangers := make([]ids.TenantID, catalog.MaxCommandTenants)
	for i := range strangers {
		strangers[i] = ids.TenantID(100 + i)
	}
	s.do(remove(strangers...))
	s.do(remove(strangers...))
	s.expect(len(s.Catalog().Accepted) == 2, "the create is remembered, so this test proves nothing")
	deliver()
	s.Run(time.Second)
	s.served()
}

func TestLateChangeOfMembersTakesNoStep(t *testing.T) {
	for name, settle := range map[string]time.Duration{"after the later command": time.Second, "while that is in the log": 0} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.Run(2 * time.Second) // Any earlier, no change of members may begin.
			member, confirmed := s.follower(), false
			deliver := s.Abandon(removeMember(member))
			s.Submit(addMember(member), func(o catalog.Outcome) { confirmed = o.Err == nil })
			s.Run(settle)
			deliver()
			s.Run(time.Second)
			s.expect(confirmed && s.Catalog().Membership.Has(member.Address), "the add was confirmed: %t; the members are %v", confirmed, s.Catalog().Membership.Members)
		})
	}
}

// The forwarder's view is from before the delete, and the old primary's from between the delete and the create.
func TestTenantThatWasCreatedAgainIsNotCalledUnknownThroughAForwarder(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second))
	primary, forwarder := s.Primary(1), s.standby(1)
	client := s.clientBehind(forwarder, 1)
	s.Disturb(s.Members, []*Machine{forwarder}, Noise{Loss: 1, Only: deltas})
	s.do(remove(1))
	s.Run(100 * ms)
	s.Disturb(s.Members, []*Machine{primary}, Noise{Loss: 1, Only: deltas})
	s.do(create(1))
	s.Run(1)
	call := client.Call(1, 1, recoveryLimit)
	s.Run(time.Second)
	s.HealNetwork()
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}
