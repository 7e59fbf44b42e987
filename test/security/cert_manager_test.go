package security

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// A keyKind makes a key, and encodes it as one of cert-manager's settings does. Its "PKCS1" means SEC 1 for an ECDSA key.
type keyKind func() (crypto.Signer, *pem.Block)

func rsaInPKCS1() (crypto.Signer, *pem.Block) {
	key := assert.Must(rsa.GenerateKey(rand.Reader, 2048))
	return key, &pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}
}

func ecdsaInSEC1() (crypto.Signer, *pem.Block) {
	key := assert.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	return key, &pem.Block{Type: "EC PRIVATE KEY", Bytes: assert.Must(x509.MarshalECPrivateKey(key))}
}

func ed25519InPKCS8() (crypto.Signer, *pem.Block) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	assert.NoError(err)
	return key, &pem.Block{Type: "PRIVATE KEY", Bytes: assert.Must(x509.MarshalPKCS8PrivateKey(key))}
}

func keyPairIn(dir string) tls.Certificate {
	return assert.Must(tls.LoadX509KeyPair(filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key")))
}

// renewSecret certifies a new key for the holder of a directory, and returns that certificate. It mounts the files as a kubelet
// does: each is a link through ..data, which one rename swaps, and the old ones are then removed.
func renewSecret(dir string, kind keyKind) (certificate []byte) {
	root, template := keyPairIn(filepath.Join(dir, "..", trust.AuthorityDir)), keyPairIn(dir).Leaf
	key, encoded := kind()
	template.SerialNumber = nil
	certificate = assert.Must(x509.CreateCertificate(rand.Reader, template, root.Leaf, key.Public(), root.PrivateKey))

	version := assert.Must(os.MkdirTemp(dir, "..2027"))
	files := map[string]*pem.Block{"ca.crt": {Type: "CERTIFICATE", Bytes: root.Leaf.Raw}, "tls.crt": {Type: "CERTIFICATE", Bytes: certificate}, "tls.key": encoded}
	for name, block := range files {
		assert.NoError(os.WriteFile(filepath.Join(version, name), pem.EncodeToMemory(block), 0o440))
	}
	link := func(target, name string) {
		assert.NoError(os.Symlink(target, filepath.Join(dir, "..tmp")))
		assert.NoError(os.Rename(filepath.Join(dir, "..tmp"), filepath.Join(dir, name)))
	}
	old, err := os.Readlink(filepath.Join(dir, "..data"))
	link(filepath.Base(version), "..data")
	if err == nil {
		assert.NoError(os.RemoveAll(filepath.Join(dir, old)))
		return certificate
	}
	for name := range files {
		link(filepath.Join("..data", name), name)
	}
	return certificate
}

func shows(r *rig.Rig, p *cluster.Process, certificate []byte) bool {
	dialer := tls.Dialer{Config: r.Credentials().Dialing(p.Address, trust.Process)}
	conn, err := dialer.DialContext(rig.Deadline(r.T, rig.Promise), "tcp", p.Address)
	if err != nil {
		return false
	}
	defer conn.Close()
	return bytes.Equal(conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw, certificate)
}

func TestClusterRunsOnSecretsAsCertManagerWritesAndRenewsThem(t *testing.T) {
	rig.LongTest(t)
	config := rig.Secure
	config.Prepare = func(p *cluster.Process) { renewSecret(rig.CertificatesOf(p), ecdsaInSEC1) }
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	own := assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "database"}))

	var before tso.Timestamp
	var clients []*tso.Client
	for _, kind := range []keyKind{ed25519InPKCS8, rsaInPKCS1, ecdsaInSEC1} {
		renewed := map[*cluster.Process][]byte{}
		for _, p := range r.Processes() {
			renewed[p] = renewSecret(rig.CertificatesOf(p), kind)
		}
		renewSecret(own, kind)
		for p, certificate := range renewed {
			rig.Eventually(t, p.Name+" shows its new certificate", func() bool { return shows(r, p, certificate) })
		}

		primary := r.Primary(1) // Its next process opens new links, under the new keys of both ends.
		primary.Kill()
		r.Restart(primary)
		clients = append(clients, r.Dial(tso.WithCertificates(own)))
		for i, client := range clients {
			got, err := client.Next(rig.Deadline(t, rig.Promise), 1)
			if err != nil || got <= before {
				t.Fatalf("after %d, client %d of %d got %d, %v", before, i+1, len(clients), got, err)
			}
			before = got
		}
	}
}

func TestUnusableRenewalIsAWarningInAServersLog(t *testing.T) {
	t.Parallel()
	config := rig.Secure
	config.ServerFlags = []string{"--log-format", "json", "--log-level", "warn"}
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	server := r.Servers()[0]
	dir := rig.CertificatesOf(server)
	working := keyPairIn(dir).Leaf.Raw

	r.Must(os.Truncate(rig.CertificateIn(dir), 100))

	rig.Eventually(t, "the server keeps its certificate, and warns", func() bool {
		return shows(r, server, working) && strings.Contains(server.Log(), `"level":"WARN","msg":"cannot reload the certificates`)
	})
}
