package trust

import (
	"bytes"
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

// OpenAuthority returns the authority in dir, and creates one if there is none.
func OpenAuthority(dir string) (a *Authority, err error) {
	home := filepath.Join(dir, AuthorityDir)
	if _, err := os.Stat(filepath.Join(home, CertificateFile)); errors.Is(err, fs.ErrNotExist) {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "tso authority " + rand.Text()[:8]}, NotAfter: time.Now().Add(authorityLife),
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		}
		certificate, secret, err := certify(template, template, nil)
		if err == nil {
			err = install(home, certificate, secret)
		}
		if err != nil {
			return nil, err
		}
	}
	a = &Authority{register: Register(dir)}
	a.root, err = tls.LoadX509KeyPair(filepath.Join(home, CertificateFile), filepath.Join(home, KeyFile))
	if err != nil {
		return nil, fmt.Errorf("cannot read the authority in %s: %w", home, err)
	}
	return a, nil
}

// Issue makes or renews the credentials of an identity, and returns their directory.
// Aliases are further host names that a store member is reached by.
func (a *Authority) Issue(id Identity, aliases ...string) (dir string, err error) {
	if _, err := parseIdentity(id.uri()); err != nil {
		return "", fmt.Errorf("cannot certify %q: %w", id.Name, err)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: id.String()}, NotAfter: id.Expires,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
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
	certificate, secret, err := certify(template, a.root.Leaf, a.root.PrivateKey)
	if err == nil {
		err = a.register.add(IssuedFile, certificate) // First, so that no key exists that cannot be revoked.
	}
	dir = a.register.dirOf(id)
	if err == nil {
		err = errors.Join(install(dir, certificate, secret), a.register.copyRevokedTo(id))
	}
	if err != nil {
		return "", err
	}
	// Append to an existing file: while one authority replaces another, the file lists both.
	authorities, _ := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if own := encode("CERTIFICATE", a.root.Leaf.Raw); !bytes.Contains(authorities, own) {
		err = replace(dir, AuthorityFile, append(authorities, own...), 0o644)
	}
	return dir, err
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
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := replace(dir, KeyFile, encode("PRIVATE KEY", secret), 0o600); err != nil {
		return err
	}
	return replace(dir, CertificateFile, encode("CERTIFICATE", certificate), 0o644)
}

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// replace writes a file atomically, so that a process that is reloading never sees half of it.
func replace(dir, name string, data []byte, mode fs.FileMode) error {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path+".new", data, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
