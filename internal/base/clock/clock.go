// Package clock reads the monotonic clock that times leases. Cores use only the Instant type; only shells call Now.
package clock

import (
	"math"
	"time"
)

// Instant is a reading of one machine's monotonic clock, in nanoseconds. A reading is always positive, so zero can
// stand for "never happened".
type Instant int64

// Never is later than any reading.
const Never Instant = math.MaxInt64

// Add returns the instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns the time from u to t.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }

// Within reports whether t is less than d before now. The result is false if t is zero.
func (t Instant) Within(d time.Duration, now Instant) bool { return t != 0 && now.Sub(t) < d }

// TryReset sets *t to now and returns true, if *t is zero or at least interval before now. Otherwise TryReset changes
// nothing and returns false. Use it to do something at most once per interval.
func (t *Instant) TryReset(interval time.Duration, now Instant) bool {
	if t.Within(interval, now) {
		return false
	}
	*t = now
	return true
}
