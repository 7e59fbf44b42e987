package upgrades

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// releaseWithoutAncestry is the last whose restores recorded neither their line's founder nor their members.
const releaseWithoutAncestry = "../testdata/releases/v0.2.0"

// restoreInPlace replaces a cluster with one that is restored from it, at the same addresses.
func restoreInPlace(r *rig.Rig) { r.Operate(rig.RestoreCommand, backUpAndEmpty(r), "none") }

// backUpAndEmpty returns a cluster's backup, and starts the cluster again on empty disks.
func backUpAndEmpty(r *rig.Rig) (file string) {
	file = r.TakeBackup()
	rig.KillAll(r.Processes())
	for _, p := range r.Members() {
		r.Must(os.RemoveAll(p.DataDir))
	}
	r.Restart(r.Processes()...)
	return file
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

// restoreBesideTheRelease demands that a restore is refused, once the release has restored the same file at other addresses.
func restoreBesideTheRelease(t *testing.T, advancedTo any) {
	released, _ := rig.BuildRelease(t, releaseWithoutAncestry)
	lost := rig.StartBare(t, cluster.Config{Binary: released})
	file := lost.TakeBackup()
	rig.KillAll(lost.Processes())
	live := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: released}), T: t}
	live.Operate(rig.RestoreCommand, file, advancedTo)
	restore := fmt.Sprintf(rig.RestoreCommand+" --dry-run", file, advancedTo)
	rig.Rejects(t, rig.StartCluster(t, cluster.Config{}), restore, "--gone "+live.OwnCluster().Hex())
}

func TestRestoreFindsAClusterThatOnlyAReleasedReceiptNames(t *testing.T) {
	rig.LongTest(t)
	restoreBesideTheRelease(t, uint64(stamp.At(time.Now().Add(time.Hour))))
}

// The release leaves a receipt only if its restore amounts to an advance.
func TestRestoreFindsAClusterThatTheReleaseLeftNoReceiptOf(t *testing.T) {
	if knownbug.ExpectSlow(t, `--dry-run: got <nil>; want exit status 1`) {
		return
	}
	restoreBesideTheRelease(t, "none")
}

func TestRestoreIsRefusedBesideAMinorityOfAnUpgradedClusterOfUnknownOrigin(t *testing.T) {
	rig.LongTest(t)
	released, _ := rig.BuildRelease(t, releaseWithoutAncestry)
	live := rig.StartBare(t, cluster.Config{Binary: released})
	first := live.TakeBackup()
	restoreInPlace(live)
	restoreInPlace(live)
	live.RestartAllAs(rig.Binary)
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
	live.RestartAllAs(rig.Binary)
	restore := rig.Words(rig.RestoreCommand+" --store %s", backUpAndEmpty(live), "none", live.StoreFlag())
	if said, err := exec.Command(rig.Binary, restore...).CombinedOutput(); err != nil { // The release's command cannot read that backup.
		t.Fatalf("%v: %s", err, said)
	}
	live.ExpectVersion(version.Newest)
	rig.Rejects(t, rig.StartCluster(t, cluster.Config{}), "restore "+first+" --old-cluster-stopped --advanced-to none --dry-run", "of unknown origin")
}
