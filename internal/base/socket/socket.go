// Package socket reads and writes a socket of package net without waking the threads of an idle process.
//
// Such a socket never blocks, but package net tells Go's scheduler of each system call as if it might. That wakes the
// runtime's monitor thread, which costs more than the call. See journal/decisions/client-shell.md.
package socket

import "syscall"

// Reader reads a socket, for one goroutine at a time.
type Reader struct {
	conn syscall.RawConn
	try  func(fd uintptr) (done bool) // It is made once, so that Read allocates nothing.

	buffer []byte
	n      int
	err    error
}

// NewReader returns a Reader of a socket.
func NewReader(conn syscall.RawConn) *Reader {
	r := &Reader{conn: conn}
	r.try = func(fd uintptr) bool {
		r.n, r.err = readNow(fd, r.buffer)
		return r.err != syscall.EAGAIN
	}
	return r
}

// Read waits in Go's poller for a packet, or for some bytes of a stream. At the end of a stream it returns 0 and no error.
func (r *Reader) Read(b []byte) (int, error) {
	r.buffer = b
	if err := r.conn.Read(r.try); err != nil {
		return 0, err
	}
	return max(r.n, 0), r.err
}

// TryWrite writes as much as a socket takes without waiting, which is nothing if it fails.
func TryWrite(conn syscall.RawConn, b []byte) (written int) {
	_ = conn.Control(func(fd uintptr) {
		if n, err := writeNow(fd, b); err == nil {
			written = n
		}
	})
	return written
}
