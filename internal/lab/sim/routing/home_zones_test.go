package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

const zoneRoundTrip = 4 * sim.Milli

// region is a world of three zones, in which each tenant has one client.
type region struct {
	scene.Scenario
	zones [3][]*sim.Machine
}

// newRegion calls prepare, if there is one, before any packet is sent.
func newRegion(t *testing.T, prepare ...func(*region)) *region {
	t.Parallel()
	size := sim.Size{Servers: 6, Groups: 49, Tenants: 300, Clients: 6}
	w := sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Latency: 50 * sim.Us, Sync: sim.Milli})
	s := &region{Scenario: scene.Scenario{World: w, T: t}}
	for _, m := range w.Machines {
		s.zones[m.Index%3] = append(s.zones[m.Index%3], m)
	}
	for _, zone := range s.zones {
		w.Disturb(zone, w.Others(zone...), sim.Noise{Lag: zoneRoundTrip / 2})
	}
	for _, p := range prepare {
		p(s)
	}
	w.Form()
	w.Servers[0].BiasTime(time.Hour) // A move that lost its tenants' ceiling would show.
	for i := range w.Clients {
		s.keepAsking(i)
	}
	t.Cleanup(func() {
		if err := w.Verdict(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func (s *region) keepAsking(client int) {
	s.After(s.About(10*sim.Milli), func() {
		clients := len(s.Clients)
		s.Clients[client].Call(ids.TenantID(1+client+clients*s.Rand.IntN(s.Setup.Tenants/clients)), 1, sim.RecoveryLimit)
		s.keepAsking(client)
	})
}

// waits lets time pass, and returns the waits of the calls that were served meanwhile, in order.
func (s *region) waits(d time.Duration) (waits []time.Duration) {
	before := len(s.Judge.Calls)
	s.Run(d)
	for _, call := range s.Judge.Calls[before:] {
		s.Expect(call.Outcome == history.Issued, "not served: %v", call)
		waits = append(waits, call.Wait())
	}
	slices.Sort(waits)
	return waits
}

func (s *region) expectOneRoundTrip() {
	s.T.Helper()
	waits := s.waits(2 * time.Second)
	s.Expect(waits[len(waits)*9/10] < 2*zoneRoundTrip, "one call in ten waits %v or more, which is two round trips", waits[len(waits)*9/10])
}

func TestCallsSoonTakeOneRoundTripAndNoneWaitsLongForItsMove(t *testing.T) {
	s := newRegion(t)
	waits := s.waits(3 * time.Second)
	s.Expect(waits[len(waits)/2] > 2*zoneRoundTrip, "the median call waits only %v before any move", waits[len(waits)/2])
	waits = s.waits(15 * time.Second)
	s.Expect(slices.Max(waits) < 15*zoneRoundTrip, "a call waited %v while tenants were regrouped", slices.Max(waits))
	s.expectOneRoundTrip()
}

func TestAZoneThatIsLostWhileTenantsAreRegroupedGetsThemBack(t *testing.T) {
	s := newRegion(t)
	s.Until("tenants are being moved", func() bool { return len(s.Catalog().Transfers) > 5 })
	lost := sim.Where(s.zones[s.Leader().Index%3], func(m *sim.Machine) bool { return !slices.Contains(s.Clients, m) })
	heal := s.Cut(lost, s.Others(lost...))
	s.waits(5 * time.Second)
	heal()
	s.waits(30 * time.Second)
	s.expectOneRoundTrip()
}

// home returns the share of the tenants that are served in their client's zone.
func (s *region) home() (share float64) {
	for tenant := range s.Setup.Tenants {
		if s.Primary(ids.TenantID(1+tenant)).Index%3 == s.Clients[tenant%len(s.Clients)].Index%3 {
			share += 1 / float64(s.Setup.Tenants)
		}
	}
	return share
}

func TestTenantsFollowTheirClientsThoughJitterExceedsTheDistance(t *testing.T) {
	s := newRegion(t, func(s *region) {
		for range 2 {
			s.Disturb(s.Machines, s.Machines, sim.Noise{Late: 0.9, Delay: 2 * zoneRoundTrip})
		}
	})
	s.waits(30 * time.Second)
	s.Expect(s.home() > 0.9, "only %.2f of the tenants are at home", s.home())
}

func TestTenantsLeaveAZoneThatHasNoMemberForTheirClients(t *testing.T) {
	s := newRegion(t, func(s *region) {
		movedOut := []*sim.Machine{s.Members[0], s.Members[3]}
		s.DisturbBoth(movedOut, s.zones[0], sim.Noise{Lag: zoneRoundTrip / 2})
	})
	s.waits(30 * time.Second)
	s.Expect(s.home() > 0.9, "only %.2f of the tenants are at home", s.home())
}
