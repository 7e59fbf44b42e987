package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/lifo"
)

const (
	kindTLS = 0x16 // Begins a handshake.
	// peerProtocol is what a link calls itself in ALPN. Its acceptor answers with one byte, once it has the link's key.
	peerProtocol = "tso-peer"

	// maxClientSlots is small even on a large machine, whose cores may be busy with other work.
	maxClientSlots = 4
	// maxSlotWait turns a handshake away before it has cost anything, so that one which
	// is begun has most of strangerLife left to finish in.
	maxSlotWait = 2 * time.Second
)

// protocols puts HTTP/1.1 before HTTP/2, which only gRPC speaks here. So curl and browsers, which offer both, never reach gRPC.
var protocols = []string{peerProtocol, "http/1.1", "h2"}

var (
	errCrowded   = errors.New("too many handshakes are waiting")
	errAbandoned = errors.New("the other side hung up before the handshake's turn came")
)

// handshakeSlots limit how many handshakes compute at once. Anyone can start a handshake, and thousands of them
// in the scheduler's queues would delay the timer that renews a lease.
//
// The slots are fewer than the scheduler's threads. That leaves a thread to accept connections, so a backlog
// forms here, where the newest goes first (see package lifo), and not in the kernel, where the oldest does.
type handshakeSlots struct {
	// The cluster's own processes have a slot to themselves, so that a crowd of clients cannot keep a
	// restarted process out. Nothing is proven when a slot is chosen: a liar gains only a place in another queue.
	processes, others *lifo.Semaphore
}

func newHandshakeSlots() handshakeSlots {
	return handshakeSlots{processes: lifo.New(1), others: lifo.New(min(max(runtime.GOMAXPROCS(0)/2, 1), maxClientSlots))}
}

func (s handshakeSlots) choose(hello *tls.ClientHelloInfo) *lifo.Semaphore {
	if slices.Contains(hello.SupportedProtos, trust.ProcessHint) {
		return s.processes
	}
	return s.others
}

// acceptTLS puts a guest under TLS, and finds out who it is.
func (e *Endpoint) acceptTLS(g *guest) error {
	// Read before the configuration is. If the files change in between, the connection only looks older than it is.
	authorities := e.credentials.Authorities()
	h := &handshake{Conn: g.Conn, socket: g.socket, opening: g.opening, life: e.life}
	secured := tls.Server(h, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := h.begin(e.handshakes.choose(hello)); err != nil {
			return nil, err
		}
		config := e.credentials.Accepting()
		config.NextProtos = protocols
		return config, nil
	}})
	err := secured.Handshake()
	h.release()
	if err != nil {
		return err
	}
	h.over = true
	state := secured.ConnectionState()
	identity, err := trust.Peer(state)
	if err != nil {
		return err
	}
	identity.Authorities = authorities
	g.Conn, g.opening = secured, nil
	g.welcome(identity)
	if state.NegotiatedProtocol == peerProtocol && identity.Role.In(trust.Process) {
		e.keys.accept(newKey(state, identity))
		_, err = g.Write([]byte{kindPeer})
	}
	return err
}

// handshake is a socket under TLS. It holds a slot only while it computes, never while it waits for the other side.
type handshake struct {
	net.Conn
	socket  *net.TCPConn    // Under Conn.
	life    context.Context // The endpoint's.
	opening []byte

	slots   *lifo.Semaphore // Nil until the hello has been read.
	holding bool            // It has one of those slots.
	over    bool
}

// begin waits for a slot in which to answer the hello. It fails if nobody is left to read the answer.
func (h *handshake) begin(slots *lifo.Semaphore) error {
	ctx, cancel := context.WithTimeout(h.life, maxSlotWait)
	defer cancel()
	if err := slots.Begin(ctx); err != nil {
		return errCrowded
	}
	h.slots, h.holding = slots, true
	if _, ended := peek(h.socket); ended {
		return errAbandoned
	}
	return nil
}

func (h *handshake) release() {
	if h.holding {
		h.slots.Release()
		h.holding = false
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
	}
	h.release()
	n, err = h.Conn.Read(p)
	if err != nil || h.slots == nil {
		return n, err
	}
	if err := h.slots.Resume(h.life); err != nil {
		return 0, err
	}
	h.holding = true
	return n, nil
}

func (h *handshake) Write(p []byte) (int, error) {
	h.release()
	return h.Conn.Write(p)
}

// dialTLS puts a link under TLS, and takes from it the key of the datagrams that go the same way.
func (l *link) dialTLS(socket *net.TCPConn) (*tls.Conn, error) {
	defer context.AfterFunc(l.life, func() { socket.Close() })()
	config := l.credentials.Dialing(l.peer, trust.Process)
	config.NextProtos = []string{peerProtocol, trust.ProcessHint}
	secured := tls.Client(socket, config)
	// To give up sooner than the acceptor does would throw its work away, only to ask for the same again.
	if err := socket.SetDeadline(time.Now().Add(strangerLife)); err != nil {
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
