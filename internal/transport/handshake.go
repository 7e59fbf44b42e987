package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/ledgerline/tso/internal/trust"
)

const (
	kindTLS = 0x16 // Begins a handshake.
	// peerProtocol is what a link calls itself in ALPN. Its acceptor answers with one byte, once it has the link's key.
	peerProtocol = "tso-peer"

	handshakeTimeout  = 2 * time.Second
	maxHandshakeBytes = 32 << 10
	// maxHandshakes may compute at once. Anyone can start one, and thousands of them in the
	// scheduler's queues would stand before the timer that renews a lease.
	maxHandshakes = 2
)

// protocols puts HTTP/1.1 before HTTP/2, which only gRPC speaks here. So curl and browsers, which offer both, never reach gRPC.
var protocols = []string{peerProtocol, "http/1.1", "h2"}

var errLongHandshake = errors.New("the TLS handshake is too long")

// acceptTLS puts a guest under TLS, and finds out who it is.
func (e *Endpoint) acceptTLS(g *guest) error {
	config := e.credentials.Accepting()
	config.NextProtos = protocols
	turns := &turnTaker{Conn: g.socket, opening: g.opening, turns: e.handshakes, allowance: maxHandshakeBytes}
	secured := tls.Server(turns, config)
	e.handshakes <- struct{}{}
	err := secured.Handshake()
	<-e.handshakes
	if err != nil {
		return err
	}
	turns.turns = nil
	state := secured.ConnectionState()
	identity, err := trust.Peer(state)
	if err != nil {
		return err
	}
	g.Conn, g.opening = secured, nil
	g.welcome(identity)
	if state.NegotiatedProtocol == peerProtocol && identity.Role.In(trust.Process) {
		e.keys.accept(newKey(state, identity))
		_, err = g.Write([]byte{kindPeer})
	}
	return err
}

// turnTaker gives up its turn to compute while a handshake waits for the other side.
type turnTaker struct {
	net.Conn
	opening   []byte
	turns     chan struct{} // Nil once the handshake is over.
	allowance int
}

func (t *turnTaker) Read(p []byte) (n int, err error) {
	switch {
	case len(t.opening) > 0:
		n = copy(p, t.opening)
		t.opening = t.opening[n:]
		return n, nil
	case t.turns == nil:
		return t.Conn.Read(p)
	case t.allowance <= 0:
		return 0, errLongHandshake
	}
	n, err = t.yielding(t.Conn.Read, p)
	t.allowance -= n
	return n, err
}

func (t *turnTaker) Write(p []byte) (int, error) { return t.yielding(t.Conn.Write, p) }

func (t *turnTaker) yielding(move func([]byte) (int, error), p []byte) (int, error) {
	if t.turns != nil {
		<-t.turns
		defer func() { t.turns <- struct{}{} }()
	}
	return move(p)
}

// dialTLS puts a link under TLS, and takes from it the key of the datagrams that go the same way.
func (l *link) dialTLS(socket *net.TCPConn) (*tls.Conn, error) {
	defer context.AfterFunc(l.life, func() { socket.Close() })()
	config := l.credentials.Dialing(l.peer, trust.Process)
	config.NextProtos = []string{peerProtocol}
	secured := tls.Client(socket, config)
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(secured, make([]byte, 1)); err != nil {
		return nil, err
	}
	state := secured.ConnectionState()
	identity, err := trust.Peer(state)
	if err != nil {
		return nil, err
	}
	l.keys.adopt(l.peer, newKey(state, identity))
	return secured, socket.SetDeadline(time.Time{})
}
