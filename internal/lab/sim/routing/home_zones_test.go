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

func newRegion(t *testing.T) *region {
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
