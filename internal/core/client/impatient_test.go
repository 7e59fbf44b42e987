package client

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The primary is hidden and one standby is dead. The other serves a neighbour, so the route is not failing. No call lasts until a timeout.
func TestCallerWithShortDeadlinesAsksBothStandbys(t *testing.T) {
	for _, live := range []ids.Address{"first", "second"} {
		s := begin(t)
		s.know(2, "hidden", "first", "second")
		s.know(3, live)
		served := false
		network := func(to ids.Address, r wire.Request) {
			if to == live {
				served = served || r.Tenant == 2
				s.forward(r, 1000)
			}
		}
		for range 32 { // Nearly 10 s.
			s.call(3)
			s.live(ms, network)
			call := s.call(2)
			s.live(5*ms, network)
			s.cancel(call)
			s.live(300*ms, network)
		}
		if !served {
			t.Errorf("standby %q was never asked", live)
		}
	}
}

// Seed 51841018058610. Only the store can answer for this tenant, and it gets no datagrams. The search ends with each
// call, and once counted its steps afresh each time, so the store's turn to be dialled never came.
func TestCallerWithShortDeadlinesDialsEveryMember(t *testing.T) {
	s := begin(t)
	s.know(3, "primary")
	network := func(to ids.Address, r wire.Request) {
		if to == "primary" && r.Tenant == 3 {
			s.forward(r, 1000)
		}
	}
	dialled := map[ids.Address]bool{}
	for range 28 { // Nearly 10 s.
		s.call(3)
		call := s.call(2)
		for _, send := range s.record(150*ms, network) {
			dialled[send.To] = dialled[send.To] || send.Stream
		}
		s.cancel(call)
		s.live(200*ms, network)
	}
	for _, member := range s.core.Store() {
		if !dialled[member] {
			t.Errorf("member %q was never dialled", member)
		}
	}
}
