package recovery

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// No leader lasts as long as the restore must wait.
func TestRestoreFinishesThoughTheLeaderKeepsChanging(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	old.Operate("init --groups 3 --tenants 9")
	old.Operate("backup %s", file)
	before := old.Get(1)
	rig.KillAll(old.Processes())

	ctx, result, began := rig.Deadline(t, rig.Patience), make(chan error, 1), time.Now()
	go func() {
		_, err := next.Run(ctx, rig.Words(rig.RestoreCommand, file, "none")...)
		result <- err
	}()
	for {
		select {
		case err := <-result:
			next.Must(err)
			if took := time.Since(began); took < 15*time.Second {
				t.Errorf("the restore waited only %v", took)
			}
			next.GetsAbove(before)
			return
		case <-time.After(5 * time.Second):
			leader := next.Leader()
			leader.Kill()
			next.Restart(leader)
		}
	}
}

func TestRestoreSaysWhyItWaitsAndDoesNotAdviseAnInit(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	old.Operate("init --groups 1 --tenants 1")
	old.Operate("backup %s", file)
	rig.KillAll(old.Processes())

	_, err := next.Run(rig.Deadline(t, rig.Patience), rig.Words(rig.RestoreCommand+" --timeout 7s", file, "none")...)
	if err == nil || strings.Contains(err.Error(), "tso init") || !strings.Contains(err.Error(), "A restore takes 15 s") {
		t.Errorf("a restore that was cut short said: %v", err)
	}
}

func TestRestoreAdvisesNoValueThatALaterRestoreWouldRefuse(t *testing.T) {
	t.Parallel()
	const pastHalfway = uint64(stamp.Max) / 4 * 3
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	old.Operate("init --groups 1 --tenants 1")
	old.Operate("tenant advance 1 --to %d --force", pastHalfway)
	old.Operate("backup %s", file)
	rig.KillAll(old.Processes())

	said := next.Operate(rig.RestoreCommand+" --dry-run", file, fmt.Sprint(pastHalfway))
	if strings.Contains(said, "give --advanced-to") || !strings.Contains(said, "keep this file") {
		t.Errorf("a restore that goes past the limit of an advance said: %s", said)
	}
	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand, file, fmt.Sprint(uint64(stamp.Max)+1)), "a lower value could send timestamps back")
	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand+" --old-clocks-ahead", file, fmt.Sprint(pastHalfway)), "too far advanced")
}
