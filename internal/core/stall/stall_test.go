package stall

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
)

func TestStallsAddUpOnlyIfTheyAreFrequent(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		stall, period time.Duration
		times         int
		want          time.Duration
	}{
		"one long stall":      {time.Minute, time.Minute, 1, longest},
		"two under a quota":   {70 * ms, 100 * ms, 2, 130 * ms},
		"many under a quota":  {70 * ms, 100 * ms, 100, msg.MaxStalled},
		"a tenth of all time": {50 * ms, 500 * ms, 100, 50 * ms},
	} {
		var m Meter
		now := clock.Instant(time.Hour)
		for range test.times {
			now = now.Add(test.period)
			m.Add(now, test.stall)
		}
		if got := m.Stalled(now); got != test.want {
			t.Errorf("%s: stalled for %v; want %v", name, got, test.want)
		}
	}
}
