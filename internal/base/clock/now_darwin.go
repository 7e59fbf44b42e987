package clock

import "golang.org/x/sys/unix"

// Now reads the clock. On macOS, CLOCK_MONOTONIC_RAW keeps counting while the machine sleeps.
func Now() Instant {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
		panic("clock: " + err.Error())
	}
	return Instant(ts.Nano())
}
