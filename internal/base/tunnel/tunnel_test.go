package tunnel

import (
	"bytes"
	"context"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// pair returns the ends of a tunnel whose packets each arrive after every delay that network gives.
func pair(t *testing.T, roundTrip time.Duration, network func() []time.Duration) (a, b *Conn) {
	to := func(c **Conn) func([]byte) {
		return func(datagram []byte) {
			for _, delay := range network() {
				time.AfterFunc(delay, func() { (*c).receive(assert.Must(decode(datagram))) })
			}
		}
	}
	a, b = newConn(1, nil, nil, roundTrip, to(&b), func() {}), newConn(1, nil, nil, roundTrip, to(&a), func() {})
	t.Cleanup(func() { a.Close(); b.Close() })
	return a, b
}

func steady(delay time.Duration) func() []time.Duration {
	return func() []time.Duration { return []time.Duration{delay} }
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	_, _ = mathrand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func expectEcho(t *testing.T, conn net.Conn, size int) {
	t.Helper()
	sent, got := randomBytes(size), make([]byte, size)
	go conn.Write(sent)
	if n, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d of %d bytes came back, with error %v; intact: %v", n, size, err, bytes.Equal(got[:n], sent[:n]))
	}
}

func TestBytesArriveInOrderThoughPacketsAreLostRepeatedAndReordered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := pair(t, 0, func() []time.Duration {
			copies := []int{0, 1, 1, 1, 1, 1, 1, 2}[mathrand.N(8)]
			return []time.Duration{mathrand.N(5 * time.Millisecond), mathrand.N(50 * time.Millisecond)}[:copies]
		})
		go io.Copy(b, b)
		expectEcho(t, a, 2<<20)
	})
}

func TestTunnelCrossesTheLongestPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := pair(t, maxRoundTrip, steady(maxRoundTrip/2))
		go io.Copy(b, b)
		expectEcho(t, a, 1<<20)
	})
}

func TestWriterWaitsForASlowReaderThoughTheNewsOfItsReadingIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cut atomic.Bool
		a, b := pair(t, 0, func() []time.Duration {
			if cut.Load() {
				return nil
			}
			return []time.Duration{time.Millisecond}
		})
		a.SetWriteDeadline(time.Now().Add(time.Minute))
		if n, err := a.Write(make([]byte, 2*BufferBytes)); n != BufferBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("with no reader, Write = %d, %v; want %d and a timeout", n, err, BufferBytes)
		}
		cut.Store(true)
		assert.Must(io.ReadFull(b, make([]byte, BufferBytes)))
		cut.Store(false)
		a.SetWriteDeadline(time.Time{})
		go io.Copy(b, b)
		expectEcho(t, a, 100)
	})
}

func TestTunnelFailsSoonInAPartitionAndNeverWhileIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := pair(t, 0, func() []time.Duration { return nil })
		time.Sleep(time.Hour)
		assert.Must(a.Write([]byte{1}))
		began := time.Now()
		if _, err := a.Read(make([]byte, 1)); err != errStalled || time.Since(began) > 2*stallTimeout {
			t.Fatalf("Read = %v after %v; want %v", err, time.Since(began), errStalled)
		}
	})
}

func TestLastWordsAreReadBeforeTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := pair(t, 0, steady(time.Millisecond))
		assert.Must(a.Write([]byte("refused")))
		time.Sleep(time.Microsecond)
		a.Close()
		time.Sleep(time.Second)
		if got, err := io.ReadAll(b); string(got) != "refused" || err != nil {
			t.Fatalf("ReadAll = %q, %v", got, err)
		}
	})
}

func TestForgedSourceGetsNoTunnelAndNoLargerAnswer(t *testing.T) {
	forger, victim := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")
	var answer packet
	accepted := 0
	l := NewListener(nil, func(datagram []byte, _ netip.AddrPort) {
		answer = assert.Must(decode(datagram))
		if len(datagram) > headerBytes {
			t.Errorf("an answer has %d bytes", len(datagram))
		}
	}, func(*Conn) { accepted++ })
	assert.NoError(l.Receive(packet{form: formHello, tunnel: 7}.encode(), forger, false))
	opening := packet{form: formOpen, tunnel: 7, number: answer.number}.encode()
	for _, step := range []struct {
		from netip.AddrPort
		want int
	}{{victim, 0}, {forger, 1}, {forger, 1}} {
		assert.NoError(l.Receive(opening, step.from, false))
		if accepted != step.want {
			t.Fatalf("after a cookie from %v, %d tunnels are open; want %d", step.from, accepted, step.want)
		}
	}
	opening[1]++
	if err := l.Receive(opening, forger, false); err != errVersion {
		t.Errorf("a packet of a later version got %v", err)
	}
}

func TestLateCopiesOfAClosedTunnelsPacketsDeliverNothing(t *testing.T) {
	from := netip.MustParseAddrPort("192.0.2.1:1")
	var answer packet
	var conn *Conn
	l := NewListener(nil, func(datagram []byte, _ netip.AddrPort) { answer = assert.Must(decode(datagram)) }, func(c *Conn) { conn = c })
	receive := func(p packet) packet {
		assert.NoError(l.Receive(p.encode(), from, false))
		return p
	}
	receive(packet{form: formHello, tunnel: 7})
	opening := receive(packet{form: formOpen, tunnel: 7, number: answer.number})
	data := receive(packet{form: formData, tunnel: 7, number: answer.number, data: []byte("once")})
	closing := receive(packet{form: formClose, tunnel: 7})
	if got := assert.Must(io.ReadAll(conn)); string(got) != "once" {
		t.Fatalf("the tunnel delivered %q", got)
	}
	for _, p := range []packet{opening, data, closing} {
		receive(p)
	}
	if got := assert.Must(io.ReadAll(conn)); len(got) > 0 {
		t.Errorf("the copies delivered %q", got)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(byte(formData), uint64(1<<64-1), uint64(0), int64(0), []byte("x"))
	f.Add(byte(formAck), uint64(2), uint64(1<<64-1), int64(-1<<63), []byte{})
	f.Fuzz(func(t *testing.T, kind byte, number, held uint64, stamp int64, data []byte) {
		_, _ = decode(data)
		c := newConn(1, nil, nil, time.Duration(stamp), func([]byte) {}, func() {})
		defer c.Close()
		assert.Must(c.Write(make([]byte, 3*segmentBytes)))
		c.receive(packet{form(kind), 1, number, held, time.Duration(stamp), data})
	})
}

// echoPort is a port that echoes tunnels, and refuses TCP until letTCPThrough.
type echoPort struct {
	address   string
	datagrams atomic.Int64
	deaf      atomic.Bool
	delay     atomic.Int64 // Of each datagram that it sends.
}

func newEchoPort(t *testing.T) *echoPort {
	// No other test uses this IP, so the TCP port is free too.
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 1, 252)})
	if err != nil {
		socket = assert.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	}
	t.Cleanup(func() { socket.Close() })
	p := &echoPort{address: socket.LocalAddr().String()}
	send := func(datagram []byte, to netip.AddrPort) {
		write := func() { _, _ = socket.WriteToUDPAddrPort(datagram, to) }
		if delay := p.delay.Load(); delay > 0 {
			time.AfterFunc(time.Duration(delay), write)
		} else {
			write()
		}
	}
	l := NewListener(socket.LocalAddr(), send, func(c *Conn) { go io.Copy(c, c) })
	go func() {
		for buffer := make([]byte, maxPacketBytes); ; {
			n, from, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			p.datagrams.Add(1)
			if !p.deaf.Load() {
				_ = l.Receive(buffer[:n], from, false)
			}
		}
	}()
	return p
}

func (p *echoPort) letTCPThrough(t *testing.T) {
	listener := assert.Must(net.Listen("tcp", p.address))
	t.Cleanup(func() { listener.Close() })
}

// connectWithin makes attempts until one succeeds, or returns nil.
func connectWithin(t *testing.T, limit time.Duration, f *Fallback, address string) net.Conn {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if conn, err := f.Connect(ctx, net.Dialer{}, address); err == nil {
			t.Cleanup(func() { conn.Close() })
			return conn
		}
	}
	return nil
}

func TestTunnelStandsInForTCPUntilThatReturns(t *testing.T) {
	t.Parallel()
	p, f := newEchoPort(t), NewFallback(t.Context(), nil)
	conn, isTunnel := connectWithin(t, time.Minute, f, p.address).(*Conn)
	if !isTunnel {
		t.Fatal("there is no tunnel to a port that refuses TCP")
	}
	expectEcho(t, conn, 100<<10)
	p.letTCPThrough(t)
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(make([]byte, 1)); err != net.ErrClosed {
		t.Fatalf("after TCP returned, the tunnel's Read = %v", err)
	}
	if _, isTCP := connectWithin(t, time.Minute, f, p.address).(*net.TCPConn); !isTCP {
		t.Fatal("the next connection is not TCP's")
	}
}

func TestProcessThatReturnsIsReachedByTCP(t *testing.T) {
	t.Parallel()
	p, f := newEchoPort(t), NewFallback(t.Context(), func(string) { t.Error("TCP was taken for blocked") })
	p.deaf.Store(true)
	began := time.Now()
	if connectWithin(t, 2*time.Second, f, p.address) != nil {
		t.Fatal("a silent process was reached")
	}
	if sent := p.datagrams.Load(); sent > 1+int64(time.Since(began)/suspectAfter) {
		t.Errorf("a silent process was sent %d datagrams in %v", sent, time.Since(began))
	}
	p.letTCPThrough(t)
	p.deaf.Store(false)
	time.Sleep(stallTimeout + 2*trials*trialInterval) // Time for a verdict.
	if _, isTCP := connectWithin(t, time.Minute, f, p.address).(*net.TCPConn); !isTCP {
		t.Fatal("the connection is not TCP's")
	}
}

// After a restart of the store, a call can wait for three paths in turn: between members, to a server, and the forwarder's.
func TestThreeLongPathsInTurnGetTunnelsWithinTenSeconds(t *testing.T) {
	t.Parallel()
	f, deadline := NewFallback(t.Context(), nil), time.Now().Add(10*time.Second)
	for i := range 3 {
		p := newEchoPort(t)
		p.delay.Store(int64(300 * time.Millisecond))
		if connectWithin(t, time.Until(deadline), f, p.address) == nil {
			t.Fatalf("no tunnel on path %d within 10 s", i+1)
		}
	}
}

// A restarted server serves nothing until it has a view of every tenant.
func TestMegabytesCrossALongPathWithinTenSeconds(t *testing.T) {
	if knownbug.Expect(t, `bytes came back, with error i/o timeout`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		a, b := pair(t, 200*time.Millisecond, steady(100*time.Millisecond))
		go io.Copy(b, b)
		a.SetReadDeadline(time.Now().Add(10 * time.Second))
		expectEcho(t, a, 5<<20)
	})
}
