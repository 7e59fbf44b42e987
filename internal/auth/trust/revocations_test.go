package trust

import (
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
)

func revokeAt(c *Credentials, key ids.KeyID) {
	c.Revoked.Add(time.Now(), []ids.RevokedKey{{Key: key, Until: time.Now().Add(time.Hour).UnixMilli()}})
}

// twin returns a different certificate that is just as valid: if (r, s) is an ECDSA signature, so is (r, -s).
func twin(der []byte) []byte {
	var certificate struct {
		Signed, Algorithm asn1.RawValue
		Signature         asn1.BitString
	}
	var signature struct{ R, S *big.Int }
	assert.Must(asn1.Unmarshal(der, &certificate))
	assert.Must(asn1.Unmarshal(certificate.Signature.Bytes, &signature))
	signature.S.Sub(elliptic.P256().Params().N, signature.S)
	encoded := assert.Must(asn1.Marshal(signature))
	certificate.Signature = asn1.BitString{Bytes: encoded, BitLength: 8 * len(encoded)}
	return assert.Must(asn1.Marshal(certificate))
}

func TestRevocationFollowsTheKeyAndNotTheCertificateOrTheName(t *testing.T) {
	ours := assert.Must(OpenAuthority(t.TempDir()))
	member, thief := issue(ours, Identity{Role: Store, Name: memberAt}), issue(ours, Identity{Role: Client, Name: "app"})
	own := thief.config().Certificates[0]
	revokeAt(member, KeyOf(own.Leaf))
	template := *own.Leaf
	template.SerialNumber = nil
	for what, der := range map[string][]byte{
		"the certificate":          own.Leaf.Raw,
		"its twin":                 twin(own.Leaf.Raw),
		"another for the same key": assert.Must(x509.CreateCertificate(rand.Reader, &template, ours.root.Leaf, own.Leaf.PublicKey, ours.root.PrivateKey)),
	} {
		dialer := thief.Dialing(memberAt, Store)
		dialer.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: own.PrivateKey}, nil
		}
		if id, err := meet(t, dialer, member); err != nil || !member.Revoked.Covers(id) {
			t.Errorf("%s is not seen as revoked: %v", what, err)
		}
	}
	renewed := issue(ours, Identity{Role: Client, Name: "app"})
	if id, err := meet(t, renewed.Dialing(memberAt, Store), member); err != nil || member.Revoked.Covers(id) {
		t.Errorf("a new key under the same name is refused: %v", err)
	}
}

func TestAProcessDialsNoRevokedKeyNorOneOfARevokedAuthority(t *testing.T) {
	ours := assert.Must(OpenAuthority(t.TempDir()))
	member := issue(ours, Identity{Role: Store, Name: memberAt})
	for _, key := range []ids.KeyID{assert.Must(member.Self()).Key, KeyOf(ours.root.Leaf)} {
		server := issue(ours, Identity{Role: Server, Name: "127.0.0.1:1"})
		revokeAt(server, key)
		if _, err := meet(t, server.Dialing(memberAt, Store), member); !errors.Is(err, ErrRevoked) {
			t.Errorf("got %v; want %v", err, ErrRevoked)
		}
	}
}

func TestClientThatDialsARevokedMemberIsNotToldThatItIsRevoked(t *testing.T) {
	ours := assert.Must(OpenAuthority(t.TempDir()))
	member, client := issue(ours, Identity{Role: Store, Name: memberAt}), issue(ours, Identity{Role: Client, Name: "app"})
	revokeAt(client, assert.Must(member.Self()).Key)
	_, err := meet(t, client.Dialing(memberAt, Store), member)
	if err == nil {
		t.Fatal("the revoked member was accepted")
	}
	for _, failure := range []error{err, errors.New(err.Error())} { // gRPC passes on only the text.
		if rejection := Rejection(failure); rejection != nil {
			t.Errorf("%q is explained as %q", failure, rejection)
		}
	}
}

func TestACallerCountsTowardExpiryOnlyWhileItConnects(t *testing.T) {
	var c callers
	now := time.Now()
	old, renewed := Identity{Expires: now.Add(24 * time.Hour)}, Identity{Expires: now.Add(DefaultLife)}
	c.note(now, old)
	c.note(now.Add(time.Minute), renewed)
	if got := c.first(now.Add(time.Minute)); !got.Expires.Equal(old.Expires) {
		t.Errorf("the first expiry is %v; want %v", got.Expires, old.Expires)
	}
	now = now.Add(callerMemory + time.Minute)
	c.note(now, renewed)
	if got := c.first(now); !got.Expires.Equal(renewed.Expires) {
		t.Errorf("long after the renewal, the first expiry is %v; want %v", got.Expires, renewed.Expires)
	}
}
