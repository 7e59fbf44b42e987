package trust

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
)

const day = 24 * time.Hour

// outsider is a certificate of an outside authority's, with its key.
type outsider struct {
	*x509.Certificate
	key []byte
}

func (o outsider) pem() []byte { return encode("CERTIFICATE", o.Raw) }

// signed is self-signed if o is the zero value.
func (o outsider) signed(template *x509.Certificate) outsider {
	parent, signer := template, crypto.PrivateKey(nil)
	if o.Certificate != nil {
		parent, signer = o.Certificate, assert.Must(x509.ParsePKCS8PrivateKey(o.key))
	}
	start := template.NotBefore
	der, key, err := certify(template, parent, signer)
	assert.NoError(err)
	if !start.IsZero() { // certify has put it back to 1970.
		template.NotBefore = start
		der = assert.Must(x509.CreateCertificate(rand.Reader, template, parent, assert.Must(x509.ParseCertificate(der)).PublicKey, signer))
	}
	return outsider{assert.Must(x509.ParseCertificate(der)), key}
}

func (o outsider) authority(life time.Duration) outsider {
	return o.signed(&x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, NotAfter: time.Now().Add(life), IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
}

func (o outsider) member(change func(*x509.Certificate)) outsider {
	template := &x509.Certificate{
		NotAfter: time.Now().Add(365 * day), DNSNames: []string{"db1"}, URIs: []*url.URL{Identity{Role: Store, Name: "db1:7001"}.uri()},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	if change != nil {
		change(template)
	}
	return o.signed(template)
}

// secret is the files of a directory.
type secret map[string][]byte

func secretOf(root, leaf outsider, intermediates ...outsider) secret {
	chain := leaf.pem()
	for _, intermediate := range intermediates {
		chain = append(chain, intermediate.pem()...)
	}
	return secret{AuthorityFile: root.pem(), CertificateFile: chain, KeyFile: encode("PRIVATE KEY", leaf.key)}
}

// mount puts the files in a directory as a kubelet does: each is a link through ..data, which one rename swaps.
func (s secret) mount(dir string) string {
	version := assert.Must(os.MkdirTemp(dir, "..2027"))
	for name, text := range s {
		assert.NoError(os.WriteFile(filepath.Join(version, name), text, 0o440))
		_ = os.Symlink(filepath.Join("..data", name), filepath.Join(dir, name)) // It may be there already.
	}
	old, _ := os.Readlink(filepath.Join(dir, "..data"))
	assert.NoError(os.Symlink(filepath.Base(version), filepath.Join(dir, "..data_tmp")))
	assert.NoError(os.Rename(filepath.Join(dir, "..data_tmp"), filepath.Join(dir, "..data")))
	if old != "" {
		assert.NoError(os.RemoveAll(filepath.Join(dir, old)))
	}
	return dir
}

// shows returns the certificate that a handshake would show, once the files have been read again.
func (c *Credentials) shows() *x509.Certificate {
	c.reading.Lock()
	c.readAgain(func() {})
	return c.current.Load().config.Certificates[0].Leaf
}

func TestLoadWaitsForTheSecondFileOfARenewal(t *testing.T) {
	root := outsider{}.authority(day)
	renewed, halfway := secretOf(root, root.member(nil)), secretOf(root, root.member(nil))
	halfway[KeyFile] = renewed[KeyFile]
	dir := halfway.mount(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		if _, err := Load(dir, nil); err == nil || !strings.Contains(err.Error(), "does not match") {
			t.Errorf("with a key that stays wrong: %v", err)
		}
		time.AfterFunc(reloadInterval/2, func() { renewed.mount(dir) })
		if _, err := Load(dir, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestOnlyARenewalThatOthersAcceptReplacesAWorkingCertificate(t *testing.T) {
	root := outsider{}.authority(3650 * day)
	middle, expired, stranger := root.authority(730*day), root.authority(-day), outsider{}.authority(day)
	changed := func(change func(*x509.Certificate)) secret { return secretOf(root, middle.member(change), middle) }
	named := func(role Role, name string) secret {
		return changed(func(c *x509.Certificate) { c.URIs[0] = Identity{Role: role, Name: name}.uri() })
	}
	stolen, mismatched := middle.member(nil), changed(nil)
	mismatched[KeyFile] = changed(nil)[KeyFile]
	for name, c := range map[string]struct {
		files  secret
		reason string
	}{
		"no intermediate":       {secretOf(root, middle.member(nil)), "each intermediate"},
		"expired intermediate":  {secretOf(root, expired.member(nil), expired), "expired"},
		"another authority":     {secretOf(root, stranger.member(nil)), "unknown authority"},
		"a wrong ca.crt":        {secretOf(stranger, middle.member(nil), middle), "unknown authority"},
		"the authority first":   {secretOf(root, middle, middle.member(nil)), "own certificate first"},
		"another key":           {mismatched, "does not match"},
		"another member's":      {named(Store, "db2:7001"), "store db2:7001"},
		"a server's":            {named(Server, "db1:7001"), "server db1:7001"},
		"no host name":          {changed(func(c *x509.Certificate) { c.DNSNames = nil }), "DNS or IP name"},
		"only for clients":      {changed(func(c *x509.Certificate) { c.ExtKeyUsage = c.ExtKeyUsage[:1] }), "serverAuth"},
		"only for servers":      {changed(func(c *x509.Certificate) { c.ExtKeyUsage = c.ExtKeyUsage[1:] }), "clientAuth"},
		"expired":               {changed(func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-day) }), "expired"},
		"not yet valid":         {changed(func(c *x509.Certificate) { c.NotBefore = time.Now().Add(day) }), "not yet valid"},
		"a key that is revoked": {secretOf(root, stolen, middle), "revoked"},
	} {
		var log strings.Builder
		first, good := middle.member(nil), middle.member(nil)
		dir := secretOf(root, first, middle).mount(t.TempDir())
		own := assert.Must(Load(dir, slog.New(slog.NewTextHandler(&log, nil))))
		own.Revoked.Add(time.Now(), []ids.RevokedKey{{Key: KeyOf(stolen.Certificate), Until: time.Now().Add(day).UnixMilli()}})
		c.files.mount(dir)
		if !own.shows().Equal(first.Certificate) || !strings.Contains(log.String(), c.reason) {
			t.Errorf("%s: the renewal was adopted, or the log lacks %q: %s", name, c.reason, &log)
		}
		secretOf(root, good, middle).mount(dir)
		if !own.shows().Equal(good.Certificate) {
			t.Errorf("%s: a good renewal after it was not adopted: %s", name, &log)
		}
	}
}

func TestACertificateExpiresWithTheFirstOfItsChain(t *testing.T) {
	root := outsider{}.authority(3650 * day)
	middle, unused := root.authority(2*day), root.authority(day)
	own := assert.Must(Load(secretOf(root, middle.member(nil), middle, unused).mount(t.TempDir()), slog.Default()))
	if got := own.Expiries(); !got.Own.Equal(middle.NotAfter) || !got.Authority.Equal(root.NotAfter) {
		t.Errorf("the expiries are %+v; want %v and %v", got, middle.NotAfter, root.NotAfter)
	}
	// Connections, tickets, datagrams' keys and the callers' metric all go by the verified identity.
	if id := assert.Must(own.Self()); !id.Expires.Equal(middle.NotAfter) {
		t.Errorf("others take it to expire at %v; want %v", id.Expires, middle.NotAfter)
	}
}

func TestCertificatesAreReadAsPeopleSaveThem(t *testing.T) {
	root := outsider{}.authority(day)
	middle := root.authority(day)
	replacing := func(old, with string) func([]byte) []byte {
		return func(text []byte) []byte { return bytes.ReplaceAll(text, []byte(old), []byte(with)) }
	}
	for name, save := range map[string]func([]byte) []byte{
		"CRLF":                      replacing("\n", "\r\n"),
		"CR":                        replacing("\n", "\r"),
		"indented":                  replacing("\n", "\n    "),
		"joined with no newline":    replacing("-----\n-----", "----------"),
		"joined, each with a BOM":   replacing("-----BEGIN", "\ufeff-----BEGIN"),
		"with openssl's attributes": replacing("-----BEGIN", "Bag Attributes\n    localKeyID: 01\n-----BEGIN"),
		"UTF-16": func(text []byte) []byte {
			return assert.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text))
		},
	} {
		files := secretOf(root, middle.member(nil), middle)
		files[AuthorityFile] = slices.Concat(outsider{}.authority(day).pem(), root.pem())
		files[RevokedFile] = slices.Concat(middle.member(nil).pem(), middle.member(nil).pem())
		for file, text := range files {
			files[file] = save(text)
		}
		dir := files.mount(t.TempDir())
		own, err := Load(dir, slog.Default())
		if err == nil {
			_, err = own.Self()
		}
		if revoked, listErr := RevokedIn(dir); err != nil || len(revoked) != 2 {
			t.Errorf("%s: %v; %d of 2 revoked certificates were read: %v", name, err, len(revoked), listErr)
		}
	}
}
