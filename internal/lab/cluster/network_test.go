package cluster

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/lacking"
)

const (
	patience = 10 * time.Second       // For what must arrive.
	silence  = 300 * time.Millisecond // For what must not.
)

// echoer answers TCP and UDP behind a proxy.
type echoer struct {
	address string
	ip      net.IP
	heard   chan string // Its datagrams.
}

func startEchoers(t *testing.T) (n *Network, a, b echoer) {
	n = newNetwork()
	t.Cleanup(n.close)
	return n, startEchoer(t, n), startEchoer(t, n)
}

func startEchoer(t *testing.T, n *Network) echoer {
	var free ports
	t.Cleanup(free.release)
	address := must(free.take(0, 0))
	listen, err := n.attach(address)
	if errors.Is(err, ErrNoNetwork) {
		lacking.Skip(t, "%v", err)
	}
	tcp, udp := must(net.Listen("tcp", must(listen, err))), must(net.ListenPacket("udp", listen))
	t.Cleanup(func() { tcp.Close(); udp.Close() })
	e := echoer{address, netip.MustParseAddrPort(listen).Addr().AsSlice(), make(chan string, 100)}
	go func() {
		for conn, err := tcp.Accept(); err == nil; conn, err = tcp.Accept() {
			go func() { io.Copy(conn, conn); conn.Close() }()
		}
	}()
	go func() {
		for buffer := make([]byte, 100); ; {
			size, sender, err := udp.ReadFrom(buffer)
			if err != nil {
				return
			}
			e.heard <- string(buffer[:size])
			udp.WriteTo(buffer[:size], sender)
		}
	}()
	return e
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// dialFrom connects from an IP, or as a client if that is nil.
func dialFrom(t *testing.T, network string, from net.IP, to echoer) net.Conn {
	dialer := net.Dialer{LocalAddr: map[string]net.Addr{"tcp": &net.TCPAddr{IP: from}, "udp": &net.UDPAddr{IP: from}}[network]}
	conn := must(dialer.Dial(network, to.address))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func expectEcho(t *testing.T, conn net.Conn, send, want string) {
	t.Helper()
	if send != "" {
		must(conn.Write([]byte(send)))
	}
	conn.SetReadDeadline(time.Now().Add(patience))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("over %s, read %q, %v; want %q", conn.LocalAddr().Network(), got, err, want)
	}
}

func expectSilence(t *testing.T, conn net.Conn, send string) {
	t.Helper()
	must(conn.Write([]byte(send)))
	conn.SetReadDeadline(time.Now().Add(silence))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("over a cut %s path, read returned %v; want silence", conn.LocalAddr().Network(), err)
	}
}

func TestCutIsSilentSparesOthersAndHeals(t *testing.T) {
	n, a, b := startEchoers(t)
	tcp, udp := dialFrom(t, "tcp", a.ip, b), dialFrom(t, "udp", a.ip, b)
	expectEcho(t, tcp, "before", "before")
	expectEcho(t, udp, "before", "before")

	heal := n.Cut([]string{a.address}, []string{b.address})
	expectSilence(t, tcp, "during")
	expectSilence(t, udp, "during")
	expectEcho(t, dialFrom(t, "tcp", nil, b), "client", "client")
	expectEcho(t, dialFrom(t, "udp", nil, b), "client", "client")

	heal()
	expectEcho(t, tcp, "", "during")
	expectEcho(t, udp, "healed", "healed")
}

func TestOneWayCutDeliversTheRequestAndLosesTheReply(t *testing.T) {
	n, a, _ := startEchoers(t)
	n.CutOneWay([]string{a.address}, []string{Clients})
	expectSilence(t, dialFrom(t, "udp", nil, a), "request")
	if got := <-a.heard; got != "request" {
		t.Fatalf("the process heard %q", got)
	}
}

func TestOverlappingFaultsHealOneByOne(t *testing.T) {
	n, a, _ := startEchoers(t)
	udp := dialFrom(t, "udp", nil, a)
	first, second := n.Isolate(a.address), n.Isolate(Clients)
	first()
	expectSilence(t, udp, "first")
	second()
	expectEcho(t, udp, "second", "second")
}

func TestDelayHoldsBothProtocols(t *testing.T) {
	n, a, _ := startEchoers(t)
	n.Impair([]string{Clients}, []string{a.address}, Condition{Delay: silence})
	for _, network := range []string{"tcp", "udp"} {
		start := time.Now()
		expectEcho(t, dialFrom(t, network, nil, a), "slow", "slow")
		if took := time.Since(start); took < silence {
			t.Errorf("an echo over %s took %v; want at least %v", network, took, silence)
		}
	}
}
