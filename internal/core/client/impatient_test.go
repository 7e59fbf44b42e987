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
