package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// A delay is how much longer a round trip took than the quickest.
const (
	// Beyond this, there is a queue, and the gap is gapPerDelay times the excess.
	queuedAfter = 25 * time.Millisecond
	gapPerDelay = 3
	// A short queue overflows before it delays that much. So a loss with even this delay multiplies the gap.
	overflowedAfter = 5 * time.Millisecond
	gapPerOverflow  = 3

	// Other replies close one part in so many of the gap: slowly while it is holding a queue down, and quickly once there is none.
	drainedBelow          = 10 * time.Millisecond
	closeSlow, closeQuick = 16, 4

	minGap = 5 * time.Millisecond
	maxGap = time.Second

	// A delay that lasts may be a longer path, not a queue. So the quickest creeps up, by one part in so many of the time that passes.
	creep = 500
)

// pace is how long a tenant's calls gather before a request goes to one server: not at all, unless requests are queueing.
//
// The queue may be in the network, where the server cannot see it, shed it, or put its lease first. Calls
// that wait here instead share a request, so a server can carry more calls than it can packets.
type pace struct {
	gap time.Duration

	quickest time.Duration
	sampled  clock.Instant

	// One stall delays one round trip, and is no queue. So what counts is the least excess since the last one ended.
	excess time.Duration
	ended  clock.Instant
}

// sample takes in the reply to a request that was held for some of its round trip, and may have replaced others, lost for so long.
func (p *pace) sample(sent clock.Instant, held, lostFor time.Duration, now clock.Instant) {
	delay := p.delay(max(now.Sub(sent)-held, 1), now)
	excess := max(delay-queuedAfter, 0)
	var want time.Duration
	if p.excess = min(p.excess, excess); sent >= p.ended {
		want, p.excess, p.ended = gapPerDelay*p.excess, excess, now
		if lostFor > 0 && delay > overflowedAfter {
			want = max(want, lostFor, gapPerOverflow*p.gap)
		}
	}
	switch {
	case want > p.gap:
		p.gap = min(want, maxGap)
	case p.gap < minGap:
		p.gap = 0
	case delay < drainedBelow:
		p.gap -= p.gap / closeQuick
	default:
		p.gap -= p.gap / closeSlow
	}
}

func (p *pace) delay(roundTrip time.Duration, now clock.Instant) time.Duration {
	if p.quickest == 0 || roundTrip < p.quickest {
		p.quickest = roundTrip
	}
	delay := roundTrip - p.quickest
	if delay > queuedAfter {
		p.quickest += min(now.Sub(p.sampled), time.Second) / creep
	}
	p.sampled = now
	return delay
}
