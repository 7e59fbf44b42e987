package clock

import "golang.org/x/sys/unix"

// On macOS this clock goes on counting while the machine sleeps.
const source = unix.CLOCK_MONOTONIC_RAW
