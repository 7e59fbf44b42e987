package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A request for the most values fills a relay by itself. If each relay put the rest in line
// again, one tenant could give a server quadratic work, and cost it its lease.
func TestARelayCostsNoMoreFromALongLineThanFromAShortOne(t *testing.T) {
	const relays = maxRelays / 2
	allocations := func(length int) float64 {
		l := &line{waiting: map[ids.TenantID][]*pending{}}
		for range length {
			l.join(&pending{Request: wire.Request{Tenant: 1, Count: stamp.MaxCount}})
		}
		return testing.AllocsPerRun(relays, func() {
			if taken := l.next(); len(taken) != 1 {
				t.Fatalf("a relay took %d requests; want 1", len(taken))
			}
		})
	}
	if short, long := allocations(2*relays), allocations(maxParked); long > short {
		t.Errorf("a relay makes %v allocations from a line of %d, and %v from one of %d", long, maxParked, short, 2*relays)
	}
}
