package transport

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/share"
	"github.com/ledgerline/tso/internal/base/tunnel"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/internal/net/port"
)

// portWithoutTCP returns the address of a port that accepts only tunnels, and whose datagrams take a round trip to leave.
func portWithoutTCP(t *testing.T, roundTrip time.Duration, accept func(*tunnel.Conn)) string {
	// No other test uses this IP, so the TCP port is free too.
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 1, 251)})
	if err != nil {
		lacking.Skip(t, "this system has one loopback address: %v", err)
	}
	t.Cleanup(func() { socket.Close() })
	l := tunnel.NewListener(socket.LocalAddr(), func(datagram []byte, to netip.AddrPort) {
		time.AfterFunc(roundTrip, func() { _, _ = socket.WriteToUDPAddrPort(datagram, to) })
	}, accept)
	go func() {
		for buffer := make([]byte, 2048); ; {
			n, from, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			_ = l.Receive(buffer[:n], from, false)
		}
	}()
	return socket.LocalAddr().String()
}

func TestLargeMessageCrossesALongTunnel(t *testing.T) {
	t.Parallel()
	arrived, arrive := context.WithCancel(t.Context())
	defer arrive()
	address := portWithoutTCP(t, 250*time.Millisecond, func(conn *tunnel.Conn) {
		go func() {
			defer conn.Close()
			if _, err := readFrame(bufio.NewReader(conn)); err == nil {
				arrive()
			}
		}()
	})
	sender, payload := start(t, anyPort), make([]byte, 900<<10)
	rand.Read(payload)
	for began := time.Now(); arrived.Err() == nil; time.Sleep(maxQueuedAge) {
		if time.Since(began) > 2*patience {
			t.Fatal("the message never arrived")
		}
		if l := sender.link(address); l != nil {
			l.take() // Several copies in one batch would be given more time.
		}
		sender.Send(address, payload)
	}
}

func TestStrangersCannotEvictATunnelFromAKnownIP(t *testing.T) {
	if evicted := expectTunnelBesideStrangers(t, net.IPv4(127, 0, 0, 1)); evicted > 0 {
		t.Error("the tunnel had to compete with the strangers for its place")
	}
}

func TestStrangersCannotKeepOutATunnelFromAnUnknownIP(t *testing.T) {
	expectTunnelBesideStrangers(t, net.IPv4(127, 0, 1, 252))
}

// expectTunnelBesideStrangers demands a handshake through a tunnel from an IP, at a member that knows only 127.0.0.1.
// It returns how many strangers have lost their places.
func expectTunnelBesideStrangers(t *testing.T, from net.IP) int32 {
	t.Parallel()
	var evicted atomic.Int32
	authority, _, member := acquainted(t)
	for i := range port.StrangersMemory / port.ConnectionBytes { // Each holds a health check.
		member.pools.Strangers.Take(share.Party(strconv.Itoa(i)), func(bool) { evicted.Add(1) }).Grow(port.ConnectionBytes)
	}
	address := portWithoutTCP(t, 0, func(conn *tunnel.Conn) { member.accept(conn) })
	config := credentialsOf(authority, trust.Server, "127.0.0.1:1").Dialing(member.Address(), trust.Store)
	fallback, dialer := tunnel.NewFallback(t.Context(), nil), net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if conn, err := fallback.Connect(ctx, dialer, address); err == nil {
			err = tls.Client(conn, config).HandshakeContext(ctx)
			conn.Close()
			if err == nil {
				return evicted.Load()
			}
		}
	}
	t.Fatal("no handshake got through a tunnel")
	return 0
}

// A process opens a second tunnel by itself if the first takes 200 ms, as it does on a long path.
func TestSecondTunnelFromAnUnknownIPDoesNotEvictTheFirstAmongStrangers(t *testing.T) {
	if knownbug.Expect(t, `the first tunnel lost its place`) {
		return
	}
	_, _, member := acquainted(t)
	accepted := make(chan *tunnel.Conn, 1024)
	address := portWithoutTCP(t, 0, func(conn *tunnel.Conn) { accepted <- conn })
	fallback, dialer := tunnel.NewFallback(t.Context(), nil), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, 252)}}
	for ; len(accepted) < 2; time.Sleep(100 * time.Millisecond) {
		if conn, err := fallback.Connect(t.Context(), dialer, address); err == nil {
			defer conn.Close()
		}
	}
	for i := range port.StrangersMemory / port.ConnectionBytes { // Each holds a health check.
		member.pools.Strangers.Take(share.Party(strconv.Itoa(i)), func(bool) {}).Grow(port.ConnectionBytes)
	}
	first := member.pools.AddStranger(<-accepted, "newcomer", false)
	defer first.Close()
	second := member.pools.AddStranger(<-accepted, "newcomer", false)
	defer second.Close()
	if first.Open.Err() != nil {
		t.Error("the first tunnel lost its place, and the idle health checks kept theirs")
	}
}
