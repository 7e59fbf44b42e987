package agent

import (
	"io"
	"syscall"
)

// read waits for bytes from a socket.
func read(socket syscall.RawConn, b []byte) (n int, err error) {
	waitErr := socket.Read(func(fd uintptr) (done bool) {
		n, err = readNow(fd, b)
		return err != syscall.EAGAIN
	})
	switch {
	case waitErr != nil:
		return 0, waitErr
	case err == nil && n == 0:
		return 0, io.EOF
	}
	return n, err
}

// tryWrite writes as much as a socket takes without waiting, which is nothing if it fails.
func tryWrite(socket syscall.RawConn, b []byte) (written int) {
	_ = socket.Control(func(fd uintptr) {
		if n, err := writeNow(fd, b); err == nil {
			written = n
		}
	})
	return written
}
