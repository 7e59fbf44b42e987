// Package eventloop lets one thread tend hundreds of UDP sockets, and keep time to within tens of microseconds.
// Go's own poller wakes a goroutine for each socket, and its timers round up to a millisecond. It needs Linux.
// Start reading at [Loop].
package eventloop

import (
	"errors"
	"net/netip"
	"time"
)

// ErrUnsupported is what New and Listen return on systems other than Linux.
var ErrUnsupported = errors.New("this needs Linux's epoll and its exact timers")

// Arrival describes a datagram that a socket has received.
type Arrival struct {
	From netip.AddrPort
	To   netip.Addr
	At   time.Time // When the kernel queued it. It has no monotonic reading.
}
