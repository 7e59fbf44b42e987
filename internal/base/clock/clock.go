// Package clock reads the clock that leases are timed with. Cores use only the
// Instant type; calling Now is the business of shells.
package clock

import (
	"math"
	"time"
)

// Instant is a reading of one machine's monotonic clock, in nanoseconds. It is
// always positive, so zero can stand for "never happened".
type Instant int64

// Never is later than any reading.
const Never Instant = math.MaxInt64

// Add returns the instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns the time from u to t.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }

// Within reports whether t has happened, and less than d before now.
func (t Instant) Within(d time.Duration, now Instant) bool { return t != 0 && now.Sub(t) < d }

// TryReset reports whether interval has passed since *t, or *t never happened; and if so moves *t to now.
func (t *Instant) TryReset(interval time.Duration, now Instant) bool {
	if t.Within(interval, now) {
		return false
	}
	*t = now
	return true
}
