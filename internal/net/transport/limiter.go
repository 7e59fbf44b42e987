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
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/share"
)

const (
	// maxConnections is the most connections at a port, unless the process may open fewer files than that.
	maxConnections = 4 * maxPeers
	// maxUnauthenticatedBytes is the most that an unauthenticated connection may send, in any protocol. It is enough
	// for a handshake or a health probe, and keeps large inputs from unauthenticated peers away from every decoder.
	maxUnauthenticatedBytes = 32 << 10

	// connectionBytes is the memory of an idle HTTP or gRPC connection, as measured, with room for the garbage collector.
	connectionBytes = 64 << 10
	// DefaultClientMemory is the default for Config.ClientMemory under TLS. It keeps a small process under 200 MiB.
	DefaultClientMemory = 128 << 20
	// trustedMemory is for the cluster's own processes and operators, and is the default for clients without TLS, when
	// everyone is trusted. It has room for a stream and a call from each node of the largest supported fleet.
	trustedMemory = 1536 << 20
	// strangersMemory has room for over a hundred health checks at once.
	strangersMemory = 16 << 20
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

// pools limit a port's connections. Each kind of party has resources of its own, so that no kind can take another's
// room. Package share says who loses a connection when a pool is full.
type pools struct {
	strangers resources // Connections that have not both shown a certificate and begun a protocol. Without TLS, beginning is enough.
	clients   resources
	cluster   resources // Store members, servers and operators.
}

type resources struct {
	files  *share.Pool // Every connection takes one.
	memory *share.Pool // In bytes. Only HTTP and gRPC connections are charged.
}

// newPools divides a number of open files among the pools, in sixteenths. It leaves one sixteenth for the process's own
// files and outgoing connections.
func newPools(files, clientMemory int) pools {
	part := max(files/16, 1)
	return pools{
		strangers: resources{share.NewPool(part), share.NewPool(strangersMemory)},
		clients:   resources{share.NewPool(10 * part), share.NewPool(clientMemory)},
		cluster:   resources{share.NewPool(4 * part), share.NewPool(trustedMemory)},
	}
}

func (c Config) clientMemory() int {
	switch {
	case c.ClientMemory > 0:
		return c.ClientMemory
	case c.Credentials == nil:
		return trustedMemory
	}
	return DefaultClientMemory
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
	opened               // Its Conn is either &limited, or a TLS connection over it.
	limited  limitedConn // Wraps socket.
	socket   *net.TCPConn
	identity trust.Identity
	admit    func(share.Party) // Config.Admit for a client's connection, and nil for a peer's.

	party   share.Party                 // Who is charged for the connection.
	place   atomic.Pointer[share.Place] // Among the files.
	memory  atomic.Pointer[share.Place] // Nil until the connection has begun HTTP or gRPC.
	open    context.Context             // Ends when this process closes the socket.
	cancel  context.CancelFunc
	log     *rateLimitedLog
	expiry  *time.Timer            // Closes the socket at dial.HandshakeTimeout, or later when the certificate expires.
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
	c.expiry = time.AfterFunc(dial.HandshakeTimeout, c.hangUp)
	c.takePlace(e.pools.strangers.files)
	return c
}

// settle moves an authenticated connection from the strangers' pool to another, and charges it to its certificate if it
// has one. The connection may then send any amount, and stay open until its certificate expires.
func (c *inboundConn) settle(kind resources) {
	c.limited.allowance = math.MaxInt64
	c.expiry.Stop()
	if c.identity.Role != trust.Unchecked.Role {
		c.party = share.Party(c.identity.String())
		c.expiry.Reset(time.Until(c.identity.Expires))
	}
	c.place.Load().Release()
	c.takePlace(kind.files)
}

func (c *inboundConn) takePlace(pool *share.Pool) {
	party := c.party
	c.place.Store(pool.Take(party, func() {
		c.log.warn("too many connections are open; closed one of the party that has the most", "party", party)
		c.hangUp()
	}))
}

// takeMemory charges a connection that has begun HTTP or gRPC for the memory that it needs while idle.
func (c *inboundConn) takeMemory(pool *share.Pool) {
	c.memory.Store(pool.Take(c.party, func() {
		c.log.warn("connections hold too much memory; closed one of the party that holds the most. An honest fleet needs a larger --client-memory", "party", c.party)
		c.hangUp()
	}))
	c.Charge(connectionBytes)
}

// Charge changes the memory that the connection is charged for, by a number of bytes that may be negative. If memory
// runs out, Charge closes this connection or another. It reports whether this one is still open. Closing a connection
// refunds all its charges.
func (c *inboundConn) Charge(bytes int) (open bool) { return c.memory.Load().Grow(bytes) }

// hangUp closes the socket. The goroutine that reads the connection will get an error, and call Close.
func (c *inboundConn) hangUp() {
	c.cancel()
	c.socket.Close()
}

// Identity returns who is at the other end. Package api decides what each identity may do.
func (c *inboundConn) Identity() trust.Identity { return c.identity }

func (c *inboundConn) Read(p []byte) (int, error) {
	if len(c.opening) > 0 {
		return c.opened.Read(p)
	}
	n, err := c.Conn.Read(p)
	// A failed read waits for admission too, because closing a connection is also work. One exception is a timeout,
	// which net/http causes on purpose after every request, to cancel its background read. The other is a connection that
	// this process has closed, whose memory already counts as free.
	if c.admit != nil && !errors.Is(err, os.ErrDeadlineExceeded) && c.open.Err() == nil {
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
	if memory := c.memory.Load(); memory != nil {
		memory.Release()
	}
	c.cancel()
	return c.socket.Close()
}
