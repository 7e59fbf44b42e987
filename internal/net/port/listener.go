package port

import (
	"context"
	"errors"
	"net"
	"runtime"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
)

// SniffTimeout is how long a new connection may stay silent. It is long because a peer may connect only to get a key for its
// datagrams, and then send nothing until its link is idle.
const SniffTimeout = time.Minute

// HTTP2Preface begins every gRPC connection.
const HTTP2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// Listeners divide the HTTP and gRPC connections that arrive at one address. Every connection has the methods
// Identity, Charge and CloseWrite.
type Listeners struct {
	// gRPC has one limit on the size of a server's messages, and only operators and other cells may send large ones. So their
	// connections, and all gRPC connections without TLS, go to OperatorGRPC instead of GRPC.
	HTTP, GRPC, OperatorGRPC *protocolListener

	life context.Context
}

// NewListeners returns listeners that stay open until life ends.
func NewListeners(life context.Context, address net.Addr) Listeners {
	return Listeners{newProtocolListener(life, address), newProtocolListener(life, address), newProtocolListener(life, address), life}
}

// Offer hands a connection that began with some bytes to its protocol's server.
func (l Listeners) Offer(conn net.Conn, opening []byte, from trust.Identity) {
	l.choose(opening, from).offer(conn)
}

// choose returns the listener for a connection that began with some bytes.
func (l Listeners) choose(opening []byte, from trust.Identity) *protocolListener {
	switch {
	case string(opening) != HTTP2Preface:
		return l.HTTP
	case from.Role.In(trust.Operator | trust.Store | trust.Cell):
		return l.OperatorGRPC
	}
	return l.GRPC
}

// Opened is a connection whose first bytes can be looked at before they are read.
type Opened struct {
	net.Conn
	Opening []byte // The bytes that sniff consumed. Read returns them first.
}

// Sniff reads a connection's first bytes into c.opening. It stops once they are the HTTP/2 preface, or cannot become
// it.
func (c *Opened) Sniff() error {
	if err := c.SetReadDeadline(time.Now().Add(SniffTimeout)); err != nil {
		return err
	}
	opening, size := make([]byte, len(HTTP2Preface)), 0
	for size < len(opening) && strings.HasPrefix(HTTP2Preface, string(opening[:size])) {
		n, err := c.Conn.Read(opening[size:])
		if err != nil {
			return err
		}
		size += n
	}
	c.Opening = opening[:size]
	return c.SetReadDeadline(time.Time{})
}

func (c *Opened) Read(p []byte) (int, error) {
	if len(c.Opening) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.Opening)
	c.Opening = c.Opening[n:]
	return n, nil
}

// protocolListener is a net.Listener for the connections of one protocol on the shared port. Closing it does not
// affect the other protocols.
type protocolListener struct {
	address  net.Addr
	arrivals chan net.Conn
	open     context.Context
	shut     context.CancelFunc
}

func newProtocolListener(life context.Context, address net.Addr) *protocolListener {
	open, shut := context.WithCancel(life)
	return &protocolListener{address: address, arrivals: make(chan net.Conn), open: open, shut: shut}
}

// offer hands conn to Accept. It closes conn if the listener is closed.
func (l *protocolListener) offer(conn net.Conn) {
	select {
	case l.arrivals <- conn:
	case <-l.open.Done():
		conn.Close()
	}
}

func (l *protocolListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arrivals:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *protocolListener) Addr() net.Addr { return l.address }

func (l *protocolListener) Close() error {
	l.shut()
	return nil
}

// AcceptAll passes each of a listener's connections to handle, which must not block, until the listener is closed.
func AcceptAll(listener net.Listener, log *Log, handle func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			log.Warn("cannot accept a connection", "reason", err)
			time.Sleep(dial.MinPause) // The usual cause is that no file descriptor is free.
		default:
			handle(conn)
			runtime.Gosched() // Without yielding, the kernel's whole backlog would become goroutines at once.
		}
	}
}
