package clock

import "golang.org/x/sys/unix"

// Go's own monotonic clock stops while the machine is suspended, which would stretch a lease.
const source = unix.CLOCK_BOOTTIME
