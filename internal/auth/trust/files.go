package trust

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ledgerline/tso/internal/base/entropy"
)

// boundaries puts each boundary of a PEM block at the start of a line. Package pem skips in silence a block that is
// indented, or that follows a file with no last newline.
var boundaries = strings.NewReplacer("\r\n", "\n", "\r", "\n", "-----BEGIN ", "\n-----BEGIN ", "-----END ", "\n-----END ")

var blockStart = []byte("-----BEGIN")

// readText returns a file as UTF-8. Windows saves text with a byte order mark, and often as UTF-16.
func readText(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	// Without its zeros, ASCII reads the same in any of those. A block that went unseen might be a revocation.
	if bytes.Count(bytes.ReplaceAll(file, []byte{0}, nil), blockStart) != bytes.Count(text, blockStart) {
		return nil, fmt.Errorf("%s is in more than one encoding, or in UTF-16 with no byte order mark; save it all as UTF-8", path)
	}
	return text, err
}

func readPEM(path string) ([]byte, error) {
	text, err := readText(path)
	return []byte(boundaries.Replace(string(text))), err
}

// read reads a directory of credentials, and returns the last contents if they are still right. It verifies nothing.
func read(dir string, last *contents) (*contents, error) {
	certificate, certificateErr := readPEM(filepath.Join(dir, CertificateFile))
	key, keyErr := readPEM(filepath.Join(dir, KeyFile))
	authorities, authoritiesErr := readPEM(filepath.Join(dir, AuthorityFile))
	if err := errors.Join(certificateErr, keyErr, authoritiesErr); err != nil {
		return nil, err
	}
	digest := sha256.Sum256(slices.Concat(certificate, key, authorities))
	if last != nil && last.digest == digest {
		return last, nil
	}
	own, err := keyPair(certificate, key)
	if err != nil {
		return nil, err
	}
	self, err := identify(own.Leaf)
	if err != nil {
		return nil, err
	}
	roots, pool := certificatesIn(authorities), x509.NewCertPool()
	if roots == nil {
		return nil, fmt.Errorf("%s holds no certificate in PEM", AuthorityFile)
	}
	for _, root := range roots {
		pool.AddCert(root)
	}
	// By default, crypto/tls withholds a certificate whose authority the other side does not list. The holder would
	// then be told that it has no certificate, which is misleading, so always send it.
	show := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &own, nil }
	return &contents{
		config:  &tls.Config{RootCAs: pool, Certificates: []tls.Certificate{own}, GetClientCertificate: show, Rand: entropy.Reader},
		expires: sync.OnceValue(func() time.Time { return ownExpiry(certificatesIn(certificate), pool) }), authorityExpires: firstExpiry(roots),
		authorities: roots, self: self, digest: digest,
	}, nil
}

var errNoPair = errors.New(CertificateFile + " and " + KeyFile)

// readSettled is read for a caller that has no earlier contents. A renewal replaces the key and then the certificate, so for a
// moment they are no pair.
func readSettled(dir string) (*contents, error) {
	for began := time.Now(); ; time.Sleep(reloadInterval / 20) {
		files, err := read(dir, nil)
		if !errors.Is(err, errNoPair) || time.Since(began) >= reloadInterval {
			return files, err
		}
	}
}

// keyPair is tls.X509KeyPair, with errors that name the file and the cause.
func keyPair(certificate, key []byte) (none tls.Certificate, _ error) {
	switch chain := certificatesIn(certificate); {
	case chain == nil:
		return none, fmt.Errorf("%s holds no certificate in PEM", CertificateFile)
	case len(chain) > 1 && chain[0].IsCA && !chain[len(chain)-1].IsCA:
		return none, fmt.Errorf("%s begins with an authority; put the holder's own certificate first", CertificateFile)
	case bytes.Contains(key, []byte("ENCRYPTED PRIVATE KEY")) || bytes.Contains(key, []byte(",ENCRYPTED")):
		return none, fmt.Errorf("%s needs a password; save it without one, as `openssl pkey` does", KeyFile)
	}
	own, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return none, fmt.Errorf("%w: %w", errNoPair, err)
	}
	return own, nil
}

// certificatesIn leaves out whatever else a PEM file holds.
func certificatesIn(file []byte) (all []*x509.Certificate) {
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
			all = append(all, certificate)
		}
	}
	return all
}

// ownExpiry returns when a CertificateFile stops working. An intermediate that no chain needs does not count.
func ownExpiry(file []*x509.Certificate, roots *x509.CertPool) time.Time {
	chains, err := chainsOf(file, roots, x509.ExtKeyUsageAny)
	if err != nil {
		return firstExpiry(file)
	}
	for i, chain := range chains {
		chains[i] = chain[:max(len(chain)-1, 1)] // The root's expiry is reported apart.
	}
	return lastExpiry(chains)
}
