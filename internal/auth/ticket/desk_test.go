package ticket

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestDamagedOfferGetsNoTerms(t *testing.T) {
	x := newExchanging(t)
	whole := x.newOffer().datagram(new(surveyed).head(formOffer))
	for i := range whole {
		altered := slices.Clone(whole)
		altered[i] ^= 1
		if len(x.ask(altered))+len(x.ask(whole[:i])) > 0 {
			t.Errorf("the member takes an offer that is altered or cut at byte %d", i)
		}
	}
	if len(x.ask(whole)) == 0 {
		t.Error("the member refuses the whole offer too")
	}
}

func TestServerGivesNoPassToARevokedClientNorFromARetiredSecret(t *testing.T) {
	x := newExchanging(t)
	revoked, honest := assert.Must(x.client.Self()), assert.Must(x.certify(trust.Client, "honest", nil).Self())
	x.servers.Revoke(time.Now(), []ids.RevokedKey{{Key: revoked.Key, Until: revoked.Expires.UnixMilli()}})
	if _, err := x.servers.IssuePass(time.Now(), revoked); err == nil {
		t.Error("a revoked client gets a pass")
	}
	assert.Must(x.servers.IssuePass(time.Now(), honest))
	x.servers.Revoke(time.Now(), revocationOfProcess(serverKey))
	if _, err := x.servers.IssuePass(time.Now(), honest); err == nil {
		t.Error("a server with only retired secrets gives a pass")
	}
}

func TestMemberWithAQueueOfOffersSaysSoAndSignsNoneThatIsStale(t *testing.T) {
	x := newExchanging(t)
	o := x.newOffer()
	for waiting := range busyOffers + 1 {
		assert.NoError(x.desk.Receive(o.datagram(new(surveyed).head(formOffer)), netip.AddrPort{}))
		if saysBusy := len(x.sent) == headBytes+1; saysBusy != (waiting == busyOffers) {
			t.Fatalf("behind %d offers, the member answers %x", waiting, x.sent)
		}
	}
	for _, waited := range []time.Duration{0, maxOfferWait} {
		next := <-x.desk.offers
		next.arrived, x.sent = clock.Now().Add(-waited), nil
		x.desk.answer(next)
		if signed := x.sent != nil; signed != (waited == 0) {
			t.Errorf("after %v, the member answers %x", waited, x.sent)
		}
	}
}

// listen has the Desk answer a new Cache at every member's address, and counts the datagrams.
func (x *exchanging) listen(t *testing.T) (_ *Cache, received *atomic.Int64) {
	socket, received := assert.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})), new(atomic.Int64)
	t.Cleanup(func() { socket.Close() })
	x.desk.send = func(datagram []byte, to netip.AddrPort) { _, _ = socket.WriteToUDPAddrPort(datagram, to) }
	go func() {
		for packet := make([]byte, wire.MaxDatagramBytes); ; {
			n, from, err := socket.ReadFromUDPAddrPort(packet)
			if err != nil {
				return
			}
			received.Add(1)
			_ = x.desk.Receive(packet[:n], from)
		}
	}()
	cache := NewCache(x.client)
	cache.Address = func(string) (netip.AddrPort, bool) { return socket.LocalAddr().(*net.UDPAddr).AddrPort(), true }
	return cache, received
}

// The member begins to work only after the client would have turned to a handshake, had it not been told of the queue.
func TestClientWaitsForABusyMember(t *testing.T) {
	x := newExchanging(t)
	pass := x.newOffer().pass
	for range busyOffers {
		assert.NoError(x.desk.Receive(newOffer(pass).datagram(new(surveyed).head(formOffer)), netip.AddrPort{}))
	}
	cache, _ := x.listen(t)
	time.AfterFunc(exchangePatience*3/2, func() { x.desk.Work(t.Context()) })
	s := cache.newSurvey(t.Context(), []ids.Address{memberAt})
	defer s.close()
	s.quickest(10*time.Second, "")
	if tickets := s.exchange(pass, 1, exchangePatience); len(tickets) != 1 {
		t.Errorf("the client has got %d tickets", len(tickets))
	}
}

// certified is a key and its certificate, as another program makes them.
type certified struct {
	*x509.Certificate
	key crypto.Signer
}

// signRSA certifies a new RSA key. Under the zero certified, that key signs for itself.
func (by certified) signRSA(template *x509.Certificate) certified {
	key := assert.Must(rsa.GenerateKey(rand.Reader, 2048))
	if by.key == nil {
		by = certified{template, key}
	}
	template.SignatureAlgorithm = x509.SHA256WithRSA
	der := assert.Must(x509.CreateCertificate(rand.Reader, template, by.Certificate, key.Public(), by.key))
	return certified{assert.Must(x509.ParseCertificate(der)), key}
}

func (by certified) signAuthority(name string) certified {
	return by.signRSA(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
}

// reissue returns credentials with the same identity as some others, from an intermediate authority.
func reissue(t *testing.T, like *trust.Credentials, root, intermediate certified) *trust.Credentials {
	leaf, dir := intermediate.signRSA(assert.Must(x509.ParseCertificate(like.Chain()))), t.TempDir()
	encode := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	for name, data := range map[string][]byte{
		trust.AuthorityFile:   encode("CERTIFICATE", root.Raw),
		trust.CertificateFile: slices.Concat(encode("CERTIFICATE", leaf.Raw), encode("CERTIFICATE", intermediate.Raw)),
		trust.KeyFile:         encode("PRIVATE KEY", assert.Must(x509.MarshalPKCS8PrivateKey(leaf.key))),
	} {
		assert.NoError(os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler)))
}

// The chain is longer than a datagram, and the pass is the longest that there can be.
func TestExchangeWorksWithRSAKeysUntilTheirIntermediateIsRevoked(t *testing.T) {
	var tenants trust.Tenants
	for i := range ids.TenantID(trust.MaxRanges) {
		tenants = append(tenants, trust.Range{First: 10*i + 1, Last: 10*i + 2})
	}
	x, root := newExchanging(t), certified{}.signAuthority("root")
	intermediate := root.signAuthority("intermediate")
	x.client = reissue(t, x.certify(trust.Client, "many", tenants), root, intermediate)
	x.desk.credentials = reissue(t, x.member, root, intermediate)
	x.servers.noteChain(memberAt, x.desk.credentials.Chain())

	o := x.newOffer()
	got, err := x.exchange(o)
	if err != nil {
		t.Fatal(err)
	}
	size, given := len(o.datagram(new(surveyed).head(formOffer))), claimsOf(got.ticket).tenants
	if size > wire.MaxDatagramBytes || !slices.Equal(given, tenants) {
		t.Errorf("an offer of %d bytes yields a ticket for %v", size, given)
	}
	if !x.client.IsFor(given) || x.client.IsFor(given[1:]) || x.client.IsFor(nil) {
		t.Error("the client cannot tell a pass for its own tenants from a narrower or a wider one")
	}

	revocation := revocationOfProcess(trust.KeyOf(intermediate.Certificate))
	x.client.Revoked.Add(time.Now(), revocation)
	if _, err := x.exchange(o); err != errForged {
		t.Errorf("once the client knows of the revocation: %v; want %v", err, errForged)
	}
	x.desk.keyring.Revoke(time.Now(), revocation)
	if _, err := x.exchange(o); err != errRefused {
		t.Errorf("once the member knows of it: %v; want %v", err, errRefused)
	}
}
