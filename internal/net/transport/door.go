package transport

import (
	"context"
	"net"
	"time"
)

// admitTimeout bounds the wait at a door that no server attends.
const admitTimeout = 5 * time.Second

// door is a net.Listener for one protocol's share of the port. Closing it leaves the others open.
type door struct {
	address  net.Addr
	arrivals chan net.Conn
	open     context.Context
	shut     context.CancelFunc
}

func newDoor(life context.Context, address net.Addr) *door {
	open, shut := context.WithCancel(life)
	return &door{address: address, arrivals: make(chan net.Conn), open: open, shut: shut}
}

// admit hands conn to Accept, or closes it.
func (d *door) admit(conn net.Conn) {
	select {
	case d.arrivals <- conn:
		return
	case <-d.open.Done():
	case <-time.After(admitTimeout):
	}
	conn.Close()
}

func (d *door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.arrivals:
		return conn, nil
	case <-d.open.Done():
		return nil, net.ErrClosed
	}
}

func (d *door) Addr() net.Addr { return d.address }

func (d *door) Close() error {
	d.shut()
	return nil
}
