package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/proto/pd/pdpb"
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
	relays, _ := hideMembers(t, file)
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	next.Operate(rig.RestoreCommand+" --gone %s", file, uint64(stamp.At(time.Now().Add(time.Hour))), relays)
	before := next.Get(1)
	old.GetsAbove(before)
}

func TestADrillGivesNothingToACallerThatDoesNotNameIt(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	live := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	drill := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	live.Operate("init --groups 3 --tenants 9")
	early := assert.Must(tso.Dial(t.Context(), drill.Store()[:1])) // It works out the ID of the empty cluster.
	defer early.Close()
	early.Next(rig.Deadline(t, time.Second), 1)
	drill.Operate("restore %s --drill --advanced-to none", live.TakeBackup())
	if said, err := drill.Run(rig.Deadline(t, rig.Patience), "get", "1", "--timeout", "10s"); err == nil {
		t.Errorf("the drill gave %s", said)
	}
	for _, client := range []*tso.Client{early, drill.Dial(), drill.Dial(tso.WithStreamsOnly())} {
		if got, err := client.Next(rig.Deadline(t, 3*time.Second), 1); !errors.Is(err, wire.Drill) {
			t.Errorf("the drill gave a Go client %d, %v", got, err)
		}
	}

	rig.KillAll(drill.Processes()) // The servers must work out their cluster anew.
	for _, server := range drill.Servers() {
		drill.Must(os.RemoveAll(rig.StateDirOf(server)))
	}
	drill.Restart(drill.Processes()...)
	id := drill.OwnCluster().Hex()
	drill.Operate("get 1 --cluster %s", id)
	drill.Operate("bounds --cluster %s", id)
	for _, p := range drill.Processes() {
		ctx := rig.Deadline(t, rig.Patience)
		if a := rig.Post(ctx, "1", "?cluster="+id, p.Address); a.First == 0 {
			t.Errorf("%v gave an HTTP caller that names it %+v", p, a)
		}
		if a := rig.PostOnce(ctx, rig.TimestampsURL(p.Address, 1)); !a.Retryable() {
			t.Errorf("%v gave an HTTP caller %+v", p, a)
		}
		if rig.TryHTTP(t, nil, p.Address, "GET /v1/cluster") != http.StatusServiceUnavailable {
			t.Errorf("%v lets an HTTP caller work out its ID", p)
		}
		if members, err := pdpb.NewPDClient(drill.DialGRPC(p)).GetMembers(ctx, &pdpb.GetMembersRequest{}); err == nil {
			t.Errorf("%v gave TiKV's client %v", p, members)
		}
	}
	if a := rig.PostOnce(rig.Deadline(t, rig.Patience), rig.TimestampsURL(drill.RunAgent("--cluster", id).Address, 1)); a.First == 0 {
		t.Errorf("an agent that names the drill answered %+v", a)
	}
}
