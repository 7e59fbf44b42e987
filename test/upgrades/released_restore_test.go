package upgrades

import (
	"os"
	"testing"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// releaseWithoutAncestry is the last whose restores recorded neither their line's founder nor their members.
const releaseWithoutAncestry = "../testdata/releases/v0.2.0"

// restoreInPlace replaces a cluster with one that is restored from it, at the same addresses.
func restoreInPlace(r *rig.Rig) {
	file := r.TakeBackup()
	rig.KillAll(r.Processes())
	for _, p := range r.Members() {
		r.Must(os.RemoveAll(p.DataDir))
	}
	r.Restart(r.Processes()...)
	r.Operate(rig.RestoreCommand, file, "none")
}

func TestRestoreIsRefusedBesideAClusterThatTheReleaseRestored(t *testing.T) {
	released, _ := rig.BuildRelease(t, releaseWithoutAncestry)
	live := rig.StartBare(t, cluster.Config{Binary: released})
	first, other := live.TakeBackup(), &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	restore := "restore " + first + " --old-cluster-stopped --advanced-to none --dry-run"

	restoreInPlace(live)
	rig.Rejects(t, other.Cluster, restore+" --overrule", "still running")

	restoreInPlace(live) // This one has no record of the first cluster.
	rig.Rejects(t, other.Cluster, restore, "of unknown origin")
	other.Operate("%s --overrule", restore)
}

func TestRestoreFindsAClusterThatOnlyAReleasedReceiptNames(t *testing.T) {
	if knownbug.ExpectSlow(t, `--dry-run: got <nil>; want exit status 1`) {
		return
	}
	released, _ := rig.BuildRelease(t, releaseWithoutAncestry)
	lost := rig.StartBare(t, cluster.Config{Binary: released})
	file := lost.TakeBackup()
	rig.KillAll(lost.Processes())
	live := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: released}), T: t}
	live.Operate(rig.RestoreCommand, file, "none")
	rig.Rejects(t, rig.StartCluster(t, cluster.Config{}), "restore "+file+" --old-cluster-stopped --advanced-to none --dry-run", "still running")
}

func TestRestoreIsRefusedBesideAMinorityOfAnUpgradedClusterOfUnknownOrigin(t *testing.T) {
	rig.LongTest(t)
	released, _ := rig.BuildRelease(t, releaseWithoutAncestry)
	live := rig.StartBare(t, cluster.Config{Binary: released})
	first := live.TakeBackup()
	restoreInPlace(live)
	restoreInPlace(live)
	live.Roll(rig.Binary, func() {})
	rig.KillAll(live.Members()[2:]) // The rest give no backup.
	rig.Rejects(t, rig.StartCluster(t, cluster.Config{}), "restore "+first+" --old-cluster-stopped --advanced-to none --dry-run", "of unknown origin")
}

func TestLaterRestoreLeavesAClustersOriginUnknown(t *testing.T) {
	rig.LongTest(t)
	released, _ := rig.BuildRelease(t, releaseWithoutAncestry)
	live := rig.StartBare(t, cluster.Config{Binary: released})
	first := live.TakeBackup()
	restoreInPlace(live)
	restoreInPlace(live)
	live.Roll(rig.Binary, func() {})
	restoreInPlace(live)
	live.ExpectVersion(version.Newest)
	rig.Rejects(t, rig.StartCluster(t, cluster.Config{}), "restore "+first+" --old-cluster-stopped --advanced-to none --dry-run", "of unknown origin")
}
