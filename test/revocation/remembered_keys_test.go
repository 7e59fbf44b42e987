package revocation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// loseStoreAfterARevocation revokes an operator after a backup. It then restarts every process, with no revoked.crt, empty disks in
// the store, and the files of so many servers.
func loseStoreAfterARevocation(t *testing.T, filesLeft int) (_ *rig.Rig, thief, backup string) {
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	thief, backup = r.Steal(assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "thief"}))).Dir(), filepath.Join(t.TempDir(), "backup")
	r.Operate("backup %s", backup)
	r.Operate("cert revoke %s", rig.CertificateIn(thief))
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	rig.WithholdRevokedFiles(r.Cluster)
	r.Must(os.Remove(filepath.Join(r.Credentials().Dir(), trust.RevokedFile)))
	for _, p := range r.Members() {
		r.Must(os.RemoveAll(p.DataDir))
	}
	loseFiles(r, r.Servers()[filesLeft:])
	r.Restart(r.Processes()...)
	return r, thief, backup
}

func loseFiles(r *rig.Rig, servers []*cluster.Process) {
	for _, p := range servers {
		r.Must(os.RemoveAll(rig.StateDirOf(p)))
	}
}

func TestRestoredStoreKeepsARevocationThatOnlyTwoServersRemembered(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, thief, backup := loseStoreAfterARevocation(t, 2)
	r.Operate("restore %s --old-cluster-stopped --advanced-to none", backup)
	rig.Rejects(t, r.Cluster, "tenant create 2 --tls "+thief, "revoked")

	rig.KillAll(r.Processes())
	loseFiles(r, r.Servers())
	r.Restart(r.Processes()...)
	r.Operate("get 1")
	rig.Rejects(t, r.Cluster, "tenant create 2 --tls "+thief, "revoked")
}

// That server may be a thief, so its word must not last.
func TestOneServersFileHoldsUpAKeyOnlyUntilTheStoreHasGroups(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, thief, _ := loseStoreAfterARevocation(t, 1)
	rig.Rejects(t, r.Cluster, "init --groups 1 --tenants 1 --overrule --tls "+thief, "has revoked your certificate")
	r.Operate("init --groups 1 --tenants 1")
	if events := r.Operate("events --tls %s", thief); strings.Contains(events, "had revoked") {
		t.Errorf("one server has revoked a key:\n%s", events)
	}
}

func TestRevocationOutlivesTheServersFilesToo(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `want exit status 1`) {
		return
	}
	r, thief, _ := loseStoreAfterARevocation(t, 0)
	rig.Rejects(t, r.Cluster, "init --groups 1 --tenants 1 --tls "+thief, "revoked")
}
