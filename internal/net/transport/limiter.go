package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/share"
)

const (
	// maxConnections is the most connections at a port, unless the process may open fewer files than that.
	maxConnections = 4 * maxPeers
	// unauthenticatedTimeout is how long a connection may stay unauthenticated: enough for a handshake or a health
	// probe.
	unauthenticatedTimeout = 5 * time.Second
	// maxUnauthenticatedBytes is the most that an unauthenticated connection may send, in any protocol. It is enough
	// for a handshake or a health probe, and keeps large inputs from unauthenticated peers away from every decoder.
	maxUnauthenticatedBytes = 32 << 10
)

var errUnauthenticatedLimit = errors.New("the peer sent more than a connection without a certificate may")

// limitedConn is a socket whose reads fail once they have used up an allowance.
type limitedConn struct {
	net.Conn
	allowance int64 // In bytes.
}

func (l *limitedConn) Read(p []byte) (int, error) {
	if l.allowance == 0 {
		return 0, errUnauthenticatedLimit
	}
	n, err := l.Conn.Read(p[:min(int64(len(p)), l.allowance)])
	l.allowance -= int64(n)
	return n, err
}

// pools limit the number of a port's connections. Each kind of party has a pool of its own, so that no kind can take
// another's room. Package share says who loses a connection when a pool is full.
type pools struct {
	strangers *share.Pool // Connections that have not both shown a certificate and begun a protocol. Without TLS, beginning is enough.
	clients   *share.Pool
	cluster   *share.Pool // Store members, servers and operators.
}

// newPools divides a number of open files among the pools, in sixteenths. It leaves one sixteenth for the process's own
// files and outgoing connections.
func newPools(files int) pools {
	part := max(files/16, 1)
	return pools{strangers: share.NewPool(part), cluster: share.NewPool(4 * part), clients: share.NewPool(10 * part)}
}

// fileLimit returns how many files the pools may count on. If the pools were larger than the kernel allows, a hoard of
// connections would make every accept fail before any pool was full.
func fileLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return maxConnections
	}
	return int(min(limit.Cur, maxConnections))
}

// inboundConn is an accepted connection.
type inboundConn struct {
	net.Conn             // Either &limited, or a TLS connection over it.
	limited  limitedConn // Wraps socket.
	socket   *net.TCPConn
	opening  []byte // The bytes that sniff consumed. Read returns them first.
	identity trust.Identity
	admit    func(share.Party) // Config.Admit for a client's connection, and nil for a peer's.

	party   share.Party // Who is charged for the connection.
	place   atomic.Pointer[share.Place]
	open    context.Context // Ends when this process closes the socket.
	cancel  context.CancelFunc
	log     *rateLimitedLog
	expiry  *time.Timer            // Closes the socket at unauthenticatedTimeout, or later when the certificate expires.
	unwatch atomic.Pointer[func()] // Under TLS, cancels the closing of the socket when the certificate is revoked.
}

// addStranger charges a newly accepted socket to the address that it came from.
func (e *Endpoint) addStranger(socket *net.TCPConn, source share.Party) *inboundConn {
	c := &inboundConn{
		limited: limitedConn{socket, maxUnauthenticatedBytes}, socket: socket,
		identity: trust.Identity{Role: trust.Unauthenticated}, party: source, log: e.log,
	}
	c.Conn = &c.limited
	c.open, c.cancel = context.WithCancel(context.Background())
	c.expiry = time.AfterFunc(unauthenticatedTimeout, c.hangUp)
	c.takePlace(e.pools.strangers)
	return c
}

// settle moves an authenticated connection from the strangers' pool to another, and charges it to its certificate if it
// has one. The connection may then send any amount, and stay open until its certificate expires.
func (c *inboundConn) settle(pool *share.Pool) {
	c.limited.allowance = math.MaxInt64
	c.expiry.Stop()
	if c.identity.Role != trust.Unchecked.Role {
		c.party = share.Party(c.identity.String())
		c.expiry.Reset(time.Until(c.identity.Expires))
	}
	c.place.Load().Release()
	c.takePlace(pool)
}

func (c *inboundConn) takePlace(pool *share.Pool) {
	party := c.party
	c.place.Store(pool.Take(party, func() {
		c.log.warn("too many connections are open; closed one of the party that has the most", "party", party)
		c.hangUp()
	}))
}

// hangUp closes the socket. The goroutine that reads the connection will get an error, and call Close.
func (c *inboundConn) hangUp() {
	c.cancel()
	c.socket.Close()
}

// Party returns who is charged for what the connection uses.
func (c *inboundConn) Party() share.Party { return c.party }

// Identity returns who is at the other end. Package api decides what each identity may do.
func (c *inboundConn) Identity() trust.Identity { return c.identity }

func (c *inboundConn) Read(p []byte) (int, error) {
	if len(c.opening) > 0 {
		n := copy(p, c.opening)
		c.opening = c.opening[n:]
		return n, nil
	}
	n, err := c.Conn.Read(p)
	// A failed read waits for admission too, because closing a connection is also work. The exception is a timeout,
	// which net/http causes on purpose after every request, to cancel its background read.
	if c.admit != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.admit(c.party)
	}
	return n, err
}

// CloseWrite lets net/http end a connection without a reset that could destroy its last response.
func (c *inboundConn) CloseWrite() error {
	if secured, ok := c.Conn.(*tls.Conn); ok {
		return errors.Join(secured.CloseWrite(), c.socket.CloseWrite())
	}
	return c.socket.CloseWrite()
}

// Close closes the socket without TLS's close_notify alert, since writing that could block on a peer that never
// reads.
func (c *inboundConn) Close() error {
	if unwatch := c.unwatch.Swap(nil); unwatch != nil {
		(*unwatch)()
	}
	c.expiry.Stop()
	c.place.Load().Release()
	c.cancel()
	return c.socket.Close()
}
