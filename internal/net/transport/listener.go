package transport

import (
	"context"
	"net"
	"time"
)

// acceptTimeout is how long a connection waits for a server to call Accept.
const acceptTimeout = 5 * time.Second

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

// offer hands conn to Accept. It closes conn if the listener is closed, or if acceptTimeout passes.
func (l *protocolListener) offer(conn net.Conn) {
	select {
	case l.arrivals <- conn:
		return
	case <-l.open.Done():
	case <-time.After(acceptTimeout):
	}
	conn.Close()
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
