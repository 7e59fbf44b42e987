package trust

import (
	"crypto"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"slices"

	"github.com/ledgerline/tso/internal/base/entropy"
)

// signingContext comes before each message that is signed, so that no signature could also be one of TLS or X.509.
const signingContext = "tso signed message\x00"

// schemes has a signature scheme for each kind of key that TLS 1.3 allows.
var schemes = map[x509.PublicKeyAlgorithm]struct {
	algorithm x509.SignatureAlgorithm
	options   crypto.SignerOpts
}{
	x509.ECDSA:   {x509.ECDSAWithSHA256, crypto.SHA256},
	x509.RSA:     {x509.SHA256WithRSAPSS, &rsa.PSSOptions{Hash: crypto.SHA256, SaltLength: rsa.PSSSaltLengthEqualsHash}},
	x509.Ed25519: {x509.PureEd25519, crypto.Hash(0)},
}

// Chain returns a process's certificate and its intermediates in DER, end to end. It may wait for the disk.
func (c *Credentials) Chain() []byte {
	return slices.Concat(c.reload().config.Certificates[0].Certificate...)
}

// Sign signs a message with a process's key.
func (c *Credentials) Sign(message []byte) ([]byte, error) {
	own := c.current.Load().config.Certificates[0]
	return crypto.SignMessage(own.PrivateKey.(crypto.Signer), entropy.Reader, append([]byte(signingContext), message...), schemes[own.Leaf.PublicKeyAlgorithm].options)
}

// Signer returns the store member that has signed a message, given its Chain. It accepts only a certificate that a handshake
// at the same address would accept, provided that NeedsHandshakes is false.
func (c *Credentials) Signer(at string, chain, message, signature []byte) (Identity, error) {
	certificates, err := x509.ParseCertificates(chain)
	if err != nil || len(certificates) == 0 {
		return Identity{}, errors.New("the signer has no certificate")
	}
	id, err := c.processAt(at, Store, certificates)
	if err != nil {
		return Identity{}, err
	}
	leaf := certificates[0]
	return id, leaf.CheckSignature(schemes[leaf.PublicKeyAlgorithm].algorithm, append([]byte(signingContext), message...), signature)
}

// NeedsHandshakes reports whether the program has checks of its own for a process's certificate, which only a handshake runs.
func (c *Credentials) NeedsHandshakes() bool {
	config := c.current.Load().config
	return config.VerifyConnection != nil || config.VerifyPeerCertificate != nil
}

// IsFor reports whether the holder's own certificate is for exactly some tenants.
func (c *Credentials) IsFor(tenants Tenants) bool {
	if s := c.supplier; s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		return slices.Equal(s.tenants, tenants)
	}
	chain, err := x509.ParseCertificates(slices.Concat(c.current.Load().config.Certificates[0].Certificate...))
	if err != nil || len(chain) == 0 {
		return false
	}
	self, err := identify(chain[0])
	return err == nil && slices.Equal(self.Tenants, tenants)
}
