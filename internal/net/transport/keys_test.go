package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/port"
	"github.com/ledgerline/tso/internal/net/udp"
)

// certified returns a running peer with a certificate for its address, or for a name if one is given.
func certified(t *testing.T, by *trust.Authority, address string, role trust.Role, name string) *peer {
	p := listen(t, address)
	if name == "" {
		name = p.Address()
	}
	dir := assert.Must(by.Issue(trust.Identity{Role: role, Name: name, Expires: time.Now().Add(time.Hour)}))
	p.secure(role, assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler))))
	p.Start()
	return p
}

func (p *peer) secure(role trust.Role, credentials *trust.Credentials) {
	p.credentials, p.keyring = credentials, ticket.NewKeyring(role, ticket.DefaultLife, &credentials.Revoked)
}

// acquainted returns a server that has a key for a member.
func acquainted(t *testing.T) (authority *trust.Authority, server, member *peer) {
	authority = assert.Must(trust.OpenAuthority(t.TempDir()))
	server, member = certified(t, authority, anyPort, trust.Server, ""), certified(t, authority, anyPort, trust.Store, "")
	server.post(member.Address(), []byte("hello"))
	if got := next(t, member.inbox); got != server.Address()+" hello" {
		t.Fatalf("got %q", got)
	}
	return authority, server, member
}

// hears hands p a datagram, and reports whether it was delivered.
func (p *peer) hears(datagram []byte) bool {
	arrivals, _ := p.appendDatagram(nil, udp.Packet{Data: bytes.Clone(datagram)})
	p.deliver(arrivals)
	select {
	case <-p.inbox:
		return true
	default:
		return false
	}
}

func TestAPeersDatagramCountsOnceAndOnlyAsItWasSent(t *testing.T) {
	_, server, member := acquainted(t)
	key, frame := server.keys.to(member.Address()), frameOf(server.Address(), []byte("renew"))
	early, encrypted := encryptCopy(key, frame), encryptCopy(key, frame)
	for bit := 8; bit < 8*len(encrypted); bit++ {
		altered := bytes.Clone(encrypted)
		if altered[bit/8] ^= 1 << (bit % 8); member.hears(altered) || member.hears(encrypted[:bit/8]) {
			t.Fatalf("damage at bit %d went unnoticed", bit)
		}
	}
	for _, try := range []struct {
		name     string
		to       *peer
		datagram []byte
		heard    bool
	}{
		{"plain", member, frame, false},
		{"reflected", server, encrypted, false},
		{"in another's name", member, encryptCopy(key, frameOf("127.0.0.1:1", []byte("renew"))), false},
		{"as it was sent", member, encrypted, true},
		{"replayed", member, encrypted, false},
		{"overtaken", member, early, true},
		{"overtaken and replayed", member, early, false},
	} {
		if try.to.hears(try.datagram) != try.heard {
			t.Errorf("%s: heard = %t", try.name, !try.heard)
		}
	}
	for range 2 * replayWindow {
		member.hears(encryptCopy(key, frame))
	}
	if member.hears(encrypted) {
		t.Error("heard a replay from long ago")
	}
}

// Under one nonce, equal frames would have equal ciphertexts, and different frames would give away the means to forge.
func TestAPeerRestoredFromASnapshotRepeatsNoNonce(t *testing.T) {
	material, frame := bytes.Repeat([]byte{7}, 40), frameOf("a:1", []byte("renew"))
	original, restored := keyFrom(material, trust.Identity{}), keyFrom(material, trust.Identity{})
	if bytes.Equal(encryptCopy(original, frame), encryptCopy(restored, frame)) {
		t.Error("two copies of a key encrypted under the same nonce")
	}
}

func TestALinkSpeaksOnlyForTheAddressInItsCertificate(t *testing.T) {
	authority, server, member := acquainted(t)
	// The first is a server on the same host, and the second a client that has been given the right name.
	for _, impostor := range []*peer{certified(t, authority, anyPort, trust.Server, server.Address()), certified(t, authority, anyPort, trust.Client, "")} {
		dialing := impostor.credentials.Dialing(member.Address(), trust.Store)
		conn := assert.Must(tls.Dial("tcp", member.Address(), dialing))
		conn.Write(frameOf(impostor.Address(), []byte("proposal")))
		expectHangUp(t, conn)
	}
	plain := assert.Must(net.Dial("tcp", member.Address()))
	plain.Write(frameOf(server.Address(), []byte("proposal")))
	expectHangUp(t, plain)
	if len(member.inbox) > 0 {
		t.Errorf("delivered %q", <-member.inbox)
	}
}

func TestOnlyAMemberThatAProcessHasDialledInformsIt(t *testing.T) {
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	server, other := certified(t, authority, anyPort, trust.Server, ""), certified(t, authority, anyPort, trust.Server, "")
	member := listen(t, anyPort)
	_, port, _ := net.SplitHostPort(member.Address())
	member.advertise = "localhost:" + port
	member.secure(trust.Store, credentialsOf(authority, trust.Store, member.Address()))
	member.Start()
	member.Send(server.Address(), []byte("hello"))
	server.expect(t, member, "hello")
	server.Send(other.Address(), []byte("hello"))
	other.expect(t, server, "hello")
	if heard := server.names.Candidates(member.Address()); server.keyring.Informed() || heard != nil {
		t.Fatalf("informed: %t; would seek the caller at %v", server.keyring.Informed(), heard)
	}

	server.Send(member.Address(), nil)
	await(t, "the server is informed", server.keyring.Informed)
	member.keyring.Revoke(time.Now(), []ids.RevokedKey{{Key: 7, Until: time.Now().Add(time.Hour).UnixMilli()}})
	await(t, "the server hears of a revocation", func() bool { return server.credentials.Revoked.Has(7) })
	server.Send(member.Address(), []byte("register"))
	member.expect(t, server, "register") // And not the empty message.
}

func TestOnlyAMembersRefusalStopsTheIssueOfTickets(t *testing.T) {
	authority, server, member := acquainted(t)
	shunned := certified(t, authority, anyPort, trust.Store, "")
	refusedBy := func(p *peer) error {
		p.keyring.Revoke(time.Now(), []ids.RevokedKey{ticket.RevocationOf(assert.Must(shunned.credentials.Self()))})
		if (&link{Endpoint: shunned.Endpoint, peer: p.Address()}).connect() != nil {
			t.Fatal("a revoked certificate got a link")
		}
		_, err := shunned.keyring.Issue(time.Now(), trust.Identity{Expires: time.Now().Add(time.Hour)})
		return err
	}
	if err := refusedBy(server); err != nil {
		t.Errorf("after a server's refusal: %v", err)
	}
	if err := refusedBy(member); err != ticket.ErrShunned {
		t.Errorf("after a member's refusal: %v", err)
	}
}

func expectHangUp(t *testing.T, conn net.Conn) {
	t.Helper()
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read: %v; want the connection closed", err)
	}
}

func TestKeysOutliveTheirLink(t *testing.T) {
	_, server, member := acquainted(t)
	server.mu.Lock()
	delete(server.links, member.Address())
	server.mu.Unlock()
	server.dialer.Control = func(string, string, syscall.RawConn) error { return errors.New("TCP is cut") }
	server.post(member.Address(), []byte("renew"))
	if got := next(t, member.inbox); !strings.HasSuffix(got, "renew") {
		t.Errorf("got %q", got)
	}
}

// untilHeard posts datagrams repeatedly, as a server does with renewals, until one is delivered and the condition
// holds.
func untilHeard(t *testing.T, from, to *peer, so func() bool) {
	for began := time.Now(); len(to.inbox) == 0 || !so(); time.Sleep(time.Millisecond) {
		if from.post(to.Address(), []byte("renew")); time.Since(began) > patience {
			t.Fatal("never heard")
		}
	}
}

func TestARestartedPeerGetsANewKeyWithoutAskingForOne(t *testing.T) {
	authority, server, member := acquainted(t)
	must(t, member.Close())
	restarted, began := certified(t, authority, member.Address(), trust.Store, ""), time.Now()
	untilHeard(t, server, restarted, func() bool { return true })
	t.Log("heard after", time.Since(began))
}

func TestAnAgeingKeyIsReplacedWhileStillInUse(t *testing.T) {
	_, server, member := acquainted(t)
	old := server.keys.to(member.Address())
	old.sent.Store(maxCount)
	untilHeard(t, server, member, func() bool { return server.keys.to(member.Address()) != old })
	if _, _, err := member.keys.decrypt(encryptCopy(old, nil)); err != nil {
		t.Errorf("a late datagram under the old key: %v", err)
	}
}

func TestAFloodOfUnauthenticatedConnectionsKeepsNoPeerOut(t *testing.T) {
	_, server, member := acquainted(t)
	bystander := member.pools.AddStranger(new(net.TCPConn), "192.0.2.2", false) // These connections have no file descriptors.
	defer bystander.Close()
	bystander.Expiry.Stop() // The flood may take long on a slow machine.
	for range port.MaxConnections {
		defer member.pools.AddStranger(new(net.TCPConn), "192.0.2.1", false).Close()
	}
	if bystander.Open.Err() != nil {
		t.Error("the flood turned someone out")
	}
	old := server.keys.to(member.Address())
	server.rekey(member.Address())
	untilHeard(t, server, member, func() bool { return server.keys.to(member.Address()) != old })
}

func FuzzEncryptedDatagram(f *testing.F) {
	material, frame := bytes.Repeat([]byte{7}, 40), frameOf("a:1", []byte("renew"))
	from := trust.Identity{Name: "a:1", Expires: time.Now().Add(time.Hour)}
	f.Add(encryptCopy(keyFrom(material, from), frame))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		ks := newKeys()
		ks.addIncoming(keyFrom(material, from))
		if got, _, err := ks.decrypt(bytes.Clone(datagram)); err == nil && !bytes.Equal(got, frame) {
			t.Fatalf("forged %x", got)
		}
	})
}

func encryptCopy(k *key, frame []byte) []byte {
	return k.encrypt(append(make([]byte, encryptedHeadBytes), frame...))
}

func TestARevokedPeersDatagramKeysAreUnusable(t *testing.T) {
	material, peer := make([]byte, 40), trust.Identity{Name: "peer:1", Key: 7, Expires: time.Now().Add(time.Hour)}
	ks, theirs := newKeys(), keyFrom(material, peer)
	ks.addIncoming(keyFrom(material, peer))
	ks.setOutgoing(peer.Name, keyFrom(material, peer))
	if _, _, err := ks.decrypt(encryptCopy(theirs, nil)); err != nil || ks.to(peer.Name) == nil {
		t.Fatalf("the keys were unusable before the revocation: %v", err)
	}
	ks.revoked.Add(time.Now(), []ids.RevokedKey{{Key: peer.Key, Until: peer.Expires.UnixMilli()}})
	if _, _, err := ks.decrypt(encryptCopy(theirs, nil)); err == nil || ks.to(peer.Name) != nil {
		t.Error("a key is still usable")
	}
}

func TestDatagramKeysEndWithTheAuthorityThatSignedThePeer(t *testing.T) {
	material, peer := make([]byte, 40), trust.Identity{Name: "peer:1", Key: 7, Issuers: []ids.KeyID{8}, Expires: time.Now().Add(time.Hour)}
	ks, theirs := newKeys(), keyFrom(material, peer)
	ks.addIncoming(keyFrom(material, peer))
	ks.revoked.Add(time.Now(), []ids.RevokedKey{{Key: 8, Until: peer.Expires.UnixMilli()}})
	if _, _, err := ks.decrypt(encryptCopy(theirs, nil)); err == nil {
		t.Error("a peer of the revoked authority can still send datagrams")
	}
}
