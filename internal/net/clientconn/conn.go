// Package clientconn carries one client's requests and replies: as datagrams, and
// over gRPC streams as well to wherever datagrams do not get through.
package clientconn

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/resolve"
	"github.com/ledgerline/tso/internal/net/stream"
)

const (
	// A stream is tried after this much silence.
	fallbackAfter = time.Second
	// Where datagrams have got through before, silence more likely means overload or a
	// failover, and thousands of clients dialling would make either worse.
	provenFallbackAfter = 5 * time.Second
	// fallbackMisses keeps one lost datagram and an idle spell from looking like silence.
	fallbackMisses = 3
	// When everything is silent, a stream to each would turn an outage into a stampede. So until
	// some stream answers, one request goes on one each trialInterval. Then that peer rests for
	// retrialInterval, or a dead primary, which is always asked first, would take every turn.
	trialInterval   = 500 * time.Millisecond
	retrialInterval = 3 * time.Second

	maxPaths = 2 * ids.MaxServers
)

// Config describes a Courier.
type Config struct {
	StreamsOnly bool
	Credentials *trust.Credentials
	Store       []ids.Address
}

// Conn is safe for concurrent use.
type Conn struct {
	receive            func(wire.Reply, trust.Role)
	store              []ids.Address
	wallet             *ticket.Cache // Nil without TLS, or without a socket.
	socket             *net.UDPConn  // Nil if only streams are used.
	toStore, toServers *stream.Pool
	names              *resolve.Resolver
	end                context.CancelFunc
	reading            sync.WaitGroup

	mu      sync.Mutex
	paths   map[netip.AddrPort]*path
	parsed  map[ids.Address]netip.AddrPort // The addresses that need no lookup.
	padding int
	held    []held // See tickets.go.
	ignored path   // By the store as a whole.
	// blocked means that a stream has answered since the last datagram did. Then
	// UDP is probably filtered, and a new peer is not worth a second's trial.
	blocked bool
	proven  bool // Some datagram has been answered.
	// One was last sent at sentAt, and last brought timestamps at about servedAt.
	sentAt, servedAt clock.Instant
	// A stream last answered at streamedAt, and one was last tried at triedAt.
	streamedAt, triedAt clock.Instant
}

// path is the datagrams that one peer has left unanswered.
type path struct {
	missed int
	since  clock.Instant
	proven bool // It has answered one before.
	named  bool // A redirect on a stream has led here since, so it is not waited for afresh.

	tried    clock.Instant // When a stream was last tried instead.
	streamed clock.Instant // When that last answered, if only to refuse. Going on with it costs no dial.
}

// packet is room for a request, and for its envelope.
type packet struct {
	plain  [wire.FullPadding]byte
	sealed [wire.FullPadding + ticket.MaxOverhead]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// New returns a courier that passes every reply to receive, with what its sender has proved to be,
// and tells broken when a stream to a process fails. Both may call Send, but not Close.
func New(config Config, receive func(wire.Reply, trust.Role), broken func(ids.Address)) (*Conn, error) {
	life, end := context.WithCancel(context.Background())
	c := &Conn{
		receive: receive, store: config.Store, end: end, padding: wire.UsualPadding,
		names:  resolve.New(life, net.IPv6unspecified, func(string, error) {}), // The stream's dial fails too, and tells.
		paths:  map[netip.AddrPort]*path{},
		parsed: map[ids.Address]netip.AddrPort{},
	}
	c.toStore = stream.NewPool(config.Credentials, trust.Store, c.streamed(trust.Store), broken)
	c.toServers = stream.NewPool(config.Credentials, trust.Server, c.streamed(trust.Server), broken)
	if config.StreamsOnly {
		return c, nil
	}
	var err error
	if c.socket, err = net.ListenUDP("udp", nil); err != nil {
		c.Close()
		return nil, err
	}
	if config.Credentials != nil {
		c.wallet = ticket.NewCache(config.Credentials, config.Store)
		c.reading.Go(func() { c.wallet.Keep(life, c.release) })
	}
	c.reading.Go(c.read)
	return c, nil
}

// Send never blocks for long. It may drop the request, so the caller needs a timer of its own.
// A request that goes both ways keeps its ID, so only one of its replies counts.
func (c *Conn) Send(now clock.Instant, to ids.Address, request wire.Request) {
	if c.wallet != nil && c.ofStore(to) && !c.wallet.Ready() {
		c.hold(to, request) // A stream would only add to the handshakes that the ticket waits behind.
		return
	}
	peer, padding, streamToo := c.choose(now, to)
	if peer.IsValid() {
		room := packets.Get().(*packet)
		datagram := request.Datagram(room.plain[:], padding)
		if c.wallet != nil {
			datagram = c.seal(now, to, room.sealed[:], datagram)
		}
		if datagram != nil {
			_, _ = c.socket.WriteToUDPAddrPort(datagram, peer) // As good as lost on the way.
		} else if !streamToo {
			c.hold(to, request)
		}
		packets.Put(room)
	} else if !streamToo {
		c.names.Then(string(to), func() { c.found(to, request) })
	}
	if streamToo && c.ofStore(to) {
		c.toStore.Send(to, request)
	} else if streamToo {
		c.toServers.Send(to, request)
	}
}

// found sends a request that waited for its peer's name. To leave that to a retry
// would cost one for every server of the fleet, and retries are rationed.
func (c *Conn) found(to ids.Address, request wire.Request) {
	c.mu.Lock()
	delete(c.paths, netip.AddrPort{}) // All unknown names share it, so their waits would add up to a silence.
	c.mu.Unlock()
	c.Send(clock.Now(), to, request)
}

// choose returns where a datagram should go, if anywhere, and whether a stream should carry the request.
func (c *Conn) choose(now clock.Instant, to ids.Address) (peer netip.AddrPort, padding int, streamToo bool) {
	if c.socket == nil {
		return peer, 0, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.paths) > maxPaths {
		clear(c.paths)
		clear(c.parsed)
	}
	c.sentAt, peer = now, c.lookUp(to)
	p := c.path(peer)
	p.miss(now)
	return peer, c.padding, c.blocked || p.silent(now) && c.worthAStream(now, p)
}

func (c *Conn) path(peer netip.AddrPort) *path {
	p := c.paths[peer]
	if p == nil {
		p = new(path)
		c.paths[peer] = p
	}
	return p
}

func (c *Conn) worthAStream(now clock.Instant, p *path) bool {
	if max(c.streamedAt, p.streamed).Within(retrialInterval, now) {
		return true
	}
	if p.tried.Within(retrialInterval, now) || !c.triedAt.TryReset(trialInterval, now) {
		return false
	}
	p.tried = now
	return true
}

// miss counts a datagram as unanswered, until it is.
func (p *path) miss(now clock.Instant) {
	if p.missed++; p.missed == 1 {
		p.since = now
	}
}

func (p *path) silent(now clock.Instant) bool {
	patience := fallbackAfter
	if p.proven {
		patience = provenFallbackAfter
	}
	return p.named || p.missed > fallbackMisses && now.Sub(p.since) >= patience
}

// lookUp returns an invalid address while a name is being looked up.
func (c *Conn) lookUp(to ids.Address) netip.AddrPort {
	peer, literal := c.parsed[to]
	if !literal {
		peer, _ = c.names.Address(string(to))
		if peer.String() == string(to) {
			c.parsed[to] = peer
		}
	}
	return peer
}

func (c *Conn) read() {
	packet := make([]byte, wire.FullPadding+ticket.MaxOverhead)
	for {
		n, peer, err := c.socket.ReadFromUDPAddrPort(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var reply wire.Reply
		datagram, from := c.open(packet[:max(n, 0)])
		if cramped, err := reply.Parse(datagram); err == nil {
			c.heard(netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port()), reply.Verdict, cramped)
			c.receive(reply, from)
		}
	}
}

func (c *Conn) heard(peer netip.AddrPort, verdict wire.Verdict, cramped bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocked, c.proven = false, true
	if verdict == wire.Issued {
		c.servedAt = c.sentAt
	}
	if p := c.paths[peer]; p != nil {
		p.missed, p.proven, p.named = 0, true, false
	}
	if cramped {
		c.padding = wire.FullPadding
	}
}

func (c *Conn) streamed(from trust.Role) func(ids.Address, wire.Reply) {
	return func(peer ids.Address, reply wire.Reply) {
		c.mu.Lock()
		now := clock.Now()
		c.path(c.lookUp(peer)).streamed = now
		switch {
		case c.servedAt.Within(provenFallbackAfter, now):
			// Datagrams work, so this says nothing of other peers. Were it taken to, each
			// stream's answer would put the next request on a stream, until every peer had one.
		case !c.proven || reply.Verdict == wire.Issued:
			c.blocked, c.streamedAt = true, now
		case len(reply.Route.Members) > 0:
			// In an outage datagrams are late, and a refusal or a redirect must not set off a dial to every peer.
			c.path(c.lookUp(reply.Route.Members[0])).named = true
		}
		c.mu.Unlock()
		c.receive(reply, from)
	}
}

// Close frees the sockets. No callback runs after it returns.
func (c *Conn) Close() {
	c.end()
	if c.socket != nil {
		c.socket.Close()
	}
	c.toStore.Close()
	c.toServers.Close()
	c.reading.Wait()
}
