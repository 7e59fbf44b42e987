package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// besideAnotherCluster replaces all but one of the first members by the book, and then forms another cluster that uses
// their addresses. It returns the member that was kept, whose --peers still name those addresses, and the other cluster.
func besideAnotherCluster(t *testing.T) (r *rig, kept *cluster.Process, others []*cluster.Process) {
	r = start(t, shape{idle: true})
	first := r.Members()
	for _, p := range first[1:] {
		r.must(r.ReplaceMember(deadline(t, patience), p))
		r.must(os.RemoveAll(p.DataDir))
	}
	others = slices.Concat(first[1:], []*cluster.Process{r.newMember()})
	var peers []string
	for _, p := range others {
		peers = append(peers, p.Address)
	}
	for _, p := range others {
		p.Args[slices.Index(p.Args, "--peers")+1] = strings.Join(peers, ",")
		r.must(p.Start())
	}
	for _, p := range others {
		r.must(p.WaitReady(deadline(t, patience)))
	}
	return r, first[0], others
}

// Promise 8. TestMemberStartsThoughAnotherClusterHasTakenTheAddressesOnItsCommandLine, but with an empty disk.
func TestEmptyMemberRejoinsThoughAnotherClusterHasTakenTheAddressesOnItsCommandLine(t *testing.T) {
	r, kept, _ := besideAnotherCluster(t)
	kept.Kill()
	r.must(os.RemoveAll(kept.DataDir))
	r.must(kept.Start())
	if err := kept.WaitReady(deadline(t, 2*promise)); err != nil {
		t.Errorf("%v\n%s", err, kept.LogTail(2))
	}
}

// The other cluster answers a moment late: once the member has asked to join, and before it has saved the log.
func TestEmptyMemberDoesNotGiveItsStoreAnotherClustersMembers(t *testing.T) {
	longTest(t)
	r, kept, others := besideAnotherCluster(t)
	for try := range 40 {
		kept.Kill()
		r.must(os.RemoveAll(kept.DataDir))
		r.must(os.Truncate(kept.LogPath, 0))
		for _, p := range others[:len(others)-1] {
			p.Pause()
		}
		r.must(kept.Start())
		for ctx := deadline(t, promise); ctx.Err() == nil && !strings.Contains(kept.Log(), "joined the other members"); {
			time.Sleep(200 * time.Microsecond)
		}
		for _, p := range others[:len(others)-1] {
			p.Resume()
		}
		time.Sleep(time.Second)
		if _, err := r.library.Next(deadline(t, 2*promise), 1); err != nil {
			t.Fatalf("try %d: only one member's disk was emptied, and tenant 1 has not been served for %v: %v", try+1, 2*promise, err)
		}
	}
}

func TestFourEmptyDisksOfSixFormNoNewCluster(t *testing.T) { emptyTheFirstDisks(t, stores["four"]) }

// The store has grown by two members, and the first ones keep their command lines.
func emptyTheFirstDisks(t *testing.T, config cluster.Config) {
	r := start(t, shape{Config: config, idle: true})
	r.tenants = nil
	r.run("tenant advance 1 --to %d", r.get(1)+hour)
	before := r.get(1)
	first, later := r.Members(), []*cluster.Process{}
	for range 2 {
		p := r.newMember()
		r.must(r.AddMember(deadline(t, patience), p))
		later = append(later, p)
	}
	for _, p := range r.Members() {
		p.Kill()
	}
	for _, p := range first {
		r.must(os.RemoveAll(p.DataDir))
		r.must(p.Start())
	}
	time.Sleep(2 * time.Second)
	for _, p := range later {
		r.must(p.Start())
	}
	time.Sleep(3 * time.Second)
	for _, p := range later {
		if !p.Running() {
			t.Errorf("%v holds the cluster's data, and has exited: %s", p, p.LogTail(1))
		}
	}
	client, err := tso.Dial(deadline(t, promise), r.Store())
	r.must(err)
	defer client.Close()
	if _, err := client.Next(deadline(t, 3*time.Second), 1); errors.Is(err, tso.ErrUnknownTenant) {
		t.Errorf("tenant 1 exists, and the answer was: %v", err)
	}
	r.Servers()[0].Kill()
	r.must(r.Servers()[0].Start())
	time.Sleep(2 * time.Second)
	if !strings.Contains(r.run("status"), "Make them with `tso init`") {
		return
	}
	r.run("init --groups 3 --tenants 60") // As the servers' logs, and then the status, advise.
	if after, err := client.Next(deadline(t, promise), 1); err == nil && uint64(after) <= before {
		t.Errorf("tenant 1 went back by %v", tso.Timestamp(before).Time().Sub(after.Time()))
	}
}

// Every disk is lost, and two servers of the old cluster are still running.
func TestNewStoreNamesLeftoverServersAndRestoresBesideThemOnlyWhenOverruled(t *testing.T) {
	longTest(t)
	r := start(t, shape{})
	file := filepath.Join(t.TempDir(), "tso.backup")
	r.pushAhead(1)
	r.run("backup %s", file)
	r.calls, r.load = r.stop(), nil
	fresh, leftover := r.Servers()[0], r.Servers()[1]
	lost := append(r.Members(), fresh)
	killAll(lost)
	for _, p := range lost {
		r.must(os.RemoveAll(p.DataDir))
		r.must(p.Start())
	}
	awaitLog(t, r.Members()[0], "remembers cluster")

	rejects(t, r.Cluster, "init --groups 3 --tenants 60", leftover.Address)
	rejects(t, r.Cluster, fmt.Sprintf(restoreCommand, file, "none"), leftover.Address)
	if status := r.run("status"); !strings.Contains(status, leftover.Address) || strings.Contains(status, "Make them with") {
		t.Errorf("the status gives the wrong advice:\n%s", status)
	}
	r.run(restoreCommand+" --overrule", file, "none")
	r.continuesOn(r.Cluster)
}
