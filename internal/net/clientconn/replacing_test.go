package clientconn

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

func TestSilentMembersAreReplacedOnlyWhileCallsWaitAndAnotherIsPrompt(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		asked, roundTrip time.Duration // Of the latest answer. The first is counted from the start of the search.
		waiting          int64
		missing, want    int // Vouchers, and exchanges.
	}{
		"one member is silent":          {ms, ms, 1, 1, 1},
		"two are":                       {ms, ms, 1, 2, 2},
		"no exchange helps":             {ms, ms, 1, 9, 2},
		"the members have a queue":      {ms, 40 * ms, 1, 1, 0},
		"the answer is from before":     {-5 * ms, ms, 1, 1, 0},
		"no call waits for the members": {ms, ms, 0, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, missing := &Conn{life: t.Context()}, test.missing
			c.checks.news = make(chan struct{})
			r := replacing{since: clock.Now(), exchange: func() { missing-- }}
			c.checks.answered.Store(&answer{at: r.since.Add(test.asked + test.roundTrip), roundTrip: test.roundTrip})
			c.checks.waiting.Store(test.waiting)
			c.awaitVouching(time.Second, func(clock.Instant) bool { return missing > 0 }, &r)
			if got := test.missing - missing; got != test.want {
				t.Errorf("made %d exchanges; want %d", got, test.want)
			}
		})
	}
}
