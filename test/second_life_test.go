package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// getsAbove demands that tenant 1's next timestamp exceeds an earlier one.
func (r *rig) getsAbove(before uint64) (after uint64) {
	r.t.Helper()
	if after = r.get(1); after <= before {
		r.t.Errorf("tenant 1 had %d, and then %d, which is %v earlier", before, after, tso.Timestamp(before).Time().Sub(tso.Timestamp(after).Time()))
	}
	return after
}

// Every disk is lost, and `tso init` is run again, as a deployment's script would.
func TestSecondInitSendsNoTimestampBack(t *testing.T) {
	t.Parallel()
	initAgain := func(t *testing.T, jump func(*rig)) {
		r := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
		next := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
		r.run("init --groups 3 --tenants 9")
		jump(r)
		before := r.get(1)
		killAll(r.Processes())
		next.run("init --groups 3 --tenants 9")
		next.getsAbove(before)
	}
	t.Run("after a restart", func(t *testing.T) {
		initAgain(t, func(r *rig) {
			killAll(r.Members())
			r.restart(r.Members()...)
		})
	})
	t.Run("after an advance", func(t *testing.T) {
		if knownbug.Expect(t, `which is 59m\S+ earlier|which is 1h\S+ earlier`) {
			return
		}
		initAgain(t, func(r *rig) { r.run("tenant advance 1 --to %d", r.get(1)+hour) })
	})
}

// The first file is restored after a backup of its successor has been, and nobody says so.
func TestRestoreOfAFileAfterItsSuccessorsSendsNoTimestampBack(t *testing.T) {
	longTest(t)
	t.Parallel()
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	r := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.run("init --groups 3 --tenants 9")
	r.run("backup %s", first)
	last := r.get(1)
	for _, file := range []string{first, second, first} {
		killAll(r.Processes())
		r = &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
		r.run(restoreCommand, file, "none")
		last = r.getsAbove(last)
		r.run("backup %s", second+".next")
		r.must(os.Rename(second+".next", second))
	}
}

func TestBackupFromTheFutureIsRestoredOnlyOnTheOperatorsWord(t *testing.T) {
	longTest(t)
	t.Parallel()
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	old.run("init --groups 3 --tenants 9")
	old.run("backup %s", file)
	killAll(old.Processes())
	b, err := backup.Decode([]byte(readFile(t, file)))
	old.must(err)
	b.Time, b.Limit = b.Time+stamp.Span(time.Hour), b.Limit+stamp.Span(time.Hour)
	old.must(os.WriteFile(file, backup.Encode(b), 0o600))

	next, shown := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}, uint64(b.Time)+hour
	rejects(t, next.Cluster, fmt.Sprintf(restoreCommand, file, shown), "--old-clocks-ahead")
	next.run(restoreCommand+" --old-clocks-ahead", file, shown)
	next.getsAbove(shown)
}

// The operator vouches that the old cluster has stopped, but it is only cut off.
func TestRestoreBesideAnUnreachableOldClusterSendsNoTimestampBack(t *testing.T) {
	longTest(t)
	if knownbug.Expect(t, `which is \S+ earlier`) {
		return
	}
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	old.run("init --groups 3 --tenants 9")
	old.run("backup %s", file)
	hideMembers(t, file)
	next := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	next.run(restoreCommand, file, uint64(stamp.At(time.Now().Add(time.Hour))))
	before := next.get(1)
	old.getsAbove(before)
}
