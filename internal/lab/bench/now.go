package bench

import (
	"math"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// Now reads the clock of all recorded calls. It is the machine's, not the
// process's, so the histories of several generators can be checked together.
// It is set by the lease's clock once, and then runs on Go's, which costs a tenth as much.
func Now() time.Duration { return time.Since(origin) }

var origin = findOrigin()

// findOrigin keeps the best of several tries: one that is interrupted is wrong by as long.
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
