package peers

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

func TestStoreIsStarvedOnlyAsFarAsAMajorityStalls(t *testing.T) {
	const ms = time.Millisecond
	for want, stalls := range map[time.Duration][3]time.Duration{0: {250 * ms, 0, 0}, 80 * ms: {250 * ms, 80 * ms, 20 * ms}} {
		s := newStore()
		for i, address := range []ids.Address{"b", "c", "d"} {
			s.hear(address, 0)
			s.At(address).Heartbeat.Stalled = stalls[i]
		}
		s.SetOwn(&msg.Heartbeat{Stalled: 200 * ms})
		if got := s.Starved(); got != want {
			t.Errorf("beside stalls of %v, the store is starved by %v; want %v", stalls, got, want)
		}
	}
}
