package transport

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"
)

const (
	minDialPause = 20 * time.Millisecond // The time from the start of one dial to the next. It doubles while dials fail.
	maxDialPause = 160 * time.Millisecond

	quickDialTimeout = 200 * time.Millisecond
	longDialTimeout  = 3 * time.Second
)

// dialerFrom returns a dialer that dials from the listening IP, if there is just one, so that a firewall sees one
// address for each process.
func dialerFrom(local *net.TCPAddr) net.Dialer {
	dialer := net.Dialer{
		KeepAlive: -1, // Idle links are closed, not probed.
		Control: func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) { tuneLink(int(fd)) })
		},
	}
	if !local.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: local.IP, Zone: local.Zone}
	}
	return dialer
}

// dial is a hedged connect: it races one attempt with a long timeout against a series with short timeouts.
//
// The kernel waits a second or more to repeat a lost SYN, so the long attempt alone would be slow to notice that a
// partition has healed. The short attempts alone would never succeed on a network with a long round trip.
func (e *Endpoint) dial(address netip.AddrPort) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(e.life, longDialTimeout)
	defer cancel()
	connect := func(ctx context.Context) (*net.TCPConn, error) {
		conn, err := e.dialer.DialContext(ctx, "tcp", address.String())
		tcp, _ := conn.(*net.TCPConn)
		return tcp, err
	}

	quick := make(chan *net.TCPConn, 1)
	go func() {
		defer close(quick)
		for ticks := time.Tick(quickDialTimeout); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			attempt, stop := context.WithTimeout(ctx, quickDialTimeout)
			conn, err := connect(attempt)
			stop()
			if err == nil {
				quick <- conn
				cancel()
				return
			}
		}
	}()

	conn, err := connect(ctx)
	cancel()
	if winner := <-quick; winner != nil {
		if conn != nil {
			conn.Close()
		}
		return winner, nil
	}
	return conn, err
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
