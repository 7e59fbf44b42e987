package upgrades

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The older build of these tests is the last release, which runs olderVersion at most.
const (
	olderName    = "v0.4.0"
	olderVersion = version.Newest - 1
)

// olderBuild returns that release's tso. Call it before t.Parallel.
func olderBuild(t *testing.T) string {
	t.Helper()
	older, _ := rig.BuildRelease(t, "../testdata/releases/"+olderName)
	return older
}

// tooOld is in the last words of any release that meets a later cluster version than it can run.
const tooOld = "so start this process from the newer build"

// refusesToFinalize repeats the command until it is refused with a mention. On a busy machine the leader may take a
// member to be down for a moment, and refuse for that reason.
func refusesToFinalize(r *rig.Rig, mention string, flags ...string) {
	r.T.Helper()
	rig.Eventually(r.T, "finalize is refused with "+mention, func() bool {
		_, err := r.Run(rig.Deadline(r.T, rig.Patience), append([]string{"upgrade", "finalize"}, flags...)...)
		return err != nil && strings.Contains(err.Error(), mention)
	})
	r.ExpectVersion(olderVersion)
}

// stopsAsTooOld starts a process from the older build, and expects it to exit and say why.
func stopsAsTooOld(r *rig.Rig, older string, p *cluster.Process) {
	r.T.Helper()
	p.Binary = older
	r.Must(p.Start())
	status, err := p.Wait(rig.Deadline(r.T, rig.Patience))
	if err != nil || status != 1 || !strings.Contains(p.LogTail(3), tooOld) {
		r.T.Fatalf("%v exited with %d, %v; want 1, and a mention of %q in:\n%s", p, status, err, tooOld, p.LogTail(3))
	}
}

// createFarAhead creates a tenant half a day ahead, which takes an offset that every member must save.
func createFarAhead(r *rig.Rig, tenant uint64) {
	r.T.Helper()
	r.Insist("tenant create %d --above %d", tenant, r.Get(1)+12*rig.Hour)
	r.EveryMemberReports(fmt.Sprint("the offset of tenant ", tenant), func(status report.Status) bool {
		return slices.ContainsFunc(status.Offsets, func(o report.Offset) bool { return uint64(o.Tenant) == tenant && o.OffsetMS > 0 })
	})
	r.Tenants = append(r.Tenants, tenant)
}

// splitPinnedGroup splits a tenant off from group 1, which is pinned. It checks that each member has pinned the new
// group, and then merges that group back.
func splitPinnedGroup(r *rig.Rig) {
	r.T.Helper()
	child := r.Split(1, 4)
	r.EveryMemberReports(fmt.Sprintf("group %d as pinned", child), func(status report.Status) bool {
		return slices.ContainsFunc(status.Groups, func(g report.Group) bool { return uint64(g.ID) == child && g.Pinned })
	})
	r.Operate("group merge %d --into 1", child)
}

func TestUpgradeRollsAndRollsBackUntilItIsFinalized(t *testing.T) {
	older := olderBuild(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: older}, Ahead: true})
	tenant := uint64(1000)
	behavesAsBefore := func() {
		splitPinnedGroup(r)
		tenant++
		createFarAhead(r, tenant)
		r.Operate("tenant move 1 --to %d", 1+tenant%3)
		r.ServesAll()
		r.ExpectVersion(olderVersion)
	}

	r.Roll(rig.Binary, behavesAsBefore)
	r.Roll(older, behavesAsBefore)

	lastMember, lastServer := r.Members()[2], r.Servers()[2]
	for _, p := range rig.Without(rig.Without(r.Processes(), lastMember), lastServer) {
		r.RestartAs(rig.Binary, p)
	}
	rig.Eventually(t, "upgrade status names the two older processes", func() bool {
		return slices.Equal(r.Upgrade().Waiting, []ids.Address{ids.Address(lastMember.Address), ids.Address(lastServer.Address)})
	})
	refusesToFinalize(r, lastMember.Address+" runs "+olderName)
	lastMember.Kill()
	refusesToFinalize(r, lastMember.Address+" is down")
	r.RestartAs(rig.Binary, lastMember)
	// An older server that is between two incarnations holds nothing back, so a real command could succeed.
	refusesToFinalize(r, lastServer.Address+" runs "+olderName, "--dry-run")
	behavesAsBefore()

	// A server that sleeps through the end of the upgrade is revoked, and so does not hold it back.
	lastServer.Pause()
	r.Finalize()
	r.Operate("upgrade finalize")
	lastServer.Resume()
	if status, err := lastServer.Wait(rig.Deadline(t, rig.Patience)); err != nil || status != 1 || !strings.Contains(lastServer.Log(), tooOld) {
		t.Fatalf("the older server woke, and exited with %d, %v; want 1, and a mention of %q", status, err, tooOld)
	}
	stopsAsTooOld(r, older, lastServer)
	r.RestartAs(rig.Binary, lastServer)

	splitPinnedGroup(r)
	createFarAhead(r, tenant+1)
}

// finalized returns a cluster that began at the older version, and each member's log from just before the upgrade was finalized.
func finalized(t *testing.T, older string) (r *rig.Rig, oldLogs [][]byte) {
	r = rig.Start(t, rig.Shape{Config: cluster.Config{Binary: older}})
	r.Roll(rig.Binary, func() {})
	for _, member := range r.Members() {
		log, err := os.ReadFile(rig.LogOf(member))
		r.Must(err)
		oldLogs = append(oldLogs, log)
	}
	r.Finalize()
	return r, oldLogs
}

func TestOlderMemberStopsAfterAnUpgradeWhateverItsDiskHolds(t *testing.T) {
	older := olderBuild(t)
	r, oldLogs := finalized(t, older)
	member := r.Members()[0]
	member.Kill()
	stopsAsTooOld(r, older, member)
	r.Must(os.WriteFile(rig.LogOf(member), oldLogs[0], 0o600))
	stopsAsTooOld(r, older, member)
	r.Must(os.RemoveAll(member.DataDir))
	stopsAsTooOld(r, older, member)
	r.RestartAs(rig.Binary, member)
}

// The older member has no way to know of the upgrade until it has helped to restart the store.
func TestOlderMemberWithAnOldDiskCannotUndoAnUpgradeInARestart(t *testing.T) {
	older := olderBuild(t)
	r, oldLogs := finalized(t, older)
	r.Operate("tenant move 1 --to 2")
	member := r.Members()[0]
	r.Outage(func() {
		rig.KillAll(r.Members())
		r.Must(os.WriteFile(rig.LogOf(member), oldLogs[0], 0o600))
		for _, other := range rig.Without(r.Members(), member) {
			r.Must(other.Start())
		}
		stopsAsTooOld(r, older, member)
	})
	r.ServesAll()
	r.ExpectVersion(version.Newest)
}

// goBack kills every process, and gives each member its old log.
func goBack(r *rig.Rig, oldLogs [][]byte) {
	rig.KillAll(r.Processes())
	for i, member := range r.Members() {
		r.Must(os.WriteFile(rig.LogOf(member), oldLogs[i], 0o600))
	}
}

// The servers have lost their files, so nothing remembers the upgrade, and no operator is needed.
func TestStoreThatRestartsFromBeforeAnUpgradeCanFinalizeItAgain(t *testing.T) {
	r, oldLogs := finalized(t, olderBuild(t))
	r.Outage(func() {
		goBack(r, oldLogs)
		for _, server := range r.Servers() {
			r.Must(os.RemoveAll(rig.StateDirOf(server)))
		}
		r.Restart(r.Processes()...)
	})
	r.ServesAll()
	r.ExpectVersion(olderVersion)
	r.Finalize()
}

// Finalizing is a command, so the servers' files prove that commands are lost. An advance could be among them.
func TestStoreThatHasLostAnUpgradeWaitsUntilOverruledAndCanFinalizeItAgain(t *testing.T) {
	r, oldLogs := finalized(t, olderBuild(t))
	r.AwaitMemories()
	r.Outage(func() {
		goBack(r, oldLogs)
		r.ExpectSilence(func() {
			for _, p := range slices.Concat(r.Servers(), r.Members()) {
				r.Must(p.Start())
			}
			r.AwaitHalt()
		})
		overruleWitnesses(r)
	})
	r.ServesAll()
	r.ExpectVersion(olderVersion)

	r.Outage(func() {
		rig.KillAll(r.Processes())
		r.Restart(r.Processes()...)
	})
	r.ServesAll()
	r.Finalize()
	r.AwaitMemories()
}

func TestClusterOfMixedBuildsFormsAtTheOlderVersion(t *testing.T) {
	older := olderBuild(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Prepare: func(p *cluster.Process) {
		if strings.HasSuffix(p.Name, "-2") {
			p.Binary = older
		}
	}}})
	r.ExpectVersion(olderVersion)
	r.RestartAs(rig.Binary, r.Members()[1])
	r.RestartAs(rig.Binary, r.Servers()[1])
	r.Finalize()
}

func TestOlderBuildRestoresABackupOnlyFromBeforeTheUpgradeWasFinalized(t *testing.T) {
	older := olderBuild(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: older}})
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	r.Roll(rig.Binary, func() {})
	r.Operate("backup %s", before)
	r.Finalize()
	r.Operate("backup %s", after)
	r.Lose()

	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: older}), T: t}
	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand, after, "none"), "use a newer tso")
	err := admin.Client{Members: next.Store()}.Restore(rig.Deadline(t, rig.Patience), []byte(rig.ReadFile(t, after)), 0, false)
	if err == nil || !strings.Contains(err.Error(), fmt.Sprint("this cluster is at version ", olderVersion)) {
		t.Errorf("a newer client's restore ended with %v; want it refused for the cluster's version", err)
	}
	next.Operate(rig.RestoreCommand, before, "none")
	r.ContinuesOn(next.Cluster)
}
