package port

import (
	"context"
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/share"
	"github.com/ledgerline/tso/internal/base/tunnel"
)

const (
	// MaxConnections is the most connections at a port, unless the process may open fewer files than that.
	MaxConnections = 4 * ids.MaxServers
	// MaxUnauthenticatedBytes is the most that an unauthenticated connection may send, in any protocol. It is enough
	// for a handshake or a health probe, and keeps large inputs from unauthenticated peers away from every decoder.
	MaxUnauthenticatedBytes = 32 << 10

	// ConnectionBytes is the memory of an idle HTTP or gRPC connection, as measured, with room for the garbage collector.
	ConnectionBytes = 64 << 10
	// DefaultMemory has room for a stream and a call from each node of the largest supported fleet. Clients have that
	// much unless they are given another amount, and so do the cluster's own processes and operators.
	DefaultMemory = 1536 << 20
	// StrangersMemory has room for over a hundred health checks at once.
	StrangersMemory = 16 << 20
)

// Pools limit a port's connections. Each kind of party has a pool of its own, so that no kind can take another's room.
// Every connection takes a place, and memory for HTTP, gRPC or a frame that is arriving. Package share says who loses a connection
// when a pool is full.
type Pools struct {
	Strangers *share.Pool // Connections that have not both shown a certificate and begun a protocol. Without TLS, beginning is enough.
	// knownTunnels stands in for strangers, for tunnels from IPs at which a process has shown its certificate. Among
	// Strangers, any new connection might cost such a tunnel its place.
	knownTunnels *share.Pool
	clients      *share.Pool
	Cluster      *share.Pool // Store members, servers and operators.

	log     *Log
	dropped [ids.Shortages]atomic.Uint64
}

// NewPools divides a number of open files among the pools. Clients get half, strangers a quarter and the cluster an
// eighth. The last eighth is for the process's own files and outgoing connections. A tunnel needs no file.
func NewPools(files, clientMemory int, log *Log) *Pools {
	pool := func(divisor, bytes int) *share.Pool {
		return share.NewPool(share.Usage{Places: files / divisor, Bytes: bytes})
	}
	return &Pools{
		clients: pool(2, clientMemory), Strangers: pool(4, StrangersMemory), knownTunnels: pool(4, StrangersMemory), Cluster: pool(8, DefaultMemory),
		log: log,
	}
}

// FileLimit returns how many files the pools may count on. If the pools were larger than the kernel allows, a hoard of
// connections would make every accept fail before any pool was full.
func FileLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return MaxConnections
	}
	return int(min(limit.Cur, MaxConnections))
}

// AddStranger charges a newly accepted socket to the address that it came from. KnownTunnel says that it is a tunnel, and that a
// process has shown its certificate there.
func (p *Pools) AddStranger(socket net.Conn, source share.Party, knownTunnel bool) *Conn {
	c := &Conn{
		limited: limitedConn{socket, MaxUnauthenticatedBytes}, Socket: socket,
		Who: trust.Identity{Role: trust.Unauthenticated}, Party: source,
	}
	c.Conn = &c.limited
	c.Open, c.HangUp = context.WithCancel(context.Background())
	context.AfterFunc(c.Open, func() { socket.Close() })
	c.Expiry = time.AfterFunc(dial.HandshakeTimeout, c.HangUp)
	pool := p.Strangers
	if knownTunnel {
		pool = p.knownTunnels
	}
	p.place(c, pool)
	return c
}

// settle moves an authenticated connection from the strangers' pool to another, and charges it to its certificate if it
// has one. The connection may then send any amount, and stay open until its certificate expires.
func (p *Pools) settle(c *Conn, pool *share.Pool) {
	c.limited.quota = math.MaxInt64
	c.Expiry.Stop()
	if c.Who.Role != trust.Unchecked.Role {
		c.Party = share.Party(c.Who.String())
		c.Expiry.Reset(time.Until(c.Who.Expires))
	}
	c.place.Load().Release()
	p.place(c, pool)
}

// SettlePeer moves a peer's link to the cluster's pool.
func (p *Pools) SettlePeer(c *Conn) { p.settle(c, p.Cluster) }

func (p *Pools) place(c *Conn, pool *share.Pool) {
	party := c.Party
	c.place.Store(pool.Take(party, func(forMemory bool) {
		c.HangUp()
		switch {
		case pool == p.Strangers, pool == p.knownTunnels:
			p.NoteShortage(ids.ShortOfHandshakes, party)
		case forMemory:
			p.NoteShortage(ids.ShortOfMemory, party)
		default:
			p.NoteShortage(ids.ShortOfFiles, party)
		}
	}))
	// A tunnel's buffers are not the kernel's. Among strangers it is charged a little less than they can hold, since
	// if it cost more than a health check, it would be the one to lose its place every time.
	switch _, isTunnel := c.Socket.(*tunnel.Conn); {
	case isTunnel && pool == p.Strangers:
		c.Charge(min(tunnel.BufferBytes, ConnectionBytes))
	case isTunnel:
		c.Charge(tunnel.BufferBytes)
	}
}

// NoteShortage records that a party has lost a connection for want of something.
func (p *Pools) NoteShortage(s ids.Shortage, party share.Party) {
	p.dropped[s].Add(1)
	p.log.Warn("closing connections for want of "+s.String(), "party", party, "cure", s.Cure())
}

// Dropped returns how many connections have been closed because of a shortage.
func (p *Pools) Dropped(s ids.Shortage) uint64 { return p.dropped[s].Load() }

// Connections returns what the incoming connections of each kind of party hold.
func (p *Pools) Connections() map[string]share.Usage {
	strangers, tunnels := p.Strangers.Used(), p.knownTunnels.Used()
	unauthenticated := share.Usage{Places: strangers.Places + tunnels.Places, Bytes: strangers.Bytes + tunnels.Bytes}
	return map[string]share.Usage{"unauthenticated": unauthenticated, "client": p.clients.Used(), "cluster": p.Cluster.Used()}
}

// Dispatch puts a client's connection under admission control, and hands it to its protocol's listener.
func (p *Pools) Dispatch(c *Conn, listeners Listeners, admit func(share.Party)) {
	to := listeners.choose(c.Opening, c.Who)
	switch {
	case c.Who.Role.In(trust.Client | trust.Viewer | trust.Server | trust.Cell): // Without TLS, everyone has this role. A server needs only links.
		p.settle(c, p.clients)
	case c.Who.Role.In(trust.Certified):
		p.settle(c, p.Cluster)
	}
	c.Charge(ConnectionBytes)
	if to != listeners.HTTP && c.Who.Role.In(trust.Certified) { // An HTTP client closes its connection when a request times out.
		c.resetAfterCut(listeners.life)
	}
	c.admit = admit
	if c.admit != nil {
		c.admit(c.Party)
	}
	to.offer(c)
}
