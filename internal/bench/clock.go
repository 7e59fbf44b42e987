package bench

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now reads the clock of all recorded calls. It is the machine's monotonic
// clock, so the histories of several processes can be checked together.
func Now() time.Duration { return time.Since(origin) }

var origin = findOrigin()

// findOrigin returns the moment at which the monotonic clock read zero. Being
// preempted between the two readings makes a guess late, so the earliest wins.
func findOrigin() (earliest time.Time) {
	const guesses = 10
	for i := range guesses {
		var reading unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic(err)
		}
		if guess := time.Now().Add(-time.Duration(reading.Nano())); i == 0 || guess.Before(earliest) {
			earliest = guess
		}
	}
	return earliest
}
