package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads the clock. Go's own is ten times cheaper, but stops while the machine is
// suspended, which would stretch a lease. The call cannot block, so the scheduler is not told.
func Now() Instant {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("clock: " + errno.Error())
	}
	return Instant(ts.Nano())
}
