package commands

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestLateDeleteDoesNotUndoACreateThoughTheStoreHasRestarted(t *testing.T) {
	s := scene.NewScenario(t)
	deliver := s.Abandon(scene.Remove(2))
	s.Perform(scene.Create(2))
	s.RestartWith(s.Members...)
	deliver()
	s.Run(time.Second)
	s.Served()
}

// Two huge commands leave the catalog no room to remember the create, nor the commands before it.
func TestLateDeleteDoesNotUndoACreateThatTheStoreHasForgotten(t *testing.T) {
	s := scene.NewScenario(t)
	deliver := s.Abandon(scene.Remove(2))
	s.Perform(scene.Create(2))
	strangers := make([]ids.TenantID, catalog.MaxCommandTenants)
	for i := range strangers {
		strangers[i] = ids.TenantID(100 + i)
	}
	s.Perform(scene.Remove(strangers...))
	s.Perform(scene.Remove(strangers...))
	s.Expect(!slices.ContainsFunc(s.Catalog().Accepted, func(a catalog.Accepted) bool { return slices.Contains(a.Tenants, 2) }),
		"the create is remembered, so this test proves nothing")
	deliver()
	s.Run(time.Second)
	s.Served()
}

func TestLateChangeOfMembersTakesNoStep(t *testing.T) {
	for name, settle := range map[string]time.Duration{"after the later command": time.Second, "while that is in the log": 0} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			s.Run(2 * time.Second) // Any earlier, no change of members may begin.
			member, confirmed := s.Follower(), false
			deliver := s.Abandon(scene.RemoveMember(member))
			s.Submit(scene.AddMember(member), func(o catalog.Outcome) { confirmed = o.Err == nil })
			s.Run(settle)
			deliver()
			s.Run(time.Second)
			s.Expect(confirmed && s.Catalog().Membership.Has(member.Address), "the add was confirmed: %t; the members are %v", confirmed, s.Catalog().Membership.Members)
		})
	}
}

// The forwarder's view is from before the delete, and the old primary's from between the delete and the create.
func TestTenantThatWasCreatedAgainIsNotCalledUnknownThroughAForwarder(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	primary, forwarder := s.Primary(1), s.Standby(1)
	client := s.ClientBehind(forwarder, 1)
	s.Disturb(s.Members, []*sim.Machine{forwarder}, sim.Noise{Loss: 1, Only: scene.Deltas})
	s.Perform(scene.Remove(1))
	s.Run(100 * sim.Milli)
	s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Loss: 1, Only: scene.Deltas})
	s.Perform(scene.Create(1))
	s.Run(1)
	call := client.Call(1, 1, sim.RecoveryLimit)
	s.Run(time.Second)
	s.HealNetwork()
	s.Until("the call ends", func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}
