package clock

import "golang.org/x/sys/unix"

// Now reads the clock.
func Now() Instant {
	var ts unix.Timespec
	if err := unix.ClockGettime(source, &ts); err != nil {
		panic("clock: " + err.Error())
	}
	return Instant(ts.Nano())
}
