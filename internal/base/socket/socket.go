// Package socket reads and writes sockets without waking threads needlessly, which is most of what a request costs.
//
// A socket of package net never blocks, but that package tells Go's scheduler of each system call as if it might. That
// wakes the runtime's monitor thread, which costs more than the call. See journal/decisions/client-shell.md.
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

// Read waits in Go's poller for a packet, and returns its size.
func (r *Reader) Read(b []byte) (int, error) {
	r.buffer = b
	if err := r.conn.Read(r.try); err != nil {
		return 0, err
	}
	return max(r.n, 0), r.err
}
