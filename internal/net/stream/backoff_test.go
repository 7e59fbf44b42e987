package stream

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// dialsIn returns how many dials a client begins in some time, if each connects at once and ends unanswered after a while.
func dialsIn(d, endAfter time.Duration, hearsDatagrams bool) (dials int) {
	var b dialBackoff
	var open []clock.Instant
	var expected, heard clock.Instant
	for now := clock.Instant(1); now < clock.Instant(d); now = now.Add(100 * time.Millisecond) {
		if hearsDatagrams {
			heard = now
		}
		for ; len(open) > 0 && !open[0].Within(endAfter, now); open = open[1:] {
			b.noteFailed(now, open[0])
			expected = 0
		}
		if now >= max(expected, clock.Instant(b.until.Load())) {
			b.noteConnected(now, heard)
			dials, open, expected = dials+1, append(open, now), now.Add(firstHold)
		}
	}
	return dials
}

func TestOnlyAClientThatHearsDatagramsDialsProcessesThatAreBehindLessAndLess(t *testing.T) {
	const refusal = 2 * time.Second // A process that is behind refuses a handshake after so long.
	if dials := dialsIn(7*time.Second, refusal, true); dials != 4 {
		t.Errorf("%d dials in the first 7 s; want 4", dials)
	}
	if dials := dialsIn(time.Minute, refusal, true); dials > 22 {
		t.Errorf("%d dials in a minute; want one in 3 s", dials)
	}
	if dials := dialsIn(time.Minute, refusal, false); dials < 60 {
		t.Errorf("a client that hears no datagram made %d dials in a minute; want one a second", dials)
	}
	if dials := dialsIn(time.Minute, 200*time.Millisecond, true); dials < 300 {
		t.Errorf("%d dials in a minute, though a proxy hung up on each at once; want no wait", dials)
	}
}
