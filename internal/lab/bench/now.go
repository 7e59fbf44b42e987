package bench

import (
	"math"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// Now reads the clock that times all recorded calls. Its origin is the machine's, not the process's, so the
// histories of several generators on one machine can be checked together. The origin is taken once from package
// clock; after that Now uses Go's monotonic clock, which costs a tenth as much to read.
func Now() time.Duration { return time.Since(origin) }

var origin = findOrigin()

// findOrigin returns the time at which package clock read zero. It keeps the quickest of several tries, because a
// try that is interrupted is wrong by the length of the interruption.
func findOrigin() (best time.Time) {
	const tries = 100
	for shortest, i := time.Duration(math.MaxInt64), 0; i < tries; i++ {
		before := time.Now()
		reading := clock.Now()
		if took := time.Since(before); took < shortest {
			shortest, best = took, before.Add(took/2-time.Duration(reading))
		}
	}
	return best
}
