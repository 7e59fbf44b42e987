package thieves

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// One forwarded request says that it stands for 4 billion. The thief then does nothing more.
func TestAServerCannotUseUpATenantsLimitForGood(t *testing.T) {
	for name, combined := range map[string]uint32{"control": 1, "4 billion": math.MaxUint32} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Clients = 0 })
			s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{2}, Rates: view.Rates{Requests: 1000}})
			s.Run(time.Second)
			primary := s.Primary(2)
			thief := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != primary })[0]
			scene.Say(s.World, thief, primary, &msg.Message{Requests: []wire.Request{{ID: 1, Tenant: 2, Count: 1, Combined: combined}}, KeysRevision: math.MaxUint64})
			thief.Kill()
			s.Run(10 * time.Minute)
			call := s.NewClient().Call(2, 1, sim.RecoveryLimit)
			s.Run(sim.RecoveryLimit)
			s.Expect(call.First != 0, "ten minutes later, the tenant is still not served")
		})
	}
}

// A request that overflows a limit is served all the same, and its tenant is then in debt. This one's debt is of two hours.
func TestRevocationEndsTheDebtThatAThiefRanUp(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Clients = 0 })
	s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{2}, Rates: view.Rates{Requests: 10}})
	s.Run(time.Second)
	primary := s.Primary(2)
	thief := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != primary })[0]
	scene.Say(s.World, thief, primary, &msg.Message{Requests: []wire.Request{{ID: 1, Tenant: 2, Count: 1 << 16, Combined: 1 << 16}}, KeysRevision: math.MaxUint64})
	s.Run(time.Second)
	thief.Kill()
	s.Perform(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 7, Until: math.MaxInt64, KnewSecrets: true}}})
	call := s.NewClient().Call(2, 1, sim.RecoveryLimit)
	s.Run(sim.RecoveryLimit)
	s.Expect(call.First != 0, "10 s after the revocation, the tenant is still not served")
}

// The thief's request had been let in before the revocation: it was queued, or with a forwarder that had yet to hear.
func TestRevocationEndsTheDebtOfARequestThatWasUnderWay(t *testing.T) {
	for late, servedBy := range map[time.Duration]time.Duration{0: 3 * time.Second, 8 * time.Second: sim.RecoveryLimit} {
		t.Run(late.String(), func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Clients = 0 })
			s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{2}, Rates: view.Rates{Values: 100}})
			s.Run(time.Second)
			primary, honest := s.Primary(2), s.NewClient()
			forwarder := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != primary })[0]
			takeMuch := func() {
				scene.Say(s.World, forwarder, primary, &msg.Message{Requests: []wire.Request{{ID: 1, Tenant: 2, Count: 1 << 16}}, KeysRevision: math.MaxUint64})
			}
			served := func() bool {
				call := honest.Call(2, 1, 200*time.Millisecond)
				s.Run(200 * time.Millisecond)
				return call.First != 0
			}
			s.Perform(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 7, Until: math.MaxInt64}}})
			s.Run(late + 100*time.Millisecond)
			takeMuch()
			s.Run(servedBy - late - 300*time.Millisecond)
			s.Expect(served(), "%v after the revocation, the tenant is still not served", servedBy)

			s.Run(sim.RecoveryLimit)
			takeMuch()
			s.Run(sim.RecoveryLimit)
			s.Expect(!served(), "a debt from long after the revocation was ended too")
		})
	}
}

// A server's key cannot "speak to the cluster as another server". Two members get new disks, one
// after the other. Before each has caught up, the thief tells it that the victim's incarnation has stopped. The thief is then
// gone for good. A minute later the victim is cut off, which is an ordinary fault.
func TestAServerCannotGiveUpAnothersLease(t *testing.T) {
	for name, lies := range map[string]bool{"control": false, "renewals in another's name": true} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewOrderScenario(t, scene.WithLease(3*time.Second), func(s *sim.Setup) { s.Servers = 5 })
			thief, victim := sim.Where(s.Servers, func(m *sim.Machine) bool { return s.Catalog().Leads(m.Address) == 0 })[0], s.Primary(2)
			lie := &msg.Message{Renew: &msg.Renew{Incarnation: s.Catalog().Servers[victim.Address].Incarnation, Stopped: true}}
			for _, m := range s.Followers() {
				m.SwapDisk(nil)
				m.Start()
				for !m.Member().Serving() {
					if lies {
						scene.Say(s.World, thief, m, lie)
					}
					s.Run(sim.Milli / 4)
				}
				s.Run(5 * time.Second)
			}
			thief.Kill()
			s.Run(time.Minute)

			near, far := s.Clients[0], s.Clients[1]
			s.Get(near, 2)
			s.Cut([]*sim.Machine{victim, near}, s.Others(victim, near))
			for range 500 { // The scenario's judge checks the order.
				near.Call(2, 1, time.Second)
				far.Call(2, 1, time.Second)
				s.Run(10 * sim.Milli)
			}
			s.HealNetwork()
			s.Served()
		})
	}
}

// The proposals change nothing, but each would be an entry that every member must save.
func TestProposalsOfAServerCannotStopTheStore(t *testing.T) {
	for name, try := range map[string]struct{ proposals, raises, entries int }{
		"many":      {20_000, 1, 2500},
		"long":      {200, catalog.MaxCommandGroups, 10},
		"very long": {50, catalog.MaxGroups, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			s.Run(2 * time.Second) // A new primary raises its ceilings once more than is routine.
			thief, before := s.Servers[0], s.Catalog().Applied.Revision
			proposal := &catalog.Proposal{Server: thief.Address, Incarnation: 1, Raise: make([]catalog.Raise, try.raises)}
			for range try.proposals {
				scene.Say(s.World, thief, s.Leader(), &msg.Message{Proposal: proposal})
			}
			s.Run(500 * sim.Milli)
			after := s.Catalog().Applied.Revision
			entries := int(after - before)
			image, _, _ := raftlog.Decode(s.Leader().Backup())
			for _, e := range image.Entries { // Those that the log no longer has count as the thief's.
				cmd, err := storage.CommandOf(e)
				isThiefs := func(p *catalog.Proposal) bool { return p.Incarnation == proposal.Incarnation }
				honest := err == nil && (cmd == nil || !slices.ContainsFunc(slices.Collect(cmd.Proposals), isThiefs))
				if at := storage.PositionOf(e).Revision; honest && before < at && at <= after {
					entries--
				}
			}
			s.Expect(entries <= try.entries, "%d proposals made %d entries", try.proposals, entries)
			others := int(after-before) - entries
			s.Expect(others <= len(s.Servers)+1, "the servers and the leader made %d entries meanwhile", others)
			s.Served()
		})
	}
}
