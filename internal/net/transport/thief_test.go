package transport

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

func TestOneServersKeyGetsFewLinksAndOneMessageHandledAtATime(t *testing.T) {
	authority, member := assert.Must(trust.OpenAuthority(t.TempDir())), listen(t, anyPort)
	dir := assert.Must(authority.Issue(trust.Identity{Role: trust.Store, Name: member.Address(), Expires: time.Now().Add(time.Hour)}))
	member.secure(trust.Store, assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler))))
	var handled, closed atomic.Int64
	member.receive = func([]Arrival) {
		handled.Add(1)
		<-t.Context().Done()
	}
	member.Start()

	thief := certified(t, authority, anyPort, trust.Server, "")
	const links = 20
	for range links {
		conn := assert.Must(tls.Dial("tcp", member.Address(), thief.credentials.Dialing(member.Address(), trust.Store)))
		defer conn.Close()
		assert.Must(conn.Write(frameOf(thief.Address(), []byte("load"))))
		go func() {
			io.Copy(io.Discard, conn)
			closed.Add(1)
		}()
	}
	await(t, "all but a few links are closed", func() bool { return closed.Load() >= links-4 && handled.Load() > 0 })
	if handled.Load() > 1 {
		t.Errorf("%d messages are being handled at once", handled.Load())
	}
}

// A member's certificate is good for any port of its host, so that it can be reached through a load balancer.
func TestAMembersKeyIsOfNoUseAtAServersAddressOnTheSameHost(t *testing.T) {
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	thief, starting := certified(t, authority, anyPort, trust.Store, "127.0.0.1:1"), certified(t, authority, anyPort, trust.Store, "")
	starting.Send(thief.Address(), nil)
	starting.awaitLog(t, "at the address of another process")
	if starting.keyring.Informed() {
		t.Error("the starting member has taken the thief's list of revoked keys")
	}
	await(t, "the same address is believed once it is listed as a member's", func() bool {
		starting.Follow([]ids.Address{ids.Address(thief.Address())})
		return starting.keyring.Informed()
	})
}

func TestStrangersThatPoseAsProcessesDelayNoHandshakeOfAKnownOne(t *testing.T) {
	authority, stuck := assert.Must(trust.OpenAuthority(t.TempDir())), make(chan string, 1)
	member := slowMember(t, authority, func(hello *tls.ClientHelloInfo) {
		if slices.Contains(hello.SupportedProtos, "h2") {
			stuck <- "a stranger's handshake"
			<-t.Context().Done()
		}
	})
	server := certified(t, authority, anyPort, trust.Server, "")
	server.Send(member.Address(), []byte("register"))
	member.expect(t, server, "register")

	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	conn, err := stranger.Dial("tcp", member.Address())
	if err != nil {
		lacking.Skip(t, "this machine has only one loopback address")
	}
	defer conn.Close()
	go tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", trust.ProcessHint}}).Handshake()
	next(t, stuck)

	restarted := certified(t, authority, anyPort, trust.Server, "")
	restarted.Send(member.Address(), []byte("register again"))
	member.expect(t, restarted, "register again")
}

func TestServersHandshakesDelayNoneOfAMember(t *testing.T) {
	authority, stuck := assert.Must(trust.OpenAuthority(t.TempDir())), make(chan string, 1)
	member := slowMember(t, authority, func(hello *tls.ClientHelloInfo) {
		if !slices.Contains(hello.SupportedProtos, memberHint) {
			select {
			case stuck <- "a server's handshake":
			default:
			}
			<-t.Context().Done()
		}
	})
	certified(t, authority, anyPort, trust.Server, "").Send(member.Address(), []byte("register"))
	next(t, stuck)

	peer := certified(t, authority, anyPort, trust.Store, "")
	peer.Send(member.Address(), []byte("heartbeat"))
	member.expect(t, peer, "heartbeat")
}

// A thief shows a server's certificate from many IPs, to make them all pass for processes'.
func TestOneKeyMakesFewIPsKnownAndNoneOnceItIsRevoked(t *testing.T) {
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	member, thief := certified(t, authority, anyPort, trust.Store, ""), certified(t, authority, anyPort, trust.Server, "")
	var ips []netip.Addr
	for last := range byte(20) {
		ip := netip.AddrFrom4([4]byte{127, 0, 1, 1 + last})
		config := thief.credentials.Dialing(member.Address(), trust.Store)
		config.NextProtos = []string{peerProtocol}
		conn, err := tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: ip.AsSlice()}}, "tcp", member.Address(), config)
		if err != nil {
			lacking.Skip(t, "this machine has only one loopback address")
		}
		assert.Must(conn.Read(make([]byte, 1)))
		conn.Close()
		ips = append(ips, ip)
	}
	favoured := func() (n int) {
		for _, ip := range ips {
			if member.chooseSlots(&tls.ClientHelloInfo{SupportedProtos: []string{trust.ProcessHint}}, ip) == member.handshakes.processes {
				n++
			}
		}
		return n
	}
	if n := favoured(); n < 1 || n > 2 {
		t.Errorf("one key has brought %d IPs into the processes' slot", n)
	}
	member.keyring.Revoke(time.Now(), []ids.RevokedKey{ticket.RevocationOf(assert.Must(thief.credentials.Self()))})
	if n := favoured(); n > 0 {
		t.Errorf("after the revocation, %d of the thief's IPs are still in the processes' slot", n)
	}
}
