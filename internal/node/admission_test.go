package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/share"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestOverloadRefusesAFloodAndNotItsNeighbour(t *testing.T) {
	const flood, neighbour, asks = 1, 2, 100
	core, err := server.New(server.Config{Store: []ids.Address{"member:1"}, Rand: entropy.NewRand()})
	if err != nil {
		t.Fatal(err)
	}
	s := &Shell{Core: core, Outbox: &core.Outbox, AfterEvent: func() {}}
	// The requests have a count of zero, which the core answers at once even though it has not reached the store.
	refused := func(tenant ids.TenantID, times int) (n int) {
		replies := make(chan wire.Reply, 1)
		for range times {
			s.Ask(wire.Request{Tenant: tenant}, func(reply wire.Reply) { replies <- reply })
			if reply := <-replies; reply.Verdict == wire.Refused && reply.Reason == wire.Overloaded {
				n++
			}
		}
		return n
	}
	var now clock.Instant
	runFor := func(rounds int, overloaded bool) (floodRefused int) {
		for range rounds {
			now = now.Add(10 * time.Millisecond)
			s.admission.shedder.NoteRead(now, overloaded)
			floodRefused = refused(flood, asks)
			if refused(neighbour, 1) > 0 {
				t.Fatal("a tenant that asked once was refused")
			}
		}
		return floodRefused
	}

	if n := runFor(20, false); n > 0 {
		t.Errorf("without overload, %d of %d requests were refused", n, asks)
	}
	if n := runFor(20, true); n == 0 || n == asks {
		t.Errorf("under overload, %d of the flood's %d requests were refused; want some", n, asks)
	}
	if n := runFor(50, false); n > 0 {
		t.Errorf("after the overload ended, %d of %d requests were still refused", n, asks)
	}
}

func TestAPartyWithManyConnectionsTakesNoMoreTurnsThanAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core, err := server.New(server.Config{Store: []ids.Address{"member:1"}, Rand: entropy.NewRand()})
		if err != nil {
			t.Fatal(err)
		}
		s := &Shell{Core: core, Outbox: &core.Outbox, AfterEvent: func() {}}
		s.admission.init(1)
		greedy, modest := share.Party("greedy"), share.Party("modest")
		for s.admission.laneOf(modest) == s.admission.laneOf(greedy) {
			modest += "'"
		}
		// Each turn stops in the core until the test has seen whose turn came before it.
		proceed, admitted := make(chan struct{}), make(chan share.Party, 101)
		s.AfterEvent = func() { <-proceed }
		for _, party := range append(slices.Repeat([]share.Party{greedy}, 100), modest) {
			go func() {
				s.admit(party)
				admitted <- party
			}()
			synctest.Wait()
		}
		for turn := range cap(admitted) {
			proceed <- struct{}{}
			if <-admitted == modest && turn > 1 {
				t.Errorf("the modest party's only connection waited for %d turns", turn)
			}
		}
	})
}
