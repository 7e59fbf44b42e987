package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// Every disk is lost, and `tso init` is run again, as a deployment's script would.
func TestSecondInitSendsNoTimestampBack(t *testing.T) {
	t.Parallel()
	initAgain := func(t *testing.T, jump func(*rig.Rig)) {
		r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
		next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
		r.Operate("init --groups 3 --tenants 9")
		jump(r)
		before := r.Get(1)
		rig.KillAll(r.Processes())
		next.Operate("init --groups 3 --tenants 9")
		next.GetsAbove(before)
	}
	t.Run("after a restart", func(t *testing.T) {
		initAgain(t, func(r *rig.Rig) {
			rig.KillAll(r.Members())
			r.Restart(r.Members()...)
		})
	})
	t.Run("after an advance", func(t *testing.T) {
		if knownbug.Expect(t, `which is 59m\S+ earlier|which is 1h\S+ earlier`) {
			return
		}
		initAgain(t, func(r *rig.Rig) { r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour) })
	})
}

// The first file is restored after a backup of its successor has been, and nobody says so.
func TestRestoreOfAFileAfterItsSuccessorsSendsNoTimestampBack(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 9")
	r.Operate("backup %s", first)
	last := r.Get(1)
	for _, file := range []string{first, second, first} {
		rig.KillAll(r.Processes())
		r = &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
		r.Operate(rig.RestoreCommand, file, "none")
		last = r.GetsAbove(last)
		r.Operate("backup %s", second+".next")
		r.Must(os.Rename(second+".next", second))
	}
}

func TestBackupFromTheFutureIsRestoredOnlyOnTheOperatorsWord(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	old.Operate("init --groups 3 --tenants 9")
	old.Operate("backup %s", file)
	rig.KillAll(old.Processes())
	b, err := backup.Decode([]byte(rig.ReadFile(t, file)))
	old.Must(err)
	b.Time, b.Limit = b.Time+stamp.Span(time.Hour), b.Limit+stamp.Span(time.Hour)
	old.Must(os.WriteFile(file, backup.Encode(b), 0o600))

	next, shown := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, uint64(b.Time)+rig.Hour
	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand, file, shown), "--old-clocks-ahead")
	next.Operate(rig.RestoreCommand+" --old-clocks-ahead", file, shown)
	next.GetsAbove(shown)
}

// The operator vouches that the old cluster has stopped, but it is only cut off.
func TestRestoreBesideAnUnreachableOldClusterSendsNoTimestampBack(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `which is \S+ earlier`) {
		return
	}
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	old.Operate("init --groups 3 --tenants 9")
	old.Operate("backup %s", file)
	hideMembers(t, file)
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	next.Operate(rig.RestoreCommand, file, uint64(stamp.At(time.Now().Add(time.Hour))))
	before := next.Get(1)
	old.GetsAbove(before)
}

func TestADrillGivesNothingToACallerThatDoesNotNameIt(t *testing.T) {
	if knownbug.Expect(t, `the drill gave`) {
		return
	}
	live := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	drill := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	live.Operate("init --groups 3 --tenants 9")
	drill.Operate("restore %s --drill --advanced-to none", live.TakeBackup())
	if said, err := drill.Run(rig.Deadline(t, rig.Patience), "get", "1", "--timeout", "10s"); err == nil {
		t.Errorf("the drill gave %s", said)
	}
}
