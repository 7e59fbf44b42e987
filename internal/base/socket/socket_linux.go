package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func readNow(fd uintptr, b []byte) (int, error) { return transfer(unix.SYS_READ, fd, b) }

func writeNow(fd uintptr, b []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, b) }

func transfer(trap, fd uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
