package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/history"
)

// The standbys are asked for 40,000 timestamps a second, which is three times what one forwarded request for each could bring.
func TestNobodyStarvesWhenABusyPrimaryIsCutOffFromItsClients(t *testing.T) {
	t.Parallel()
	size := Size{Servers: 3, Groups: 1, Tenants: 200, Clients: 800}
	s := scenario{NewWorld(Setup{Size: size, Seed: 1, Members: 4, Zones: 3, Lease: 250 * ms, Latency: 4 * ms, Sync: ms}), t}
	s.Form()
	s.do(catalog.Operation{Kind: catalog.Pause})
	ask := func(d time.Duration) {
		for end := s.now + d; s.now < end; s.Run(ms) {
			for range 40 {
				i := s.rand.IntN(size.Clients)
				s.Clients[i].Call(ids.TenantID(1+(i+s.rand.IntN(5))%size.Tenants), pick[uint32](s.rand, 1, 7), recoveryLimit)
			}
		}
	}
	ask(500 * ms)
	primary := s.Primary(1)
	s.Cut([]*Machine{primary}, s.Clients)
	ask(1500 * ms)
	s.Run(time.Second)

	s.expect(s.Verdict() == nil, "%v", s.Verdict())
	s.expect(s.Primary(1) == primary, "a primary that answers its standbys has lost its group")
	longest := history.LongestWaits(s.judge.calls).Longest()
	s.expect(longest.Wait() <= time.Second, "a caller waited %v: %v", longest.Wait(), longest)
}

// The crowd would overwhelm any one server that it went to, be that the tenant's primary or a standby.
func TestVeryBusyTenantsClientsStaySpreadWhenAServerStops(t *testing.T) {
	for _, role := range []string{"primary", "forwarder"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			size := Size{Servers: 7, Groups: 7, Tenants: 7, Clients: 120}
			setup := Setup{Size: size, Seed: 1, Members: 4, Zones: 3, Lease: 250 * ms, Latency: ms, Sync: ms, Busy: server.Busy{Rate: 1000, Clients: 50}}
			s := scenario{NewWorld(setup), t}
			s.Form()
			s.do(catalog.Operation{Kind: catalog.Pause})
			ask := func(d time.Duration, share float64) { // So great a share of the calls is for tenant 1.
				for end := s.now + d; s.now < end; s.Run(200 * us) {
					tenant := ids.TenantID(1 + s.rand.IntN(size.Tenants))
					if s.chance(share) {
						tenant = 1
					}
					pick(s.rand, s.Clients...).Call(tenant, 1, recoveryLimit)
				}
			}
			ask(2*time.Second, 0.5)

			primary, stopped, before := s.Primary(1), s.Primary(1), len(s.judge.calls)
			if role == "forwarder" {
				stopped = s.standby(1)
			}
			got, all := map[*Machine]int{}, 0
			for _, m := range s.Servers {
				s.Disturb(s.Clients, []*Machine{m}, Noise{Only: func(*msg.Message) bool {
					got[m]++
					all++
					return false
				}})
			}
			stopped.PowerOff()
			ask(time.Second, 1)
			s.Run(time.Second)

			s.expect(s.Verdict() == nil, "%v", s.Verdict())
			s.expect(got[primary] < all/50, "the old primary was sent %d of %d datagrams", got[primary], all)
			s.expect(got[s.Primary(1)] < all/3, "the primary was sent %d of %d datagrams", got[s.Primary(1)], all)
			longest := history.LongestWaits(s.judge.calls[before:]).Longest()
			s.expect(longest.Wait() <= 2*setup.Lease, "a caller waited %v: %v", longest.Wait(), longest)
			t.Logf("the longest wait was %v", longest.Wait())
		})
	}
}
