package udp

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/faulty"
)

func TestAReplyLeavesFromTheIPThatWasAsked(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	port := assert.Must(Listen(&net.UDPAddr{Port: 7101}, []byte{'P'}, 1))
	defer port[0].Close()
	defer port[1].Close()
	// These come after the port is bound, as a floating IP does.
	for _, ip := range []string{"198.18.0.50/24", "198.19.7.1/24", "fd09::1/64", "fd77::1/64"} {
		assert.NoError(exec.Command("ip", "address", "add", ip, "dev", "lo").Run())
	}
	awaitLocalRoute("fd09::1", "lo")
	awaitLocalRoute("fd77::1", "lo")
	for from, askedInTurn := range map[string][]string{
		faulty.BridgeHost: {"198.19.7.1", faulty.BridgeHost, "198.18.0.50"}, "127.0.0.1": {"127.0.0.2"}, "fd09::1": {"fd77::1", "fd09::1"},
	} {
		client := assert.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(from)}))
		defer client.Close()
		assert.NoError(client.SetDeadline(time.Now().Add(time.Minute)))
		for _, ip := range askedInTurn {
			asked, in, out := netip.AddrPortFrom(netip.MustParseAddr(ip), 7101), new(Batch), new(Batch)
			assert.Must(client.WriteToUDPAddrPort([]byte("?"), asked))
			assert.NoError(port[1].Read(in))
			out.Add([]byte("batch"), in.Packets[0].Peer)
			port[0].Write(out) // Any socket of the port may answer.
			assert.NoError(port[1].WriteTo([]byte("alone"), in.Packets[0].Peer))
			for range 2 {
				if _, got, err := client.ReadFromUDPAddrPort(make([]byte, 10)); err != nil || got != asked {
					t.Errorf("%s asked at %v, and was answered from %v: %v", from, asked, got, err)
				}
			}
		}
	}
}

// awaitLocalRoute waits for the route of a new IPv6 address. The kernel adds it later, and a packet that is sent before that is lost.
func awaitLocalRoute(ip, link string) {
	for len(assert.Must(exec.Command("ip", "-6", "route", "show", "table", "local", ip, "dev", link).Output())) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// BenchmarkEcho gives the cost of a request and its reply at both ends, with and without a choice of sources.
func BenchmarkEcho(b *testing.B) {
	for _, everyIP := range []bool{false, true} {
		b.Run(fmt.Sprint("everyIP=", everyIP), func(b *testing.B) {
			client, local := assert.Must(Open()), &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}
			defer client.Close()
			if everyIP {
				local.IP = nil
			}
			server := assert.Must(Listen(local, nil, 1))[0]
			defer server.Close()
			to, in, out := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(server.local.Port)), new(Batch), new(Batch)
			for b.Loop() {
				out.Add(append(out.Room(), '?'), to)
				client.Write(out)
				assert.NoError(server.Read(in))
				out.Add(in.Packets[0].Data, in.Packets[0].Peer)
				server.Write(out)
				assert.NoError(client.Read(in))
			}
		})
	}
}

// Every link has the same prefix, so the route does not say which one a peer is on.
func TestALinkLocalPeerIsReachedOnItsOwnLink(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	links := []string{"link1", "link2"}
	for _, link := range links {
		setup := exec.Command("ip", "-batch", "-")
		setup.Stdin = strings.NewReader(fmt.Sprintf("link add %s up type bridge\naddress add fe80::1/64 dev %[1]s nodad\n", link))
		assert.NoError(setup.Run())
		awaitLocalRoute("fe80::1", link)
	}
	port := assert.Must(Listen(&net.UDPAddr{Port: 7101}, nil, 1))[0]
	defer port.Close()
	for _, link := range links {
		ip, in := netip.MustParseAddr("fe80::1%"+link), new(Batch)
		client := assert.Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 7102))))
		defer client.Close()
		assert.NoError(client.SetDeadline(time.Now().Add(10 * time.Second)))
		assert.Must(client.WriteToUDPAddrPort([]byte("?"), netip.AddrPortFrom(ip, 7101)))
		assert.NoError(port.Read(in))
		assert.NoError(port.WriteTo([]byte("!"), in.Packets[0].Peer))
		if _, err := client.Read(make([]byte, 1)); err != nil || in.Packets[0].Peer.Addr() != ip {
			t.Errorf("%v asked, and %v was answered: %v", ip, in.Packets[0].Peer, err)
		}
	}
}
