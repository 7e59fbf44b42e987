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
	// maxHandshakes may be at each of their two costly steps at once. Anyone can start one, and thousands
	// of them in the scheduler's queues would stand before the timer that renews a lease.
	maxHandshakes = 2
	// maxTurnWait turns a handshake away while that is cheap. In a line as long as a stranger's
	// life, every one would be begun just as its time ran out, and none would be finished.
	maxTurnWait = 2 * time.Second
)

// protocols puts HTTP/1.1 before HTTP/2, which only gRPC speaks here. So curl and browsers, which offer both, never reach gRPC.
var protocols = []string{peerProtocol, "http/1.1", "h2"}

var (
	errLongHandshake = errors.New("the TLS handshake is too long")
	errCrowded       = errors.New("too many handshakes are waiting")
)

// acceptTLS puts a guest under TLS, and finds out who it is.
func (e *Endpoint) acceptTLS(g *guest) error {
	h := &handshake{Conn: g.socket, opening: g.opening, finishing: e.finishing, allowance: maxHandshakeBytes}
	secured := tls.Server(h, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if err := h.take(e.answering); err != nil {
			return nil, err
		}
		config := e.credentials.Accepting()
		config.NextProtos = protocols
		return config, nil
	}})
	err := secured.Handshake()
	if h.yield(); err != nil {
		return err
	}
	h.over = true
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

// turns holds a token for each handshake that is computing one step. Each step has its own,
// so that a handshake which is half done never waits behind a crowd that has yet to begin.
type turns chan struct{}

// handshake is a socket under TLS. It holds a turn only while it computes, never while it waits for the other side.
type handshake struct {
	net.Conn
	opening   []byte
	allowance int

	finishing, held turns
	answered, over  bool
}

func (h *handshake) take(t turns) error {
	h.yield()
	select {
	case t <- struct{}{}:
		h.held = t
		return nil
	case <-time.After(maxTurnWait):
		return errCrowded
	}
}

func (h *handshake) yield() {
	if h.held != nil {
		<-h.held
		h.held = nil
	}
}

func (h *handshake) Read(p []byte) (n int, err error) {
	switch {
	case len(h.opening) > 0:
		n = copy(p, h.opening)
		h.opening = h.opening[n:]
		return n, nil
	case h.over:
		return h.Conn.Read(p)
	case h.allowance <= 0:
		return 0, errLongHandshake
	}
	h.yield()
	n, err = h.Conn.Read(p)
	if h.allowance -= n; h.answered && err == nil {
		if err := h.take(h.finishing); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (h *handshake) Write(p []byte) (int, error) {
	if !h.over {
		h.yield()
		h.answered = true
	}
	return h.Conn.Write(p)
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
