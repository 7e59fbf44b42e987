package transport

import (
	"container/list"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

const (
	maxConnections = 4 * maxPeers
	// maxClients leaves room for peers and operators, however many connections clients hoard.
	maxClients = maxConnections - maxPeers
	// maxUnauthenticated limits the connections that have not yet shown a certificate or, without TLS, sent their
	// first bytes.
	maxUnauthenticated = 4096
	// fairShare is how many unauthenticated connections one IP may have once maxUnauthenticated is reached.
	fairShare = maxUnauthenticated / 64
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

// connLimiter limits the number of a port's connections.
//
// When the limit on unauthenticated connections is reached, a new connection evicts the oldest unauthenticated one.
// Idle connections therefore cannot lock out a real peer, which is unauthenticated for only a moment. A new
// connection from an IP that already has its fairShare is refused instead, because a fast flood could otherwise
// evict a real peer in the middle of its handshake.
type connLimiter struct {
	mu              sync.Mutex
	open            int
	unauthenticated list.List          // Of *inboundConn, oldest first.
	sources         map[netip.Addr]int // How many unauthenticated connections each IP has.
}

// inboundConn is an accepted connection.
type inboundConn struct {
	net.Conn             // Either &limited, or a TLS connection over it.
	limited  limitedConn // Wraps socket.
	socket   *net.TCPConn
	opening  []byte // The bytes that sniff consumed. Read returns them first.
	identity trust.Identity
	admit    func() // Config.Admit for a client's connection, and nil for a peer's.

	limiter *connLimiter
	source  netip.Addr
	element *list.Element          // The connection's place in limiter.unauthenticated, or nil.
	expiry  *time.Timer            // Closes the socket at unauthenticatedTimeout, or later when the certificate expires.
	unwatch atomic.Pointer[func()] // Under TLS, cancels the closing of the socket when the certificate is revoked.
	closed  atomic.Bool
}

// add registers a newly accepted socket as an unauthenticated connection. It returns nil if there is no room.
func (l *connLimiter) add(socket *net.TCPConn, source netip.Addr) *inboundConn {
	l.mu.Lock()
	defer l.mu.Unlock()
	full := l.unauthenticated.Len() >= maxUnauthenticated
	if l.open >= maxConnections || (full && l.sources[source] >= fairShare) {
		return nil
	}
	if full {
		oldest := l.unauthenticated.Front().Value.(*inboundConn)
		l.unlist(oldest)
		oldest.socket.Close() // The goroutine that reads the connection will get an error, and call Close.
	}
	c := &inboundConn{
		limited: limitedConn{socket, maxUnauthenticatedBytes}, socket: socket,
		identity: trust.Identity{Role: trust.Unauthenticated}, limiter: l, source: source,
	}
	c.Conn = &c.limited
	c.element = l.unauthenticated.PushBack(c)
	c.expiry = time.AfterFunc(unauthenticatedTimeout, func() { socket.Close() })
	l.open++
	l.sources[source]++
	return c
}

// unlist stops counting a connection as unauthenticated. The caller holds l.mu.
func (l *connLimiter) unlist(c *inboundConn) {
	if c.element == nil {
		return
	}
	l.unauthenticated.Remove(c.element)
	c.element = nil
	l.sources[c.source]--
	if l.sources[c.source] == 0 {
		delete(l.sources, c.source)
	}
}

// setIdentity records who is at the other end. An authenticated connection may then send any amount, and stay open
// until its certificate expires. A client's connection is closed if the port is over maxClients.
func (c *inboundConn) setIdentity(identity trust.Identity) {
	c.identity = identity
	if identity.Role == trust.Unauthenticated {
		return
	}
	c.limited.allowance = math.MaxInt64
	c.expiry.Stop()
	if !identity.Expires.IsZero() {
		c.expiry.Reset(time.Until(identity.Expires))
	}
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.limiter.unlist(c)
	if identity.Role == trust.Client && c.limiter.open > maxClients {
		c.socket.Close()
	}
}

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
		c.admit()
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
	if !c.closed.Swap(true) {
		c.expiry.Stop()
		c.limiter.mu.Lock()
		c.limiter.open--
		c.limiter.unlist(c)
		c.limiter.mu.Unlock()
	}
	return c.socket.Close()
}
