package trust

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso/internal/base/durable"
)

const (
	// AuthorityDir is the subdirectory that holds an authority's own key, beside the directories of the credentials
	// that it issues.
	AuthorityDir = "authority"

	authorityLife = 20 * 365 * 24 * time.Hour
	// DefaultLife is how long a certificate lasts, unless its maker says otherwise.
	DefaultLife = 365 * 24 * time.Hour
)

// Authority is a certificate authority. It writes each set of credentials to a directory of its own.
type Authority struct {
	register Register
	root     tls.Certificate
}

// OpenAuthority returns the authority in dir. It creates one only if the directory has no trace of an earlier one, since
// running processes would take up the new certificates, and nobody would trust those.
func OpenAuthority(dir string) (*Authority, error) {
	if HasAuthority(dir) {
		return readAuthority(dir)
	}
	if trace := Register(dir).traceOfAuthority(); trace != "" {
		return nil, fmt.Errorf("the authority's key, %s, is missing, though %s shows that there was one\n"+
			"put the authority back, or give --new-authority to replace it as docs/security.md says", keyOfAuthority(dir), trace)
	}
	return NewAuthority(dir)
}

// HasAuthority reports whether dir holds an authority's key, or a link to one.
func HasAuthority(dir string) bool {
	_, err := os.Lstat(keyOfAuthority(dir))
	return !errors.Is(err, fs.ErrNotExist)
}

func keyOfAuthority(dir string) string { return filepath.Join(dir, AuthorityDir, KeyFile) }

// NewAuthority creates an authority in dir. It never replaces another's key.
func NewAuthority(dir string) (*Authority, error) {
	home := filepath.Join(dir, AuthorityDir)
	if HasAuthority(dir) {
		return nil, fmt.Errorf("%s holds an authority's key\nmove that directory to a safe place, or give another --dir", home)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "tso authority " + rand.Text()[:8]}, NotAfter: time.Now().Add(authorityLife),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	certificate, secret, err := certify(template, template, nil)
	if err := cmp.Or(err, durable.MkdirAll(home)); err != nil {
		return nil, err
	}
	// The key comes last, so that a command that is killed leaves a whole authority, or nothing that must be kept.
	if err := writeCertificate(home, certificate); err != nil {
		return nil, err
	}
	if err := writeKey(home, secret); err != nil {
		return nil, err
	}
	return readAuthority(dir)
}

func readAuthority(dir string) (a *Authority, err error) {
	home := filepath.Join(dir, AuthorityDir)
	a = &Authority{register: Register(dir)}
	certificate, certificateErr := readPEM(filepath.Join(home, CertificateFile))
	key, keyErr := readPEM(filepath.Join(home, KeyFile))
	a.root, err = keyPair(certificate, key)
	if err := cmp.Or(certificateErr, keyErr, err); err != nil {
		return nil, fmt.Errorf("cannot read the authority in %s: %w\nif only its %s is lost, any holder's %s has a copy", home, err, CertificateFile, AuthorityFile)
	}
	return a, nil
}

// Issue makes or renews the credentials of an identity, and returns their directory.
// Aliases are further host names that a store member is reached by.
func (a *Authority) Issue(id Identity, aliases ...string) (dir string, err error) {
	dirs, err := a.IssueAll(Request{id, aliases})
	if err != nil {
		return "", err
	}
	return dirs[0], nil
}

// Request holds the arguments of one Issue.
type Request struct {
	Identity
	Aliases []string
}

// IssueAll is like an Issue for each request, but writes the register only once.
func (a *Authority) IssueAll(requests ...Request) (dirs []string, err error) {
	certificates, secrets := make([][]byte, len(requests)), make([][]byte, len(requests))
	for i, r := range requests {
		certificates[i], secrets[i], err = a.sign(r.Identity, r.Aliases)
		if err != nil {
			return nil, err
		}
	}
	// The register comes first, so that no key exists that cannot be revoked.
	if err := addCertificates(a.register.path(IssuedFile), certificates...); err != nil {
		return nil, err
	}
	for i, r := range requests {
		dir := a.register.dirOf(r.Identity)
		if err := errors.Join(install(dir, certificates[i], secrets[i]), a.register.copyRevokedTo(r.Identity)); err != nil {
			return dirs, err
		}
		// While one authority replaces another, the file lists both.
		if err := addCertificates(filepath.Join(dir, AuthorityFile), a.root.Leaf.Raw); err != nil {
			return dirs, err
		}
		dirs = append(dirs, dir)
	}
	return dirs, nil
}

// sign makes a new key for an identity, and its certificate.
func (a *Authority) sign(id Identity, aliases []string) (certificate, secret []byte, _ error) {
	if _, err := parseIdentity(id.uri()); err != nil {
		return nil, nil, fmt.Errorf("cannot certify %q: %w", id.Name, err)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: id.String()}, NotAfter: id.Expires,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if template.NotAfter.After(a.root.Leaf.NotAfter) { // It would stop working then, whatever it said.
		template.NotAfter = a.root.Leaf.NotAfter
	}
	template.URIs = append(template.URIs, id.uri())
	if id.Role.In(Process) {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		own, _, _ := net.SplitHostPort(id.Name)
		for _, host := range append([]string{own}, aliases...) {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	return certify(template, a.root.Leaf, a.root.PrivateKey)
}

// certify makes a new key and its certificate. With no signer, the certificate is self-signed.
func certify(template, parent *x509.Certificate, signer crypto.PrivateKey) (certificate, secret []byte, _ error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = key
	}
	template.NotBefore = time.Unix(0, 0) // Nobody has the key before now, so a later date would only shut out machines whose clocks are behind.
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	secret, secretErr := x509.MarshalPKCS8PrivateKey(key)
	return certificate, secret, errors.Join(certificateErr, secretErr)
}

// install writes a certificate and its key to a directory, in place of any that it held.
func install(dir string, certificate, secret []byte) error {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	if err := writeKey(dir, secret); err != nil {
		return err
	}
	return writeCertificate(dir, certificate)
}

func writeKey(dir string, secret []byte) error {
	return durable.WriteFile(filepath.Join(dir, KeyFile), encode("PRIVATE KEY", secret), 0o600)
}

func writeCertificate(dir string, certificate []byte) error {
	return durable.WriteFile(filepath.Join(dir, CertificateFile), encode("CERTIFICATE", certificate), 0o644)
}

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}
