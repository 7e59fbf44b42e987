package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/tunnel"
)

// dialerFrom returns a dialer that dials from the IP that datagrams leave from, if there is just one, so that a firewall sees one
// address for each process.
func dialerFrom(local *net.UDPAddr) net.Dialer {
	dialer := net.Dialer{
		Timeout: stallTimeout,
		Control: func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) { tuneLink(int(fd)) })
		},
	}
	if local.IP != nil && !local.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: local.IP, Zone: local.Zone}
	}
	return dialer
}

// dialPeer connects to a peer at whichever of its addresses answers first, as the right process (see answerer.go).
func (e *Endpoint) dialPeer(ctx context.Context, peer string) (net.Conn, error) {
	dialer := e.peerDialer()
	if e.credentials != nil {
		dialer.TLS = func(candidate string) *tls.Config { return e.dialing(peerProtocol, peer, candidate) }
	} else {
		dialer.Greet = func(ctx context.Context, candidate string, conn net.Conn) error {
			return e.greet(ctx, peer, candidate, conn)
		}
	}
	return e.dialWith(ctx, dialer, peer)
}

func (e *Endpoint) peerDialer() dial.Dialer {
	return dial.Dialer{Dialer: e.dialer, Patience: farTimeout, Connect: e.Connect, Connected: tuneConnected}
}

// hedged repeats some addresses, so that a dialer begins a new attempt at every dial.HedgeDelay while TCP gets no answer.
func hedged(addresses ...string) []string {
	return slices.Repeat(addresses, int(farTimeout/dial.HedgeDelay))
}

// dialWith tries a peer's addresses with a dialer that checks who answers. Meanwhile it has the peer's name looked up again.
func (e *Endpoint) dialWith(ctx context.Context, dialer dial.Dialer, peer string) (net.Conn, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for dial.Sleep(ctx, dial.HedgeDelay) {
			e.names.Doubt(peer)
		}
	}()
	conn, address, err := dialer.Dial(ctx, hedged(e.names.Candidates(peer)...)...)
	if err != nil {
		e.names.Doubt(peer)
		return nil, err
	}
	e.names.Reached(peer, address)
	return conn, nil
}

// Follow keeps links open to the store's members, along which the keyring follows them. Only at these addresses may a
// member answer with a certificate for another, as it does behind a load balancer.
func (e *Endpoint) Follow(members []ids.Address) {
	e.members.Store(new(slices.Clone(members)))
	for _, member := range members {
		e.Send(string(member), nil)
	}
}

// IPOf returns the IP that a peer's datagrams go to, which is not valid while there is none.
func (e *Endpoint) IPOf(peer string) netip.Addr {
	address, _ := e.names.Address(peer)
	return address.Addr()
}

// Seek opens a link to a peer, and tries it at an IP too if that is valid. Whoever answers must have the peer's certificate.
func (e *Endpoint) Seek(peer string, ip netip.Addr) {
	if ip.IsValid() {
		e.names.Heard(peer, ip)
	}
	e.Send(peer, nil)
}

func (e *Endpoint) follows(peer string) bool {
	members := e.members.Load()
	return members != nil && slices.Contains(*members, ids.Address(peer))
}

// takeKey waits until the peer has the key for datagrams that a new link's handshake gives, and then uses that key. If
// the peer is a store member, the keyring follows it for as long as the connection lasts.
func (l *link) takeKey(conn *tls.Conn) error {
	defer time.AfterFunc(dial.HandshakeTimeout, func() { conn.NetConn().Close() }).Stop()
	var answer [1]byte
	if _, err := io.ReadFull(conn, answer[:]); err != nil {
		return err
	}
	state, refused := conn.ConnectionState(), answer[0] != linkAccepted
	identity, err := l.credentials.Dialed(state)
	if err != nil {
		return err
	}
	if identity.Name != l.peer && !l.follows(l.peer) { // A member's certificate is good for every port of its host, and a server may have one of those.
		return fmt.Errorf("%w: %v answered at the address of another process", errImpostor, identity)
	}
	l.handshakes.known.add(remoteIP(conn), identity)
	if identity.Role == trust.Store { // Only a member's word counts, or a server's key could stop the issue of tickets.
		wasRefused := l.keyring.SetShunned(refused)
		if refused && !wasRefused {
			l.log.Log.Error("the store refuses this process's certificate; make a new one with `tso cert`, and replace the files", "member", l.peer)
		}
	}
	if refused {
		return trust.ErrRevoked
	}
	l.keys.setOutgoing(l.peer, newKey(state, identity))
	if identity.Role == trust.Store {
		go func() {
			l.keyring.Follow(conn, ticket.Path{At: ids.Address(l.peer)}, l.credentials)
			conn.NetConn().Close()
		}()
	}
	return nil
}

// hasEnded reports whether a connection has ended, which a write would find out only by losing its message. It neither
// waits nor takes a byte.
func hasEnded(conn net.Conn) (ended bool) {
	if t, isTunnel := conn.(*tunnel.Conn); isTunnel {
		return t.Ended()
	}
	var one [1]byte
	n, err := peek(conn.(*net.TCPConn), one[:])
	return n <= 0 && err != syscall.EAGAIN && err != syscall.EINTR
}

// peek copies the bytes that wait in a socket, and leaves them there.
func peek(conn *net.TCPConn, to []byte) (n int, err error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := socket.Control(func(fd uintptr) { n, _, err = syscall.Recvfrom(int(fd), to, syscall.MSG_PEEK) })
	return n, cmp.Or(closed, err)
}
