package walltime

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/lease"
)

// Timeout is how long a reading of another machine's wall clock is extrapolated. The servers' decision can stand for
// as long again. A restart that may lack entries waits longer than both, and its leader reads anew: see Forget.
const Timeout = lease.Max / 2

// Reading is what another machine's wall clock read at one moment of this member's monotonic clock.
type Reading struct {
	Wall stamp.Timestamp
	At   clock.Instant
}

// Extrapolate returns what that clock reads now, or zero if the reading is missing or too old.
func (r Reading) Extrapolate(now clock.Instant) stamp.Timestamp {
	if !r.At.Within(Timeout, now) {
		return 0
	}
	return r.carriedTo(now)
}

// carriedTo is Extrapolate for a reading of any age.
func (r Reading) carriedTo(now clock.Instant) stamp.Timestamp {
	if r.Wall == 0 {
		return 0
	}
	return r.Wall + stamp.Span(max(now.Sub(r.At), 0))
}

// Surely returns the least true time that can have passed during d on a monotonic clock, which may run fast.
//
//plant:trusted-rate drop term2
func Surely(d time.Duration) time.Duration { return d - d/20 }
