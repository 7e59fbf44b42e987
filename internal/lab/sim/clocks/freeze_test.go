package clocks

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// freezeClientAndThenPrimary freezes a client, and seconds later its primary, which is replaced meanwhile. The client
// sends a request early in the primary's freeze, after another client has had a value from the successor.
func freezeClientAndThenPrimary(s scene.Scenario, client, primary time.Duration) {
	s.UntilLeasesAreShortest()
	old, fooled, witness := s.Primary(1), s.NewClient(), s.NewClient()
	s.Get(fooled, 1)
	fooled.Freeze() // As in a live migration.
	s.Run(client)
	fooled.Resume()
	s.Run(3 * time.Second)

	heal, began := s.CutOff(old, fooled), s.Now()
	old.Freeze()
	s.Get(witness, 1)
	s.Run(sim.Milli)
	fooled.Call(1, 1, sim.RecoveryLimit)
	s.Run(began + primary - s.Now())
	old.Resume()
	s.Run(100 * sim.Milli)
	heal()
	s.Run(2 * time.Second)
}

func TestFreezeOfAClientHidesNoLaterFreezeOfItsPrimary(t *testing.T) {
	for _, longer := range []time.Duration{0, lease.Min / 2, lease.Min + sim.Milli, 800 * sim.Milli} {
		t.Run(fmt.Sprint(longer), func(t *testing.T) {
			freezeClientAndThenPrimary(scene.NewOrderScenario(t, scene.WithLease(scene.Adaptive)), 200*sim.Milli, 200*sim.Milli+longer)
		})
	}
}

// The primary freezes just after it sends a client's first reply, and that reply is on its way for as long.
func TestFreezeWhileAReplyIsOnItsWayFoolsNoClient(t *testing.T) {
	s := scene.NewOrderScenario(t)
	old, fooled, witness := s.Primary(1), s.NewClient(), s.NewClient()
	deliver := s.Disturb([]*sim.Machine{old}, []*sim.Machine{fooled}, sim.Noise{Stall: true})
	first := fooled.Call(1, 1, sim.RecoveryLimit)
	s.Run(5 * sim.Milli)

	heal := s.CutOff(old, fooled)
	old.Freeze()
	s.Get(witness, 1)
	old.Resume()
	deliver()
	s.Until("the reply arrives", func() bool { return first.Ended })
	fooled.Call(1, 1, sim.RecoveryLimit)
	s.Run(100 * sim.Milli)
	heal()
	s.Run(2 * time.Second)
}

// By the client's clock, the call begins before the lease ends.
func TestFreezeOfAClientHidesNoLongerFreezeOfItsPrimaryFromALaterCall(t *testing.T) {
	s := scene.NewOrderScenario(t)
	old, fooled, witness := s.Primary(1), s.NewClient(), s.NewClient()
	s.Get(fooled, 1)
	fooled.Freeze()
	s.Run(180 * sim.Milli)
	fooled.Resume()

	s.CutOff(old, fooled)
	old.Freeze()
	s.Get(witness, 1)
	old.Resume()
	s.Run(1)
	fooled.Call(1, 1, time.Second)
	s.Run(2 * time.Second)
}

// The client's first round trip is longer than the lease.
func TestBriefFreezeAtTheEndOfALeaseFoolsNoClientWhoseFirstReplyWasSlow(t *testing.T) {
	s := scene.NewOrderScenario(t)
	old, fooled, witness := s.Primary(1), s.NewClient(), s.NewClient()
	heal := s.Disturb(s.Servers, []*sim.Machine{fooled}, sim.Noise{Lag: 300 * sim.Milli})
	s.Get(fooled, 1)
	heal()
	s.Run(time.Second)
	s.Get(witness, 1)

	s.CutOff(old, fooled)
	s.Run(200 * sim.Milli)
	old.Freeze()
	s.Get(witness, 1)
	old.Resume()
	s.Run(1)
	fooled.Call(1, 1, time.Second)
	s.Run(2 * time.Second)
}
