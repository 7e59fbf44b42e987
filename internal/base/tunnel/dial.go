package tunnel

import (
	"cmp"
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

// send sends a packet, and allows some time for answers.
func (c *caller) send(p packet, pause time.Duration) error {
	p.tunnel = c.id
	if p.form == formHello {
		p.stamp = time.Since(c.began)
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(pause)) // If the socket is closed, the write says so.
	_, err := c.socket.Write(p.encode())
	return err
}

// next returns the next answer of some form. A cookie must answer a hello that was sent after a time.
func (c *caller) next(want form, after time.Duration) (packet, error) {
	for buffer := make([]byte, headerBytes); ; {
		n, err := c.socket.Read(buffer)
		if err != nil {
			return packet{}, err
		}
		answer, _ := decode(buffer[:n]) // A malformed packet has no form.
		if answer.form == want && answer.tunnel == c.id && (want != formCookie || answer.stamp > after) {
			return answer, nil
		}
	}
}

// ask sends a packet, again after each pause, until it is answered in some form or maxRoundTrip has passed.
func (c *caller) ask(question packet, want form, pause time.Duration) (answer packet, err error) {
	for giveUp := time.Now().Add(maxRoundTrip); time.Now().Before(giveUp); {
		err = c.send(question, pause)
		if err == nil {
			answer, err = c.next(want, -1)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return answer, cmp.Or(err, c.socket.SetReadDeadline(time.Time{}))
}

// hello returns a cookie, and the round trip.
func (c *caller) hello(pause time.Duration) (cookie uint64, roundTrip time.Duration, err error) {
	answer, err := c.ask(packet{form: formHello}, formCookie, pause)
	return answer.number, min(max(time.Since(c.began)-answer.stamp, 0), maxRoundTrip), err
}

// greetUntilAnswered sends a hello after each pause, and calls sent each time, until some number of them have been answered. It
// fails if none is for maxRoundTrip.
func (c *caller) greetUntilAnswered(count int, pause time.Duration, sent func()) error {
	latest := time.Since(c.began) // Of the hellos that have been answered. A copy of an answer must not count.
	for heard := time.Now(); time.Since(heard) < maxRoundTrip; {
		sent()
		err := c.send(packet{form: formHello}, pause)
		for err == nil {
			var answer packet
			answer, err = c.next(formCookie, latest)
			if err == nil {
				latest, heard, count = answer.stamp, time.Now(), count-1
			}
			if count == 0 {
				return nil
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
	return os.ErrDeadlineExceeded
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
