package recovery

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// loseStoreAfterAnAdvance stops a cluster and empties its members' disks. Only the servers' files then know that tenant 1 was
// advanced. The backup has a greater advance, of another tenant.
func loseStoreAfterAnAdvance(t *testing.T) (r *rig.Rig, file string, last uint64) {
	r = &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 9")
	r.Operate("tenant advance 2 --to %d", r.Get(2)+2*rig.Hour)
	file = r.TakeBackup()
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	last = r.Get(1)
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	r.Must(os.RemoveAll(r.OperatorHome())) // Its notes would hold a restore too.
	return r, file, last
}

func formAgain(r *rig.Rig, servers ...*cluster.Process) {
	for _, p := range slices.Concat(r.Members(), servers) {
		r.Must(p.Start())
	}
	rig.Eventually(r.T, "the servers have registered", func() bool { return len(r.StatusNow().Servers) == len(servers) })
}

func TestARestoreIsHeldToItsServersFiles(t *testing.T) {
	t.Parallel()
	r, file, last := loseStoreAfterAnAdvance(t)
	formAgain(r, r.Servers()...)
	said, err := r.Run(rig.Deadline(t, rig.Patience), strings.Fields(fmt.Sprintf(rig.RestoreCommand, file, "none"))...)
	value := regexp.MustCompile(`give --advanced-to (1=\d+);`).FindStringSubmatch(fmt.Sprint(said, err))
	if err == nil || value == nil {
		t.Fatalf("a restore that leaves out the advance got %q, %v", said, err)
	}
	r.Operate(rig.RestoreCommand, file, value[1])
	r.GetsAbove(last)
}

func TestAServerThatStartsDuringARestoreCallsItOffUntilItIsOverruled(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, file, _ := loseStoreAfterAnAdvance(t)
	fresh, late := r.Servers()[0], r.Servers()[1]
	r.Must(os.RemoveAll(rig.StateDirOf(fresh)))
	formAgain(r, fresh)
	refused := make(chan struct{})
	go func() {
		defer close(refused)
		rig.Rejects(t, r.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), "tso member overrule --files "+late.Address)
	}()
	rig.Eventually(t, "the restore waits", func() bool {
		return slices.ContainsFunc(r.Members(), func(p *cluster.Process) bool { return strings.Contains(p.Log(), "a restore is waiting") })
	})
	r.Must(late.Start())
	<-refused
	for range 2 { // To overrule a witness, however often, leaves its files in force.
		r.Operate("member overrule %s", late.Address)
		rig.Rejects(t, r.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), "would go back")
	}
	r.Operate("member overrule --files %s", late.Address)
	r.Operate(rig.RestoreCommand, file, "none")
	r.Get(3)
}

// The servers run on in the first empty store, whose witnesses they are.
func TestARestoreIsHeldToTheFilesOfServersThatHaveJoinedAnotherEmptyStore(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, file, _ := loseStoreAfterAnAdvance(t)
	formAgain(r, r.Servers()...)
	fresh := r.Servers()[0]
	rig.KillAll(append(r.Members(), fresh))
	r.Must(os.RemoveAll(rig.StateDirOf(fresh)))
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
		r.Must(member.Start())
	}
	r.Must(fresh.Start())
	rig.Rejects(t, r.Cluster, fmt.Sprintf(rig.RestoreCommand+" --overrule", file, "none"), "would go back")
}

func TestASecondInitIsHeldToItsServersFiles(t *testing.T) {
	t.Parallel()
	r, _, _ := loseStoreAfterAnAdvance(t)
	formAgain(r, r.Servers()...)
	rig.Rejects(t, r.Cluster, "init --groups 3 --tenants 9 --dry-run", "would send those timestamps back")
	rig.Rejects(t, r.Cluster, "init --groups 3 --tenants 9", "would send those timestamps back")
	r.Operate("init --groups 3 --tenants 9 --overrule")
	r.Get(3)
}

func TestADamagedFileHoldsUpAnInitAndARestoreUntilItIsOverruled(t *testing.T) {
	t.Parallel()
	r, file, last := loseStoreAfterAnAdvance(t)
	server := r.Servers()[0]
	r.Must(filepath.WalkDir(rig.StateDirOf(server), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Truncate(path, 20)
	}))
	formAgain(r, server)
	rig.Rejects(t, r.Cluster, "init --groups 3 --tenants 9", "it is damaged")
	rig.Rejects(t, r.Cluster, fmt.Sprintf(rig.RestoreCommand, file, fmt.Sprint("1=", last+rig.Hour)), "tso member overrule --files "+server.Address)
	r.Operate("init --groups 3 --tenants 9 --overrule")
	r.Get(3)
}

func TestFailedSavesDoNotEndAnAdvancesWait(t *testing.T) {
	r := stoppedCluster(t)
	for _, p := range r.Servers() {
		p.Args = append(p.Args, "--data", os.DevNull+"/tso")
	}
	to := r.RestartWithout(nil, 1) + rig.Hour
	began := time.Now()
	r.Operate("tenant advance 1 --to %d", to)
	if took := time.Since(began); took < 500*time.Millisecond {
		t.Errorf("the advance was confirmed after %v, though no server has saved it", took)
	}
}

// The servers outlive the disks, and so keep the new store from forming. It has heard of them all the same.
func TestStoreAwaitsTheFilesOfServersThatStoppedBeforeItFormed(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, file := hearWitnesses(t)
	rig.KillAll(r.Servers())
	fresh := r.Servers()[0]
	r.Must(os.RemoveAll(rig.StateDirOf(fresh)))
	r.Must(fresh.Start())
	rig.Eventually(t, "the server has registered", func() bool { return len(r.StatusNow().Servers) == 1 })
	for _, command := range []string{fmt.Sprintf(rig.RestoreCommand, file, "none"), "init --groups 3 --tenants 9"} {
		rig.Rejects(t, r.Cluster, command, "has not read the files of")
	}
}

func TestDryRunOfARestoreFailsBesideWitnessesOrWithoutAServer(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, file := hearWitnesses(t)
	dryRun := fmt.Sprintf(rig.RestoreCommand+" --dry-run", file, "none")
	rig.Rejects(t, r.Cluster, dryRun, "remember an earlier one")
	rig.Rejects(t, r.Cluster, dryRun+" --overrule", "remember an earlier one")
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	formAgain(r)
	rig.Rejects(t, r.Cluster, dryRun, "no server is registered")
	r.Must(r.Servers()[0].Start())
	rig.Eventually(t, "the server has registered", func() bool { return len(r.StatusNow().Servers) == 1 })
	r.Operate("%s", dryRun)
}

// hearWitnesses empties the members' disks while the servers run on, and waits until each member has heard every server.
func hearWitnesses(t *testing.T) (r *rig.Rig, file string) {
	r = &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 9")
	file = r.TakeBackup()
	r.AwaitMemories()
	rig.KillAll(r.Members())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
		r.Must(member.Start())
	}
	for _, member := range r.Members() {
		rig.Eventually(t, "a member has heard the servers", func() bool {
			said, _ := r.Run(rig.Deadline(t, rig.Patience), "status", "--json", "--store", member.Address)
			var status report.Status
			return json.Unmarshal([]byte(said), &status) == nil && len(status.Store.Witnesses) == len(r.Servers())
		})
	}
	return r, file
}

func TestStoreAwaitsTheFilesOfWitnessesThoughItsMembersRestartInTurn(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, file := hearWitnesses(t)
	rig.KillAll(r.Servers())
	fresh := r.Servers()[0]
	r.Must(os.RemoveAll(rig.StateDirOf(fresh)))
	r.Must(fresh.Start())
	rig.Eventually(t, "the server has registered", func() bool { return len(r.StatusNow().Servers) == 1 })
	for _, member := range r.Members() {
		member.Kill()
		r.Must(member.Start())
		r.Must(member.WaitReady(rig.Deadline(t, rig.Patience)))
		time.Sleep(2 * time.Second) // The others tell it meanwhile.
	}
	rig.Rejects(t, r.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), r.Servers()[1].Address+" (it has not answered)")
}
