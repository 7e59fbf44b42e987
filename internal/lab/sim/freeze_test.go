package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
)

// freezeClientAndThenPrimary freezes a client, and seconds later its primary, which is replaced meanwhile. The client
// sends a request early in the primary's freeze, after another client has had a value from the successor.
func (s scenario) freezeClientAndThenPrimary(client, primary time.Duration) {
	s.untilLeasesAreShortest()
	old, fooled, witness := s.Primary(1), s.NewClient(), s.NewClient()
	s.get(fooled, 1)
	fooled.Freeze() // As in a live migration.
	s.Run(client)
	fooled.Resume()
	s.Run(3 * time.Second)

	heal, began := s.cutOff(old, fooled), s.now
	old.Freeze()
	s.get(witness, 1)
	s.Run(ms)
	fooled.Call(1, 1, recoveryLimit)
	s.Run(began + primary - s.now)
	old.Resume()
	s.Run(100 * ms)
	heal()
	s.Run(2 * time.Second)
}

func TestFreezeOfAClientHidesNoLaterFreezeOfItsPrimary(t *testing.T) {
	for _, longer := range []time.Duration{0, lease.Min / 2, lease.Min + ms, 800 * ms} {
		t.Run(fmt.Sprint(longer), func(t *testing.T) {
			newOrderScenario(t, withLease(adaptive)).freezeClientAndThenPrimary(200*ms, 200*ms+longer)
		})
	}
}

// The primary freezes just after it sends a client's first reply, and that reply is on its way for as long.
func TestFreezeWhileAReplyIsOnItsWayFoolsNoClient(t *testing.T) {
	s := newOrderScenario(t)
	old, fooled, witness := s.Primary(1), s.NewClient(), s.NewClient()
	deliver := s.Disturb([]*Machine{old}, []*Machine{fooled}, Noise{Stall: true})
	first := fooled.Call(1, 1, recoveryLimit)
	s.Run(5 * ms)

	heal := s.cutOff(old, fooled)
	old.Freeze()
	s.get(witness, 1)
	old.Resume()
	deliver()
	s.until("the reply arrives", func() bool { return first.Ended })
	fooled.Call(1, 1, recoveryLimit)
	s.Run(100 * ms)
	heal()
	s.Run(2 * time.Second)
}

// By the client's clock, the call begins before the lease ends.
func TestFreezeOfAClientHidesNoLongerFreezeOfItsPrimaryFromALaterCall(t *testing.T) {
	s := newOrderScenario(t)
	old, fooled, witness := s.Primary(1), s.NewClient(), s.NewClient()
	s.get(fooled, 1)
	fooled.Freeze()
	s.Run(180 * ms)
	fooled.Resume()

	s.cutOff(old, fooled)
	old.Freeze()
	s.get(witness, 1)
	old.Resume()
	s.Run(1)
	fooled.Call(1, 1, time.Second)
	s.Run(2 * time.Second)
}

// The client's first round trip is longer than the lease.
func TestBriefFreezeAtTheEndOfALeaseFoolsNoClientWhoseFirstReplyWasSlow(t *testing.T) {
	s := newOrderScenario(t)
	old, fooled, witness := s.Primary(1), s.NewClient(), s.NewClient()
	heal := s.Disturb(s.Servers, []*Machine{fooled}, Noise{Lag: 300 * ms})
	s.get(fooled, 1)
	heal()
	s.Run(time.Second)
	s.get(witness, 1)

	s.cutOff(old, fooled)
	s.Run(200 * ms)
	old.Freeze()
	s.get(witness, 1)
	old.Resume()
	s.Run(1)
	fooled.Call(1, 1, time.Second)
	s.Run(2 * time.Second)
}
