package path

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

const (
	ms    = time.Millisecond
	start = clock.Instant(time.Hour)
)

func TestGapGrowsWithTheQueue(t *testing.T) {
	for _, c := range []struct{ quickest, delay, gap time.Duration }{
		{ms, 4 * ms, 0},
		{ms, 5 * ms, 3 * ms},
		{ms, 12 * ms, 24 * ms},
		{ms, 150 * ms, 438 * ms},
		{ms, 900 * ms, 500 * ms},
		{50 * ms, 50 * ms, 0}, // On a long path, the delay must exceed the quickest round trip too.
		{50 * ms, 60 * ms, 30 * ms},
	} {
		p := Path{Quickest: c.quickest, delay: delayEstimate{mean: c.delay, latest: c.delay, sampled: 1}}
		if gap := new(Network).Gap(1, &p); gap != c.gap {
			t.Errorf("a delay of %v on a path of %v gives a gap of %v; want %v", c.delay, c.quickest, gap, c.gap)
		}
	}
}

func TestTimeoutFollowsAQueueAndForgetsItOnceItHasDrained(t *testing.T) {
	var n Network
	var p Path
	n.Sample(start, &p, ms, 0, true)
	for range 30 {
		n.Sample(start, &p, 100*ms, 0, true)
	}
	if timeout := n.Timeout(start, &p); timeout < 100*ms {
		t.Errorf("behind a queue of 100 ms, the timeout is %v", timeout)
	}
	n.Sample(start, &p, ms, 0, true)
	if timeout := n.Timeout(start, &p); timeout > 55*ms {
		t.Errorf("after a quick reply, the timeout is still %v", timeout)
	}
}
