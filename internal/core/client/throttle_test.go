package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestThrottledTenantAsksOnlyItsPrimaryAndOnlyAfterAPause(t *testing.T) {
	for _, reason := range []wire.Reason{wire.OverLimit, wire.OverShare} {
		s := begin(t)
		first, asked := s.call(1), 0
		for range 1000 {
			s.call(1)
			s.live(2*ms, func(to ids.Address, request wire.Request) {
				if to != "primary" {
					t.Fatalf("asked %s", to)
				}
				asked++
				s.refuse(request, reason)
			})
		}
		if most := int(2*time.Second/maxBackoff) + window; asked > most {
			t.Errorf("asked %d times in 2 s; want %d at most", asked, most)
		}
		if waiting, why := s.core.Cancel(first); !waiting || why != reason {
			t.Errorf("the caller is told that %v", why)
		}
		s.live(maxBackoff+10*ms, s.serveAll)
		if len(s.core.waiting) != 0 {
			t.Error("calls still wait after the throttling has ended")
		}
	}
}

func TestThrottledTenantDelaysNoOther(t *testing.T) {
	s := begin(t)
	s.call(1)
	s.refuse(s.sentTo("primary"), wire.OverLimit)
	call := s.neighbour(2)
	s.issue(s.sentTo("primary"), 77)
	s.expect(call, 77)
}
