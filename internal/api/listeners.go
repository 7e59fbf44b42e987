package api

import (
	"net"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// branch is a listener for some of another listener's connections. Closing it closes the other.
type branch struct {
	net.Listener
	arrivals chan net.Conn
	err      error // Why arrivals was closed.
}

// splitOperators divides a listener's connections between operators and everyone else.
func splitOperators(all net.Listener) (operators, others *branch) {
	operators, others = &branch{Listener: all, arrivals: make(chan net.Conn)}, &branch{Listener: all, arrivals: make(chan net.Conn)}
	go func() {
		for {
			conn, err := all.Accept()
			switch {
			case err != nil:
				operators.end(err)
				others.end(err)
				return
			case peerOfConn(conn).Role.In(trust.Operator):
				operators.arrivals <- conn
			default:
				others.arrivals <- conn
			}
		}
	}()
	return operators, others
}

func (b *branch) end(err error) {
	b.err = err
	close(b.arrivals)
}

func (b *branch) Accept() (net.Conn, error) {
	if conn, ok := <-b.arrivals; ok {
		return conn, nil
	}
	return nil, b.err
}

// Close also closes any connection that was on its way to Accept.
func (b *branch) Close() error {
	go func() {
		for conn := range b.arrivals {
			conn.Close()
		}
	}()
	return b.Listener.Close()
}
