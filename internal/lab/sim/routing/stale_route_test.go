package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A member that is cut off goes on giving its old route. A server that is cut off too redirects from there to a later route, whose
// servers have gone. If the member's route could replace that one, the client would go round those two for ever.
func TestStaleMemberDoesNotKeepAClientFromTheOthers(t *testing.T) {
	for stale := range 4 {
		t.Run(fmt.Sprint("member ", stale), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(setup *sim.Setup) { setup.Servers = 8 })
			s.Perform(catalog.Operation{Kind: catalog.Resume})
			first := s.Primary(2)

			s.CutOff(s.Members[stale])
			s.Run(2 * time.Second)
			first.Terminate()
			s.Run(15 * time.Second)
			s.Perform(catalog.Operation{Kind: catalog.Pause})
			first.Start()
			s.Run(2 * time.Second)
			s.Expect(!slices.Contains(s.Group(2).Members, first.Address), "the first primary is back in the group")
			s.CutOff(first)
			s.Perform(catalog.Operation{Kind: catalog.Resume})
			for _, address := range slices.Clone(s.Group(2).Members) {
				s.At[address].Terminate()
				s.Run(15 * time.Second)
			}

			for range 6 { // A new client reaches every machine, and begins at any member.
				began, call := s.Now(), s.NewClient().Call(2, 1, time.Minute)
				for !call.Ended {
					s.Run(100 * sim.Milli)
				}
				s.Expect(call.Outcome == history.Issued && s.Now()-began <= sim.RecoveryLimit, "%v after %v", call.Outcome, s.Now()-began)
			}
		})
	}
}

// A client takes the store's word over its own route. So a member that is behind the client may not answer by itself.
func TestStaleMemberGivesNoRouteToAClientThatHasSeenMore(t *testing.T) {
	s := scene.NewScenario(t)
	stale := s.Members[0]
	s.CutOff(stale)
	s.Run(2 * time.Second)
	s.Perform(catalog.Operation{Kind: catalog.Move, Tenants: []ids.TenantID{2}, Target: s.Group(1).ID})

	verdict := func(seen ids.Position) (verdict wire.Verdict) {
		stale.Perform(func(now clock.Instant) {
			p := stale.Member()
			p.Ask(now, wire.Request{Tenant: 2, Count: 1, Seen: seen}, &sim.Sender{Machine: s.Clients[0]})
			for _, answer := range p.Outbox.Answers {
				verdict = answer.Reply.Verdict
			}
		})
		return verdict
	}
	s.Expect(verdict(ids.Position{}) == wire.Redirected, "a client that has seen nothing got no route")
	s.Expect(verdict(s.Catalog().Changed) != wire.Redirected, "a client that has seen the move got the route from before it")
}
