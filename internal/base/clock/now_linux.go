package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads CLOCK_BOOTTIME. Go's own monotonic clock is ten times cheaper to read, but stops while the machine is
// suspended, which would extend a lease. The system call cannot block, so RawSyscall is safe.
func Now() Instant {
	var ts unix.Timespec
	//plant:sleeping-clock arg2 = unix.CLOCK_MONOTONIC
	//plant:wall-clock-lease arg2 = unix.CLOCK_REALTIME
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("clock: " + errno.Error())
	}
	return Instant(ts.Nano())
}
