package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestMemberCanSignWithEachKindOfKey(t *testing.T) {
	const at = "10.0.0.1:7001"
	authority := assert.Must(OpenAuthority(t.TempDir()))
	dir := assert.Must(authority.Issue(Identity{Role: Store, Name: at, Expires: time.Now().Add(time.Hour)}))
	load := func() *Credentials { return assert.Must(Load(dir, slog.New(slog.DiscardHandler))) }
	template := assert.Must(x509.ParseCertificate(load().Chain()))
	for name, key := range map[string]crypto.Signer{
		"P-384":   assert.Must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)),
		"RSA":     assert.Must(rsa.GenerateKey(rand.Reader, 2048)),
		"Ed25519": ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
	} {
		certificate := assert.Must(x509.CreateCertificate(rand.Reader, template, authority.root.Leaf, key.Public(), authority.root.PrivateKey))
		assert.NoError(install(dir, certificate, assert.Must(x509.MarshalPKCS8PrivateKey(key))))
		member := load()
		signature := assert.Must(member.Sign([]byte("this")))
		if signer, err := member.Signer(at, member.Chain(), []byte("this"), signature); err != nil || signer.Name != at {
			t.Errorf("%s: the signer is %v: %v", name, signer, err)
		}
		if _, err := member.Signer(at, member.Chain(), []byte("that"), signature); err == nil {
			t.Errorf("%s: the signature fits another message", name)
		}
	}
}
