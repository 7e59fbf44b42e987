package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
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

// dialPeer connects to a peer at whichever of its addresses answers first, as the right process if there are credentials.
// While TCP gets no answer it begins a new attempt at every dial.HedgeDelay, and it has the peer's name looked up again.
func (e *Endpoint) dialPeer(ctx context.Context, peer string, roles trust.Role, protocol string, addresses []string) (net.Conn, error) {
	dialer := dial.Dialer{Dialer: e.dialer}
	if e.credentials != nil {
		dialer.TLS = func(string) *tls.Config {
			config := e.credentials.Dialing(peer, roles)
			config.NextProtos = []string{protocol, trust.ProcessHint}
			return config
		}
	}
	defer time.AfterFunc(dial.HedgeDelay, func() { e.names.Doubt(peer) }).Stop()
	conn, address, err := dialer.Dial(ctx, slices.Repeat(addresses, int(stallTimeout/dial.HedgeDelay))...)
	if err != nil {
		e.names.Doubt(peer)
		return nil, err
	}
	e.names.Reached(peer, address)
	return conn, nil
}

// DialMember returns a TLS connection to the HTTP service of a store member. The endpoint must have credentials. Unless
// anywhere is set, the member is sought only where DNS lists it, and not where it has been heard from.
func (e *Endpoint) DialMember(ctx context.Context, member string, anywhere bool) (*tls.Conn, error) {
	conn, err := e.dialPeer(ctx, member, trust.Store, "http/1.1", e.names.Candidates(member, anywhere))
	secured, _ := conn.(*tls.Conn)
	return secured, err
}

// takeKey waits until the peer has the key for datagrams that a new link's handshake gives, and then uses that key.
func (e *Endpoint) takeKey(peer string, conn *tls.Conn) error {
	if err := conn.SetReadDeadline(time.Now().Add(dial.HandshakeTimeout)); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return err
	}
	state := conn.ConnectionState()
	identity, err := e.credentials.Dialed(state)
	if err == nil {
		e.keys.setOutgoing(peer, newKey(state, identity))
	}
	return err
}

// broken reports whether a link's connection has ended, which a write would find out only by losing its message. The
// accepting side writes nothing after the handshake, so readable data also means that the connection has failed.
func broken(conn *net.TCPConn) bool {
	readable, ended := peek(conn)
	return readable || ended
}

// peek reports whether a connection has bytes to read, or else whether it has ended. It neither waits nor takes a byte.
func peek(conn *net.TCPConn) (readable, ended bool) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return false, true
	}
	err = socket.Control(func(fd uintptr) {
		var one [1]byte
		n, _, err := syscall.Recvfrom(int(fd), one[:], syscall.MSG_PEEK)
		readable = n > 0
		ended = !readable && err != syscall.EAGAIN && err != syscall.EINTR
	})
	return readable, ended || err != nil
}
