package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// limitedTenant is one that a scenario's own load does not ask for.
const limitedTenant = 100

func createLimited(s scene.Scenario, values uint32) {
	s.Perform(scene.Create(limitedTenant))
	s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{limitedTenant}, Rates: view.Rates{Values: values}})
}

// If the backlog were lent, each debt would make a larger backlog, and so a longer debt.
func TestBurstOverALimitDoesNotStopItsTenantForLong(t *testing.T) {
	s := scene.NewScenario(t)
	createLimited(s, 100)
	served := s.Now()
	for end := s.Now() + 40*time.Second; s.Now() < end; s.Run(2500 * sim.Us) {
		s.Clients[0].Call(limitedTenant, 1, sim.RecoveryLimit).Then = func(call *sim.Call) {
			if call.Outcome == history.Issued {
				served = s.Now()
			}
		}
		s.Expect(s.Now()-served < sim.RecoveryLimit, "the tenant got nothing for 10 s")
	}
}

// The tenant has saved enough for one such call. Its client repeats the parked request, and the primary once served both.
func TestLimitedTenantPaysOnceForACallThatIsRepeatedWhileItIsParked(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	createLimited(s, 500)
	s.Run(22 * time.Second)
	s.Get(s.Clients[0], limitedTenant)
	scene.Each(s.Members, (*sim.Machine).Pause)
	large := s.Clients[0].Call(limitedTenant, 10_000, sim.RecoveryLimit)
	s.Run(700 * sim.Milli)
	scene.Each(s.Members, (*sim.Machine).Resume)
	s.Until("the large call ends", func() bool { return large.Ended })
	small := s.Clients[0].Call(limitedTenant, 1, sim.NoTimeout)
	s.Run(sim.RecoveryLimit)
	s.Expect(small.Ended, "the tenant is still in debt")
}

// The client reaches only standbys, which once added its repeats up to one request, of several times what the tenant had saved.
func TestForwarderDoesNotAddUpALimitedClientsRepeats(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second))
	createLimited(s, 500)
	s.Run(22 * time.Second)
	s.Cut(s.Clients[:1], []*sim.Machine{s.Primary(limitedTenant)})
	s.Get(s.Clients[0], limitedTenant)
	scene.Each(s.Members, (*sim.Machine).Pause)
	large := s.Clients[0].Call(limitedTenant, 10_000, sim.RecoveryLimit)
	s.Run(700 * sim.Milli)
	scene.Each(s.Members, (*sim.Machine).Resume)
	s.Until("the large call ends", func() bool { return large.Ended })
	small := s.Clients[0].Call(limitedTenant, 1, sim.NoTimeout)
	s.Run(sim.RecoveryLimit)
	s.Expect(large.Outcome == history.Issued && small.Ended, "the tenant is still in debt")
}
