package client

import (
	"math/rand/v2"
	"time"
)

const (
	firstTimeout = 50 * time.Millisecond
	minTimeout   = 10 * time.Millisecond
	// maxBackoff is shorter than a standby holds a request, so one is always there when it is promoted.
	maxBackoff = 200 * time.Millisecond
	// Only a server that has been seen to be slow gets longer: a retry would just queue behind its original.
	maxTimeout = 2 * time.Second
	// quietAfter is the least silence after which a standby is asked to hold and relay.
	quietAfter = 50 * time.Millisecond
)

// timing estimates the round trip to one server as TCP does (RFC 6298). Every retry has its own ID, so no sample is ambiguous.
type timing struct{ mean, deviation time.Duration }

func (t *timing) sample(roundTrip time.Duration) {
	roundTrip = min(max(roundTrip, 1), max(4*t.timeout(), maxBackoff)) // One stall is not slowness.
	if t.mean == 0 {
		t.mean, t.deviation = roundTrip, roundTrip/2
		return
	}
	t.deviation += ((t.mean - roundTrip).Abs() - t.deviation) / 4
	t.mean += (roundTrip - t.mean) / 8
}

func (t timing) timeout() time.Duration {
	if t.mean == 0 {
		return firstTimeout
	}
	return min(max(t.mean+4*t.deviation, minTimeout), maxTimeout)
}

// patience is the silence that is more than a lost packet or two, or the server's usual slowness.
func (t timing) patience() time.Duration { return max(t.timeout(), quietAfter) }

// backoff doubles the timeout for each failed attempt, and spreads retries so that clients fall out of step.
func (t timing) backoff(attempts int, random *rand.Rand) time.Duration {
	if attempts == 0 {
		return t.timeout()
	}
	limit := min(t.timeout()<<min(attempts, 8), max(maxBackoff, t.timeout()))
	return limit - time.Duration(random.Int64N(int64(limit/4)))
}
