package tunnel

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/entropy"
)

// caller is the side that dials, until its tunnel is open. Each has a socket of its own, as a TCP connection has.
type caller struct {
	socket net.Conn
	id     uint64
	began  time.Time
}

// newCaller returns a caller that sends from the same IP as a dialer of TCP. Its socket is closed when ctx ends, unless keep is called.
func newCaller(ctx context.Context, tcp net.Dialer, address string) (_ *caller, keep func() bool, _ error) {
	dialer := net.Dialer{Timeout: maxRoundTrip}
	if local, ok := tcp.LocalAddr.(*net.TCPAddr); ok {
		dialer.LocalAddr = &net.UDPAddr{IP: local.IP, Zone: local.Zone}
	}
	socket, err := dialer.DialContext(ctx, "udp", address)
	if err != nil {
		return nil, nil, err
	}
	return &caller{socket, entropy.Uint64(), time.Now()}, context.AfterFunc(ctx, func() { socket.Close() }), nil
}

// ask sends a packet, again after each pause, until it is answered in some form or maxRoundTrip has passed.
func (c *caller) ask(question packet, want form, pause time.Duration) (packet, error) {
	buffer, asked := make([]byte, headerBytes), time.Since(c.began)
	question.tunnel = c.id
	for giveUp := time.Now().Add(maxRoundTrip); time.Now().Before(giveUp); {
		if question.form == formHello {
			question.stamp = time.Since(c.began)
		}
		_, err := c.socket.Write(question.encode())
		_ = c.socket.SetReadDeadline(time.Now().Add(pause)) // If the socket is closed, the read says so.
		for err == nil {
			var n int
			n, err = c.socket.Read(buffer)
			answer, _ := decode(buffer[:n]) // A malformed packet has no form.
			if late := answer.form == formCookie && answer.stamp < asked; answer.form == want && answer.tunnel == c.id && !late {
				return answer, c.socket.SetReadDeadline(time.Time{})
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return packet{}, err
		}
	}
	return packet{}, os.ErrDeadlineExceeded
}

// hello returns a cookie, and the round trip.
func (c *caller) hello(pause time.Duration) (cookie uint64, roundTrip time.Duration, err error) {
	answer, err := c.ask(packet{form: formHello}, formCookie, pause)
	return answer.number, min(max(time.Since(c.began)-answer.stamp, 0), maxRoundTrip), err
}

// open makes a tunnel, which calls ended when it ends.
func open(ctx context.Context, tcp net.Dialer, address string, ended func()) (*Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, keep, err := newCaller(ctx, tcp, address)
	if err != nil {
		return nil, err
	}
	cookie, roundTrip, err := c.hello(dial.HedgeDelay)
	var ack packet
	if err == nil {
		ack, err = c.ask(packet{form: formOpen, number: cookie, stamp: roundTrip}, formAck, dial.HedgeDelay)
	}
	if err == nil && !keep() {
		err = ctx.Err()
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "udp", Addr: c.socket.RemoteAddr(), Err: err}
	}
	send := func(datagram []byte) { _, _ = c.socket.Write(datagram) } // A failure is the same as a loss on the way.
	conn := newConn(c.id, c.socket.LocalAddr(), c.socket.RemoteAddr(), roundTrip, send, func() { c.socket.Close(); ended() })
	conn.outFrom = ack.number
	go c.readFor(conn)
	return conn, nil
}

func (c *caller) readFor(conn *Conn) {
	for buffer := make([]byte, maxPacketBytes); ; {
		n, err := c.socket.Read(buffer)
		if err != nil {
			conn.update(func() { conn.end(err) })
			return
		}
		if p, err := decode(buffer[:n]); err == nil && p.tunnel == c.id {
			conn.receive(p)
		}
	}
}
