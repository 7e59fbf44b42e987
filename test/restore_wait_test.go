package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// No leader lasts as long as the restore must wait.
func TestRestoreFinishesThoughTheLeaderKeepsChanging(t *testing.T) {
	longTest(t)
	t.Parallel()
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	next := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	old.run("init --groups 3 --tenants 9")
	old.run("backup %s", file)
	before := old.get(1)
	killAll(old.Processes())

	ctx, result, began := deadline(t, patience), make(chan error, 1), time.Now()
	go func() {
		_, err := next.Run(ctx, words(restoreCommand, file, "none")...)
		result <- err
	}()
	for {
		select {
		case err := <-result:
			next.must(err)
			if took := time.Since(began); took < 15*time.Second {
				t.Errorf("the restore waited only %v", took)
			}
			next.getsAbove(before)
			return
		case <-time.After(5 * time.Second):
			leader := next.leader()
			leader.Kill()
			next.restart(leader)
		}
	}
}

func TestRestoreSaysWhyItWaitsAndDoesNotAdviseAnInit(t *testing.T) {
	longTest(t)
	t.Parallel()
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	next := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	old.run("init --groups 1 --tenants 1")
	old.run("backup %s", file)
	killAll(old.Processes())

	_, err := next.Run(deadline(t, patience), words(restoreCommand+" --timeout 7s", file, "none")...)
	if err == nil || strings.Contains(err.Error(), "tso init") || !strings.Contains(err.Error(), "A restore takes 15 s") {
		t.Errorf("a restore that was cut short said: %v", err)
	}
}

func TestRestoreAdvisesNoValueThatALaterRestoreWouldRefuse(t *testing.T) {
	t.Parallel()
	const pastHalfway = uint64(stamp.Max) / 4 * 3
	file := filepath.Join(t.TempDir(), "tso.backup")
	old := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	next := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	old.run("init --groups 1 --tenants 1")
	old.run("tenant advance 1 --to %d --force", pastHalfway)
	old.run("backup %s", file)
	killAll(old.Processes())

	said := next.run(restoreCommand+" --dry-run", file, fmt.Sprint(pastHalfway))
	if strings.Contains(said, "give --advanced-to") || !strings.Contains(said, "keep this file") {
		t.Errorf("a restore that goes past the limit of an advance said: %s", said)
	}
	rejects(t, next.Cluster, fmt.Sprintf(restoreCommand, file, fmt.Sprint(uint64(stamp.Max)+1)), "a lower value could send timestamps back")
	rejects(t, next.Cluster, fmt.Sprintf(restoreCommand+" --old-clocks-ahead", file, fmt.Sprint(pastHalfway)), "too far advanced")
}
