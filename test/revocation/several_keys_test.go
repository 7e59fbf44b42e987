package revocation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// The member's certificate has been renewed in a copy of the register, and has not reached its machine.
func TestRefusedRevocationOfANameRevokesNoneOfItsKeys(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	followers, register := rig.Without(r.Members(), r.Leader()), t.TempDir()
	r.Operate("cert revoke %s", rig.CertificateIn(rig.CertificatesOf(followers[0])))
	r.Must(os.CopyFS(register, os.DirFS(filepath.Dir(r.Credentials().Dir()))))
	r.Operate("cert --dir %s --members %s", register, followers[1].Address)
	before := len(assert.Must(trust.RevokedIn(register)))
	rig.Rejects(t, r.Cluster, "cert revoke "+followers[1].Address+" --dir "+register, "without a majority")
	if len(assert.Must(trust.RevokedIn(register))) != before {
		t.Error("the new key has been revoked")
	}
}
