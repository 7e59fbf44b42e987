package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The standbys are asked for 40,000 timestamps a second, which is three times what one forwarded request for each could bring.
func TestNobodyStarvesWhenABusyPrimaryIsCutOffFromItsClients(t *testing.T) {
	t.Parallel()
	size := sim.Size{Servers: 3, Groups: 1, Tenants: 200, Clients: 800}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: 1, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: 4 * sim.Milli, Sync: sim.Milli}), T: t}
	s.Form()
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	ask := func(d time.Duration) {
		for end := s.Now() + d; s.Now() < end; s.Run(sim.Milli) {
			for range 40 {
				i := s.Rand.IntN(size.Clients)
				s.Clients[i].Call(ids.TenantID(1+(i+s.Rand.IntN(5))%size.Tenants), sim.Pick[uint32](s.Rand, 1, 7), sim.RecoveryLimit)
			}
		}
	}
	ask(500 * sim.Milli)
	primary := s.Primary(1)
	s.Cut([]*sim.Machine{primary}, s.Clients)
	ask(1500 * sim.Milli)
	s.Run(time.Second)

	s.Expect(s.Verdict() == nil, "%v", s.Verdict())
	s.Expect(s.Primary(1) == primary, "a primary that answers its standbys has lost its group")
	longest := history.LongestWaits(s.Judge.Calls).Longest()
	s.Expect(longest.Wait() <= time.Second, "a caller waited %v: %v", longest.Wait(), longest)
}

// The crowd would overwhelm any one server that it went to, be that the tenant's primary or a standby.
func TestVeryBusyTenantsClientsStaySpreadWhenAServerStops(t *testing.T) {
	for _, role := range []string{"primary", "forwarder"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			size := sim.Size{Servers: 7, Groups: 7, Tenants: 7, Clients: 120}
			setup := sim.Setup{Size: size, Seed: 1, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli, Sync: sim.Milli, Busy: server.Busy{Rate: 1000, Clients: 50}}
			s := scene.Scenario{World: sim.NewWorld(setup), T: t}
			s.Form()
			s.Perform(catalog.Operation{Kind: catalog.Pause})
			ask := func(d time.Duration, share float64) { // So great a share of the calls is for tenant 1.
				for end := s.Now() + d; s.Now() < end; s.Run(200 * sim.Us) {
					tenant := ids.TenantID(1 + s.Rand.IntN(size.Tenants))
					if s.Chance(share) {
						tenant = 1
					}
					sim.Pick(s.Rand, s.Clients...).Call(tenant, 1, sim.RecoveryLimit)
				}
			}
			ask(2*time.Second, 0.5)

			primary, stopped, before := s.Primary(1), s.Primary(1), len(s.Judge.Calls)
			if role == "forwarder" {
				stopped = s.Standby(1)
			}
			got, all := map[*sim.Machine]int{}, 0
			for _, m := range s.Servers {
				s.Disturb(s.Clients, []*sim.Machine{m}, sim.Noise{Only: func(*msg.Message) bool {
					got[m]++
					all++
					return false
				}})
			}
			stopped.PowerOff()
			ask(time.Second, 1)
			s.Run(time.Second)

			s.Expect(s.Verdict() == nil, "%v", s.Verdict())
			s.Expect(got[primary] < all/50, "the old primary was sent %d of %d datagrams", got[primary], all)
			s.Expect(got[s.Primary(1)] < all/3, "the primary was sent %d of %d datagrams", got[s.Primary(1)], all)
			longest := history.LongestWaits(s.Judge.Calls[before:]).Longest()
			s.Expect(longest.Wait() <= 2*setup.Lease, "a caller waited %v: %v", longest.Wait(), longest)
			t.Logf("the longest wait was %v", longest.Wait())
		})
	}
}
