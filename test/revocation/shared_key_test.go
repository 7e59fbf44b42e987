package revocation

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// An outside authority may sign one machine's key twice, once for its member and once for its server.
func TestRevokingAServerThatSharesAMembersKeyTakesNoMajority(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	load := func(dir string) tls.Certificate {
		return assert.Must(tls.LoadX509KeyPair(rig.CertificateIn(dir), filepath.Join(dir, trust.KeyFile)))
	}
	followers := rig.Without(r.Members(), r.Leader())
	serversDir := rig.CertificatesOf(r.Servers()[0])
	member, server, authority := load(rig.CertificatesOf(followers[0])), load(serversDir), load(filepath.Join(serversDir, "..", trust.AuthorityDir))
	der := assert.Must(x509.CreateCertificate(rand.Reader, server.Leaf, authority.Leaf, member.Leaf.PublicKey, authority.PrivateKey))
	twin := rig.CertificateIn(t.TempDir())
	r.Must(os.WriteFile(twin, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))

	followers[1].Kill()
	rig.Rejects(t, r.Cluster, "cert revoke "+twin, "without a majority")
	r.Operate("cert revoke %s", rig.CertificateIn(serversDir))
}
