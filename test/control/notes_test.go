package control

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The new cluster has new servers, so only the operator's machine remembers.
func TestTheMachineThatAdvancedTenantsHoldsARestoreToThem(t *testing.T) {
	rig.LongTest(t)
	old := rig.Start(t, rig.Shape{Idle: true, Groups: 2, Tenants: 4})
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	file, to := old.TakeBackup(), stamp.At(time.Now().Add(time.Hour))
	old.Operate("tenant advance 1 --to %d", to)
	old.Operate("tenant create 9 --above %d", to)
	rig.Rejects(t, old.Cluster, fmt.Sprintf("tenant advance 2 --to %d", stamp.At(time.Now().Add(1000*time.Hour))), "--force")
	before := old.Get(1)
	old.Lose()
	old.Tenants = nil // Nothing is left to ask of it.
	old.Must(os.Rename(old.OperatorHome(), next.OperatorHome()))

	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), "tenant 1 was to go above")
	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand, file, fmt.Sprint("1=", uint64(to))), "tenant 9 was to go above")
	next.Operate(rig.RestoreCommand, file, fmt.Sprintf("1=%d,9=%d", to, to))
	next.GetsAbove(before)
}

func TestAProgramThatAdvancedATenantCannotRestoreWithoutIt(t *testing.T) {
	old := rig.Start(t, rig.Shape{Idle: true, Groups: 2, Tenants: 4})
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	ctx, file := rig.Deadline(t, rig.Patience), old.TakeBackup()
	old.Must(newClient(old).AdvanceTenant(ctx, admin.AdvanceOptions{}, 1, tso.Timestamp(stamp.At(time.Now().Add(time.Hour)))))
	old.Lose()
	old.Tenants = nil // Nothing is left to ask of it.
	_, err := newClient(next).Restore(ctx, admin.RestoreOptions{OldClusterStopped: true, AdvancedTo: &admin.Advances{}}, file)
	fails(t, err, admin.ErrRefused, "tenant 1 was to go above")
}

func TestAnAdvanceThatAStoreRefusesBeforeItsInitLeavesNoNote(t *testing.T) {
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	rig.Rejects(t, r.Cluster, fmt.Sprintf("tenant advance 1 --to %d", stamp.At(time.Now().Add(time.Hour))), "init")
	if notes, _ := filepath.Glob(filepath.Join(r.OperatorHome(), "tso", "advance-*")); len(notes) > 0 {
		t.Errorf("it left %v", notes)
	}
}

// expectNote demands a note of an advance in a cluster.
func expectNote(r *rig.Rig, cluster string) {
	r.T.Helper()
	if notes, _ := filepath.Glob(filepath.Join(r.OperatorHome(), "tso", "advance-"+cluster+"-*")); len(notes) == 0 {
		r.T.Errorf("there is no note of an advance in cluster %s", cluster)
	}
}

func TestAnAdvanceIsNotedForItsClusterThoughAnEmptyMemberAnswersFirst(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	own, empty := r.OwnCluster().Hex(), r.Members()[0]
	rig.KillAll(r.Members())
	r.Must(os.RemoveAll(empty.DataDir))
	r.Must(empty.Start())
	wait := r.Begin("tenant advance 1 --to %d --timeout 40s", stamp.At(time.Now().Add(time.Hour)))
	time.Sleep(6 * time.Second) // The command's first look gives up on a leader.
	r.Restart(r.Members()[1:]...)
	wait()
	expectNote(r, own)
}

// The advance may have taken effect before its cluster was lost.
func TestAnEmptyStoreAtTheSameAddressesWithdrawsNoNote(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{MemberFlags: []string{"--lease", "3s"}})
	own, ended := r.OwnCluster().Hex(), make(chan error)
	for _, server := range r.Servers() { // The advance then waits for its primary.
		server.Pause()
	}
	go func() {
		_, err := r.Run(t.Context(), rig.Words("tenant advance 1 --to %d --timeout 12s", stamp.At(time.Now().Add(time.Hour)))...)
		ended <- err
	}()
	rig.Eventually(t, "the advance is noted", func() bool {
		notes, _ := filepath.Glob(filepath.Join(r.OperatorHome(), "tso", "advance-*"))
		return len(notes) > 0
	})
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
		r.Must(member.Start())
	}
	<-ended
	expectNote(r, own)
}
