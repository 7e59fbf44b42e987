package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Stream is a connection that Go's poller does not watch. That poller also wakes a thread whenever the peer has read
// something, which a Poller does not. The owner must see to it that no method runs after Close.
type Stream int

// Ready is a stream that a Poller has found to need its reader.
type Ready struct {
	Stream Stream
	Ended  bool // The peer will send no more, though bytes may be left to read.
}

// Detach closes a connection or a UDP socket, and returns a Stream that goes on with it.
func Detach(conn net.Conn) (Stream, error) {
	defer conn.Close()
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var copied int
	controlErr := raw.Control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return Stream(copied), errors.Join(controlErr, err)
}

// TryRead reads the bytes that have arrived, which may be none.
func (s Stream) TryRead(b []byte) (int, error) {
	n, err := readNow(uintptr(s), b)
	switch {
	case err == syscall.EAGAIN:
		return 0, nil
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// TryWrite writes as much as the socket takes without waiting, which is nothing if it fails.
func (s Stream) TryWrite(b []byte) (written int) {
	n, err := writeNow(uintptr(s), b)
	if err != nil {
		return 0
	}
	return n
}

// Writer returns a writer that waits for room. It must be closed, and its writes fail once the Stream is.
func (s Stream) Writer() (io.WriteCloser, error) {
	copied, err := unix.FcntlInt(uintptr(s), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(copied), "stream"), nil
}

// Shutdown ends the connection in both directions.
func (s Stream) Shutdown() { _ = unix.Shutdown(int(s), unix.SHUT_RDWR) } // It fails only if the connection has ended.

// Close ends the connection, and frees the Stream.
func (s Stream) Close() {
	s.Shutdown()
	unix.Close(int(s))
}
