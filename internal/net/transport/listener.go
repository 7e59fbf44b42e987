package transport

import (
	"context"
	"net"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// Listeners divide the HTTP and gRPC connections that arrive at one address. Every connection has the methods
// Identity, Charge and CloseWrite.
type Listeners struct {
	// gRPC has one limit on the size of a server's messages, and only operators may send large ones. So their
	// connections, and all gRPC connections without TLS, go to OperatorGRPC instead of GRPC.
	HTTP, GRPC, OperatorGRPC *protocolListener
}

func newListeners(life context.Context, address net.Addr) Listeners {
	return Listeners{newProtocolListener(life, address), newProtocolListener(life, address), newProtocolListener(life, address)}
}

// choose returns the listener for a connection that began with some bytes.
func (l Listeners) choose(opening []byte, from trust.Identity) *protocolListener {
	switch {
	case string(opening) != http2Preface:
		return l.HTTP
	case from.Role.In(trust.Operator):
		return l.OperatorGRPC
	}
	return l.GRPC
}

// opened is a connection whose first bytes can be looked at before they are read.
type opened struct {
	net.Conn
	opening []byte // The bytes that sniff consumed. Read returns them first.
}

// sniff reads a connection's first bytes into c.opening. It stops once they are the HTTP/2 preface, or cannot become
// it.
func (c *opened) sniff() error {
	// The deadline is long because a peer may connect only to get a key for its datagrams, and then send nothing
	// until its idle timeout.
	if err := c.SetReadDeadline(time.Now().Add(2 * idleTimeout)); err != nil {
		return err
	}
	opening, size := make([]byte, len(http2Preface)), 0
	for size < len(opening) && strings.HasPrefix(http2Preface, string(opening[:size])) {
		n, err := c.Conn.Read(opening[size:])
		if err != nil {
			return err
		}
		size += n
	}
	c.opening = opening[:size]
	return c.SetReadDeadline(time.Time{})
}

func (c *opened) Read(p []byte) (int, error) {
	if len(c.opening) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.opening)
	c.opening = c.opening[n:]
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
