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

// A quiet client's mean took a second to follow a link that had lost half of its speed, and the link overflowed meanwhile.
func TestOneLateReplySlowsAPathOnlyIfItsRoundWasLateToo(t *testing.T) {
	for _, c := range []struct {
		name                  string
		usualHeld, trip, held time.Duration
		least, most           time.Duration
	}{
		{"a full link", 10 * ms, 60 * ms, 70 * ms, 300 * ms, 500 * ms},
		{"a queue that the store must see", 10 * ms, 25 * ms, 70 * ms, 0, 20 * ms},
		{"a stalled client", 10 * ms, 60 * ms, 10 * ms, 0, 20 * ms},
		{"a slow member", 10 * ms, 5 * ms, 70 * ms, 0, 0},
		{"a stalled client and a far store", 300 * ms, 60 * ms, 350 * ms, 0, 20 * ms},
	} {
		var n Network
		var p Path
		now := start
		reply := func(trip, held time.Duration) {
			now = now.Add(500 * ms)
			n.Sample(now, &p, trip+held, held, true)
			n.NoteReply(now, &p, trip+held, held)
		}
		for range 100 {
			reply(5*ms, c.usualHeld)
		}
		reply(c.trip, c.held)
		if gap := n.Gap(now, &p); gap < c.least || gap > c.most {
			t.Errorf("after %s the gap is %v", c.name, gap)
		}
	}
}
