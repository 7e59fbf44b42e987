package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// No message is allowed a time by its size, since a link may have any speed. A transfer that moves is never cut, and
// Sending and Receiving let the protocols above see that it need not be repeated.

const (
	// recordTimeout is how long a connection may take to find room for maxWriteBytes. TCP and tunnels notice a silent
	// peer sooner by themselves.
	recordTimeout = 3 * farTimeout
	// bulkStallTimeout takes the place of stallTimeout while a large message is on its way. On a congested link one segment can be
	// lost several times in a row, and a new connection would have to begin the message again.
	bulkStallTimeout = 2 * farTimeout
	// backlogBytes is how much a link must have left to deliver to count as Sending. It is more than the usual messages in flight.
	backlogBytes = 8 << 10
)

// Sending reports whether the link to a peer is connected, and still has much to deliver. A copy of a message that has got
// no answer would then only queue behind the original.
func (e *Endpoint) Sending(peer ids.Address) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	l := e.links[string(peer)]
	return l != nil && l.socket != nil && l.queuedBytes+l.takenBytes+unacknowledgedBytes(l.socket) >= backlogBytes
}

// Receiving reports whether a large message from a store member is arriving. To ask for it again, or to ask another member,
// would only divide the link among the copies.
func (e *Endpoint) Receiving() bool {
	return clock.Instant(e.largeArrived.Load()).Within(2*stallTimeout, clock.Now())
}

func (l *link) noteWritten() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.takenBytes > maxWriteBytes {
		l.bulky = true
	} else if l.bulky && unacknowledgedBytes(l.socket) < backlogBytes {
		l.bulky = false
		allowStalls(l.socket, stallTimeout)
	}
	l.takenBytes = 0
}

// allowStalls says for how long a connection's data may stay unacknowledged. A tunnel keeps its own limit.
func allowStalls(conn net.Conn, limit time.Duration) {
	switch conn := conn.(type) {
	case *tls.Conn:
		allowStalls(conn.NetConn(), limit)
	case *net.TCPConn:
		limitStalls(conn, limit)
	}
}

// movingWriter gives each record a deadline of its own.
type movingWriter struct{ conn net.Conn }

func (w movingWriter) Write(p []byte) (written int, _ error) {
	if len(p) > maxWriteBytes {
		allowStalls(w.conn, bulkStallTimeout)
	}
	for record := range slices.Chunk(p, maxWriteBytes) {
		if err := w.conn.SetWriteDeadline(time.Now().Add(recordTimeout)); err != nil {
			return written, err
		}
		n, err := w.conn.Write(record)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// movingReader gives each read a deadline of its own.
type movingReader struct {
	conn    net.Conn
	arrived *atomic.Int64 // If set, it takes the time of each read.
}

func (r *movingReader) Read(p []byte) (int, error) {
	// The deadline is longer than the sender's idle timeout, so that the sender closes first and loses no message.
	if err := r.conn.SetReadDeadline(time.Now().Add(2 * idleTimeout)); err != nil {
		return 0, err
	}
	n, err := r.conn.Read(p)
	if r.arrived != nil && n > 0 {
		r.arrived.Store(int64(clock.Now()))
	}
	return n, err
}

// finish says that a message has been delivered, or lost.
func (r *movingReader) finish() {
	if r.arrived != nil {
		r.arrived.Store(0)
		r.arrived = nil
	}
}
