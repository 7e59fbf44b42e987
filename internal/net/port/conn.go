package port

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/share"
)

var ErrUnauthenticatedLimit = errors.New("the peer sent more than a connection without a certificate may")

// limitedConn is a socket whose reads fail once they have used up a quota.
type limitedConn struct {
	net.Conn
	quota int64 // In bytes.
}

func (l *limitedConn) Read(p []byte) (int, error) {
	if l.quota == 0 {
		return 0, ErrUnauthenticatedLimit
	}
	n, err := l.Conn.Read(p[:min(int64(len(p)), l.quota)])
	l.quota -= int64(n)
	return n, err
}

// Conn is an accepted connection.
type Conn struct {
	Opened                    // Its Conn is either &limited, or a TLS connection over it.
	limited limitedConn       // Wraps socket.
	Socket  net.Conn          // A TCP connection or a tunnel.
	Who     trust.Identity    // Who is at the other end.
	admit   func(share.Party) // The admission control for a client's connection, and nil for a peer's.
	Turn    chan struct{}     // Of a peer's link. See transport/servers.go.
	cut     atomic.Bool       // The peer's kernel has been silent for some time. See cut_linux.go.

	Party  share.Party // Who is charged for the connection.
	place  atomic.Pointer[share.Place]
	Open   context.Context    // Ends when this process closes the socket.
	HangUp context.CancelFunc // Has the socket closed, and does not wait. The goroutine that reads it will get an error, and call Close.
	Expiry *time.Timer        // Closes the socket at dial.HandshakeTimeout, or later when the certificate expires.
}

// Charge changes the memory that the connection is charged for, by a number of bytes that may be negative. If memory
// runs out, Charge closes this connection or another. It reports whether this one is still open. Closing a connection
// refunds all its charges.
func (c *Conn) Charge(bytes int) (open bool) { return c.place.Load().Grow(bytes) }

// Identity returns who is at the other end. Package api decides what each identity may do.
func (c *Conn) Identity() trust.Identity { return c.Who }

func (c *Conn) Read(p []byte) (int, error) {
	if len(c.Opening) > 0 {
		return c.Opened.Read(p)
	}
	n, err := c.Conn.Read(p)
	// A failed read waits for admission too, because closing a connection is also work. One exception is a timeout,
	// which net/http causes on purpose after every request, to cancel its background read. The other is a connection that
	// this process has closed, whose memory already counts as free.
	if c.admit != nil && !errors.Is(err, os.ErrDeadlineExceeded) && c.Open.Err() == nil {
		c.admit(c.Party)
	}
	return n, err
}

// Abandoned reports whether the peer has left.
func (c *Conn) Abandoned() bool { return Abandoned(c.Socket) }

// CloseWrite lets net/http end a connection without a reset that could destroy its last response.
func (c *Conn) CloseWrite() (err error) {
	if secured, ok := c.Conn.(*tls.Conn); ok {
		err = secured.CloseWrite()
	}
	if socket, isTCP := c.Socket.(*net.TCPConn); isTCP {
		err = errors.Join(err, socket.CloseWrite())
	}
	return err
}

// Close closes the socket without TLS's close_notify alert, since writing that could block on a peer that never
// reads.
func (c *Conn) Close() error {
	if c.cut.Load() { // resetAfterCut will close it. It keeps its place in its pool, from which it can still be evicted.
		return c.Socket.SetDeadline(time.Unix(1, 0))
	}
	c.Expiry.Stop()
	c.place.Load().Release()
	c.HangUp()
	return c.Socket.Close()
}
