package cells

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// Both restores are of one file, so only a receipt tells the second cluster of the first.
func TestNewAgentServesTheLibrariesOfAnEarlierRestoreOfTheSameBackup(t *testing.T) {
	rig.LongTest(t)
	servesAfterTwoRestores(t, func(_ *rig.Rig, file string) string { return file })
}

func TestNewAgentServesTheLibrariesOfARestoreThatLeftNoReceipt(t *testing.T) {
	if knownbug.ExpectSlow(t, `wrong_cluster`) {
		return
	}
	servesAfterTwoRestores(t, withoutReceipts)
}

// withoutReceipts copies a backup as if to another operator's machine.
func withoutReceipts(r *rig.Rig, file string) string {
	r.Must(os.RemoveAll(r.OperatorHome()))
	copied := filepath.Join(r.T.TempDir(), filepath.Base(file))
	r.Must(os.WriteFile(copied, assert.Must(os.ReadFile(file)), 0o600))
	return copied
}

func servesAfterTwoRestores(t *testing.T, fetch func(*rig.Rig, string) string) {
	f := startFleet(t, 1, rig.Shape{Groups: 2, Tenants: 4})
	file := f.TakeBackup()
	var restored []ids.ClusterID
	for range 2 {
		wipe(f.Rig)
		file = fetch(f.Rig, file)
		f.Operate(rig.RestoreCommand, file, "none")
		restored = append(restored, f.OwnCluster())
	}
	expectServedAs(f, f.runAgent(), restored[0])
}

func TestRunningClientFollowsAThirdRestoreOfTheFirstBackup(t *testing.T) {
	rig.LongTest(t)
	followsThreeRestores(t, func(_ *rig.Rig, file string) string { return file })
}

func TestRunningClientFollowsAThirdRestoreOfTheFirstBackupWithoutReceipts(t *testing.T) {
	knownbug.OnlyOnRequest(t) // Its three restores take a minute.
	followsThreeRestores(t, withoutReceipts)
}

func followsThreeRestores(t *testing.T, fetch func(*rig.Rig, string) string) {
	t.Parallel()
	p := &pair{t: t, config: cluster.Config{Servers: 2}, highest: map[uint64]tso.Timestamp{}}
	r := p.startEmpty()
	r.Operate("init --groups 2 --tenants 4")
	client := dialAlone(r)
	defer client.Close()
	r.Must(p.next(rig.Deadline(t, rig.Patience), client, 1))
	restores := 0
	restore := func(backup string) {
		rig.KillAll(r.Processes())
		emptyDisks(r, false)
		r.Operate(rig.RestoreCommand, fetch(r, backup), "none")
		restores++
		if err := p.next(rig.Deadline(t, rig.Promise), client, 1); err != nil {
			t.Fatalf("the client does not follow restore %d: %v", restores, err)
		}
	}
	first := r.TakeBackup()
	restore(first)
	restore(r.TakeBackup())
	restore(first)
}
