package disks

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
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// besideAnotherCluster replaces all but one of the first members by the book, and then forms another cluster that uses
// their addresses. It returns the member that was kept, whose --peers still name those addresses, and the other cluster.
func besideAnotherCluster(t *testing.T) (r *rig.Rig, kept *cluster.Process, others []*cluster.Process) {
	r = rig.Start(t, rig.Shape{Idle: true})
	first := r.Members()
	for _, p := range first[1:] {
		r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), p))
		r.Must(os.RemoveAll(p.DataDir))
	}
	others = slices.Concat(first[1:], []*cluster.Process{r.StartMember()})
	var peers []string
	for _, p := range others {
		peers = append(peers, p.Address)
	}
	for _, p := range others {
		p.Args[slices.Index(p.Args, "--peers")+1] = strings.Join(peers, ",")
		r.Must(p.Start())
	}
	for _, p := range others {
		r.Must(p.WaitReady(rig.Deadline(t, rig.Patience)))
	}
	return r, first[0], others
}

// Promise 8. TestMemberStartsThoughAnotherClusterHasTakenTheAddressesOnItsCommandLine, but with an empty disk.
func TestEmptyMemberRejoinsThoughAnotherClusterHasTakenTheAddressesOnItsCommandLine(t *testing.T) {
	r, kept, _ := besideAnotherCluster(t)
	kept.Kill()
	r.Must(os.RemoveAll(kept.DataDir))
	r.Must(kept.Start())
	if err := kept.WaitReady(rig.Deadline(t, 2*rig.Promise)); err != nil {
		t.Errorf("%v\n%s", err, kept.LogTail(2))
	}
}

// The other cluster answers a moment late: once the member has asked to join, and before it has saved the log.
func TestEmptyMemberDoesNotGiveItsStoreAnotherClustersMembers(t *testing.T) {
	rig.LongTest(t)
	r, kept, others := besideAnotherCluster(t)
	for try := range 40 {
		kept.Kill()
		r.Must(os.RemoveAll(kept.DataDir))
		r.Must(os.Truncate(kept.LogPath, 0))
		for _, p := range others[:len(others)-1] {
			p.Pause()
		}
		r.Must(kept.Start())
		for ctx := rig.Deadline(t, rig.Promise); ctx.Err() == nil && !strings.Contains(kept.Log(), "joined the other members"); {
			time.Sleep(200 * time.Microsecond)
		}
		for _, p := range others[:len(others)-1] {
			p.Resume()
		}
		time.Sleep(time.Second)
		if _, err := r.Library.Next(rig.Deadline(t, 2*rig.Promise), 1); err != nil {
			t.Fatalf("try %d: only one member's disk was emptied, and tenant 1 has not been served for %v: %v", try+1, 2*rig.Promise, err)
		}
	}
}

func TestFourEmptyDisksOfSixFormNoNewCluster(t *testing.T) { emptyTheFirstDisks(t, rig.Stores["four"]) }

// The store has grown by two members, and the first ones keep their command lines.
func emptyTheFirstDisks(t *testing.T, config cluster.Config) {
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	r.Tenants = nil
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	before := r.Get(1)
	first, later := r.Members(), []*cluster.Process{}
	for range 2 {
		p := r.StartMember()
		r.Must(r.AddMember(rig.Deadline(t, rig.Patience), p))
		later = append(later, p)
	}
	for _, p := range r.Members() {
		p.Kill()
	}
	for _, p := range first {
		r.Must(os.RemoveAll(p.DataDir))
		r.Must(p.Start())
	}
	time.Sleep(2 * time.Second)
	for _, p := range later {
		r.Must(p.Start())
	}
	time.Sleep(3 * time.Second)
	for _, p := range later {
		if !p.Running() {
			t.Errorf("%v holds the cluster's data, and has exited: %s", p, p.LogTail(1))
		}
	}
	client, err := tso.Dial(dial.Unguarded(rig.Deadline(t, rig.Promise)), r.Store())
	r.Must(err)
	defer client.Close()
	if _, err := client.Next(rig.Deadline(t, 3*time.Second), 1); errors.Is(err, tso.ErrUnknownTenant) {
		t.Errorf("tenant 1 exists, and the answer was: %v", err)
	}
	r.Servers()[0].Kill()
	r.Must(r.Servers()[0].Start())
	time.Sleep(2 * time.Second)
	if !strings.Contains(r.Operate("status"), "Make them with `tso init`") {
		return
	}
	r.Operate("init --groups 3 --tenants 60") // As the servers' logs, and then the status, advise.
	if after, err := client.Next(rig.Deadline(t, rig.Promise), 1); err == nil && uint64(after) <= before {
		t.Errorf("tenant 1 went back by %v", tso.Timestamp(before).Time().Sub(after.Time()))
	}
}

// Every disk is lost, and two servers of the old cluster are still running.
func TestNewStoreNamesLeftoverServersAndRestoresBesideThemOnlyWhenOverruled(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{})
	file := filepath.Join(t.TempDir(), "tso.backup")
	r.PushGroupAhead(1)
	r.Operate("backup %s", file)
	r.Calls, r.Load = r.Stop(), nil
	fresh, leftover := r.Servers()[0], r.Servers()[1]
	lost := append(r.Members(), fresh)
	rig.KillAll(lost)
	for _, p := range lost {
		r.Must(os.RemoveAll(p.DataDir))
		r.Must(p.Start())
	}
	rig.AwaitLog(t, r.Members()[0], "remembers cluster")

	rig.Rejects(t, r.Cluster, "init --groups 3 --tenants 60", leftover.Address)
	rig.Rejects(t, r.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), leftover.Address)
	if status := r.Operate("status"); !strings.Contains(status, leftover.Address) || strings.Contains(status, "Make them with") {
		t.Errorf("the status gives the wrong advice:\n%s", status)
	}
	r.Operate(rig.RestoreCommand+" --overrule", file, "none")
	r.ContinuesOn(r.Cluster)
}
