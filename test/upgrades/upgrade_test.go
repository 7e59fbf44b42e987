package upgrades

import (
	"bytes"
	"encoding/json"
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

const (
	olderName = "before-inherited-pin"
	tooOld    = "this build can run version 1 at most"
)

// withoutVersion2 lists the edits, as pairs of old and new text, that turn this source into that of a build from before
// version 2. Such a build has neither the version nor its rule. A later version needs only the edit of Newest changed.
var withoutVersion2 = map[string][]string{
	"internal/base/version/version.go": {
		"InheritedPin Cluster = 2\n", "\n",
		"Newest = Fourth", "Newest = First",
	},
	"internal/core/catalog/transfer.go": {
		"if c.Version >= version.InheritedPin {\n\t\t\ttarget.Pinned = source.Pinned\n\t\t}", "",
	},
}

// buildOlder compiles the edited source. The edits reach the compiler as an overlay, so the product has no switch for them.
func buildOlder(older string) error {
	dir, replace := rig.BuildDir, map[string]string{}
	for file, edits := range withoutVersion2 {
		source, err := os.ReadFile("../../" + file)
		if err != nil {
			return err
		}
		for edit := range slices.Chunk(edits, 2) {
			if bytes.Count(source, []byte(edit[0])) != 1 {
				return fmt.Errorf("%s does not hold %q exactly once", file, edit[0])
			}
			source = bytes.Replace(source, []byte(edit[0]), []byte(edit[1]), 1)
		}
		replace["../../"+file] = filepath.Join(dir, filepath.Base(file))
		if err := os.WriteFile(replace["../../"+file], source, 0o600); err != nil {
			return err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	if err := os.WriteFile(overlay, text, 0o600); err != nil {
		return err
	}
	return rig.GoBuild(".", "-overlay", overlay, "-ldflags", rig.NameFlag(olderName), "-o", older, "../../cmd/tso")
}

// olderBuild returns a tso that knows only version 1. Call it before t.Parallel, so that the compiler does not run
// beside tests that keep time.
func olderBuild(t *testing.T) string {
	t.Helper()
	rig.LongTest(t)
	older, err := rig.BuildOnce("tso-older", buildOlder)
	if err != nil {
		t.Fatal(err)
	}
	return older
}

// refusesToFinalize repeats the command until it is refused with a mention. On a busy machine the leader may take a
// member to be down for a moment, and refuse for that reason.
func refusesToFinalize(r *rig.Rig, mention string, flags ...string) {
	r.T.Helper()
	rig.Eventually(r.T, "finalize is refused with "+mention, func() bool {
		_, err := r.Run(rig.Deadline(r.T, rig.Patience), append([]string{"upgrade", "finalize"}, flags...)...)
		return err != nil && strings.Contains(err.Error(), mention)
	})
	r.ExpectVersion(1)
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

// createFarAhead creates a tenant two days ahead, which takes an offset that every member must save.
func createFarAhead(r *rig.Rig, tenant uint64) {
	r.T.Helper()
	r.Insist("tenant create %d --above %d", tenant, r.Get(1)+48*rig.Hour)
	r.EveryMemberReports(fmt.Sprint("the offset of tenant ", tenant), func(status report.Status) bool {
		return slices.ContainsFunc(status.Offsets, func(o report.Offset) bool { return uint64(o.Tenant) == tenant && o.OffsetMS > 0 })
	})
	r.Tenants = append(r.Tenants, tenant)
}

// splitPinnedGroup splits a tenant off from group 1, which is pinned. It checks whether each member has pinned the new
// group, and then merges that group back.
func splitPinnedGroup(r *rig.Rig, wantPinned bool) {
	r.T.Helper()
	child := r.Split(1, 4)
	r.EveryMemberReports(fmt.Sprintf("group %d with pinned=%t", child, wantPinned), func(status report.Status) bool {
		return slices.ContainsFunc(status.Groups, func(g report.Group) bool { return uint64(g.ID) == child && g.Pinned == wantPinned })
	})
	r.Operate("group merge %d --into 1", child)
}

func TestUpgradeRollsAndRollsBackUntilItIsFinalized(t *testing.T) {
	older := olderBuild(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: older}, Ahead: true})
	tenant := uint64(1000)
	behavesAsVersion1 := func() {
		// A newer member that followed its own rule would pin the new group, and so part from the older members.
		splitPinnedGroup(r, false)
		tenant++
		createFarAhead(r, tenant)
		r.Operate("tenant move 1 --to %d", 1+tenant%3)
		r.ServesAll()
		r.ExpectVersion(1)
	}

	r.Roll(rig.Binary, behavesAsVersion1)
	r.Roll(older, behavesAsVersion1)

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
	behavesAsVersion1()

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

	splitPinnedGroup(r, true)
	createFarAhead(r, tenant+1)
}

// finalized returns a cluster that began at version 1, and each member's log from just before the upgrade was finalized.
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
	r.ExpectVersion(1)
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
		var witnesses []string
		for address := range rig.Printed[report.Status](r, "status").Store.Witnesses {
			witnesses = append(witnesses, string(address))
		}
		r.Operate("member overrule %s", strings.Join(witnesses, " "))
	})
	r.ServesAll()
	r.ExpectVersion(1)

	// At this version the servers get no later marks, so their files still have the overruled ones.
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
	r.ExpectVersion(1)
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
	if err == nil || !strings.Contains(err.Error(), "this cluster is at version 1") {
		t.Errorf("a newer client's restore ended with %v; want it refused for the cluster's version", err)
	}
	next.Operate(rig.RestoreCommand, before, "none")
	r.ContinuesOn(next.Cluster)
}
