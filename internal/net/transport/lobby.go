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
	// maxStrangers bounds the connections that have yet to say what they are or, under TLS, who.
	maxStrangers = 4096
	// fairShare is how many of them may be from one IP, once there is no more room.
	fairShare = maxStrangers / 64
	// strangerLife is enough for a handshake or a health probe.
	strangerLife = 5 * time.Second
	// maxStrangerBytes is enough for those too. It is all that a connection may send, in
	// whatever protocol, until it has shown a certificate. So no decoder gets a large input from a stranger.
	maxStrangerBytes = 32 << 10
)

var errStrangerLimit = errors.New("it sent more than a connection without a certificate may")

// limitedConn is a socket whose reads fail once they have used up an allowance.
type limitedConn struct {
	net.Conn
	allowance int64 // In bytes.
}

func (c *limitedConn) Read(p []byte) (int, error) {
	if c.allowance == 0 {
		return 0, errStrangerLimit
	}
	n, err := c.Conn.Read(p[:min(int64(len(p)), c.allowance)])
	c.allowance -= int64(n)
	return n, err
}

// lobby counts a port's connections. When it is full of strangers it turns out the one that has
// waited longest, so that idle connections cannot lock out a peer, who needs only a moment there.
// But an IP that has more than its share turns out nobody, or a fast flood would leave no such moment.
type lobby struct {
	mu        sync.Mutex
	open      int
	strangers list.List          // Of *guest.
	sources   map[netip.Addr]int // How many strangers each has.
}

// guest is an accepted connection.
type guest struct {
	net.Conn             // Limited, or TLS over that.
	limited  limitedConn // Over socket.
	socket   *net.TCPConn
	opening  []byte // Taken by sniff, and given back by Read.
	identity trust.Identity
	admit    func() // See Config. Nil for a peer.

	lobby  *lobby
	source netip.Addr
	place  *list.Element // Among the strangers, or nil.
	expiry *time.Timer
	closed atomic.Bool
}

// enter returns nil if there is no room.
func (l *lobby) enter(socket *net.TCPConn, source netip.Addr) *guest {
	l.mu.Lock()
	defer l.mu.Unlock()
	full := l.strangers.Len() >= maxStrangers
	if l.open >= maxConnections || full && l.sources[source] >= fairShare {
		return nil
	}
	if full {
		oldest := l.strangers.Front().Value.(*guest)
		l.unlist(oldest)
		oldest.socket.Close() // Whoever reads it will call Close.
	}
	g := &guest{limited: limitedConn{socket, maxStrangerBytes}, socket: socket, identity: trust.Identity{Role: trust.Unauthenticated}, lobby: l, source: source}
	g.Conn = &g.limited
	g.place, g.expiry = l.strangers.PushBack(g), time.AfterFunc(strangerLife, func() { socket.Close() })
	l.open++
	l.sources[source]++
	return g
}

// unlist is for callers that hold l.mu.
func (l *lobby) unlist(g *guest) {
	if g.place == nil {
		return
	}
	l.strangers.Remove(g.place)
	g.place = nil
	if l.sources[g.source]--; l.sources[g.source] == 0 {
		delete(l.sources, g.source)
	}
}

// welcome lets a guest stay for as long as its certificate lasts, and send as much as it likes.
func (g *guest) welcome(identity trust.Identity) {
	if g.identity = identity; identity.Role == trust.Unauthenticated {
		return
	}
	g.limited.allowance = math.MaxInt64
	g.expiry.Stop()
	if !identity.Expires.IsZero() {
		g.expiry.Reset(time.Until(identity.Expires))
	}
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	g.lobby.unlist(g)
	if identity.Role == trust.Client && g.lobby.open > maxClients {
		g.socket.Close()
	}
}

// Identity is who the guest has shown itself to be. The doors decide what that allows.
func (g *guest) Identity() trust.Identity { return g.identity }

func (g *guest) Read(p []byte) (int, error) {
	if len(g.opening) > 0 {
		n := copy(p, g.opening)
		g.opening = g.opening[n:]
		return n, nil
	}
	n, err := g.Conn.Read(p)
	// Hanging up makes work too. A deadline is how net/http takes back a read, after every request.
	if g.admit != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		g.admit()
	}
	return n, err
}

// CloseWrite lets net/http end a connection without a reset that could destroy its last response.
func (g *guest) CloseWrite() error {
	if secured, ok := g.Conn.(*tls.Conn); ok {
		return errors.Join(secured.CloseWrite(), g.socket.CloseWrite())
	}
	return g.socket.CloseWrite()
}

// Close does not say goodbye in TLS, which could wait for a guest that never reads.
func (g *guest) Close() error {
	if !g.closed.Swap(true) {
		g.expiry.Stop()
		g.lobby.mu.Lock()
		g.lobby.open--
		g.lobby.unlist(g)
		g.lobby.mu.Unlock()
	}
	return g.socket.Close()
}
