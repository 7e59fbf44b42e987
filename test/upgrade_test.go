package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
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
		"Newest = Third", "Newest = First",
	},
	"internal/core/catalog/transfer.go": {
		"if c.Version >= version.InheritedPin {\n\t\t\ttarget.Pinned = source.Pinned\n\t\t}", "",
		`"github.com/ledgerline/tso/internal/base/version"`, "",
	},
}

// buildOlder compiles the edited source. The edits reach the compiler as an overlay, so the product has no switch for them.
func buildOlder(older string) error {
	dir, replace := buildDir, map[string]string{}
	for file, edits := range withoutVersion2 {
		source, err := os.ReadFile("../" + file)
		if err != nil {
			return err
		}
		for edit := range slices.Chunk(edits, 2) {
			if bytes.Count(source, []byte(edit[0])) != 1 {
				return fmt.Errorf("%s does not hold %q exactly once", file, edit[0])
			}
			source = bytes.Replace(source, []byte(edit[0]), []byte(edit[1]), 1)
		}
		replace["../"+file] = filepath.Join(dir, filepath.Base(file))
		if err := os.WriteFile(replace["../"+file], source, 0o600); err != nil {
			return err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	if err := os.WriteFile(overlay, text, 0o600); err != nil {
		return err
	}
	return goBuild(".", "-overlay", overlay, "-ldflags", nameFlag(olderName), "-o", older, "../cmd/tso")
}

func nameFlag(name string) string { return "-X " + internal + "base/version.release=" + name }

func goBuild(dir string, args ...string) error {
	cmd := exec.Command("go", append([]string{"build", fmt.Sprintf("-race=%t", raceDetector())}, args...)...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	return nil
}

// olderBuild returns a tso that knows only version 1. Call it before t.Parallel, so that the compiler does not run
// beside tests that keep time.
func olderBuild(t *testing.T) string {
	t.Helper()
	longTest(t)
	older, err := buildOnce("tso-older", buildOlder)
	if err != nil {
		t.Fatal(err)
	}
	return older
}

// restartAs stops a process as an operator would, and starts it from another build.
func (r *rig) restartAs(build string, p *cluster.Process) {
	r.t.Helper()
	if p.Running() {
		status, err := p.Terminate(deadline(r.t, patience))
		if err != nil || status != 0 {
			r.t.Fatalf("%v exited with %d, %v", p, status, err)
		}
	}
	p.Binary = build
	r.restart(p)
	r.awaitVoters()
}

func (r *rig) awaitVoters() {
	r.t.Helper()
	r.await("every member votes", func(s cluster.Status) bool {
		return !slices.ContainsFunc(s.Store.Members, func(m cluster.Member) bool { return !m.Voter })
	})
}

// roll restarts every process from another build, one at a time, and calls between after each.
func (r *rig) roll(build string, between func()) {
	r.t.Helper()
	for _, p := range r.Processes() {
		r.restartAs(build, p)
		between()
	}
}

func (r *rig) upgrade() (u report.Upgrade) {
	r.t.Helper()
	r.must(json.Unmarshal([]byte(r.run("upgrade status --json")), &u))
	return u
}

func (r *rig) expectVersion(want version.Cluster) {
	r.t.Helper()
	if u := r.upgrade(); u.ClusterVersion != want {
		r.t.Fatalf("the cluster is not at version %d: %+v", want, u)
	}
}

// refusesToFinalize repeats the command until it is refused with a mention. On a busy machine the leader may take a
// member to be down for a moment, and refuse for that reason.
func (r *rig) refusesToFinalize(mention string, flags ...string) {
	r.t.Helper()
	eventually(r.t, "finalize is refused with "+mention, func() bool {
		_, err := r.Run(deadline(r.t, patience), append([]string{"upgrade", "finalize"}, flags...)...)
		return err != nil && strings.Contains(err.Error(), mention)
	})
	r.expectVersion(1)
}

// stopsAsTooOld starts a process from the older build, and expects it to exit and say why.
func (r *rig) stopsAsTooOld(older string, p *cluster.Process) {
	r.t.Helper()
	p.Binary = older
	r.must(p.Start())
	status, err := p.Wait(deadline(r.t, patience))
	if err != nil || status != 1 || !strings.Contains(p.LogTail(3), tooOld) {
		r.t.Fatalf("%v exited with %d, %v; want 1, and a mention of %q in:\n%s", p, status, err, tooOld, p.LogTail(3))
	}
}

// everyMemberReports waits until each member's own catalog meets a condition.
func (r *rig) everyMemberReports(what string, holds func(report.Status) bool) {
	r.t.Helper()
	for _, member := range r.Members() {
		conn, err := grpc.NewClient(member.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		r.must(err)
		eventually(r.t, fmt.Sprintf("%v reports %s", member, what), func() bool {
			response, _ := tsov1.NewAdminClient(conn).Status(deadline(r.t, promise), &tsov1.StatusRequest{})
			var status report.Status
			return json.Unmarshal([]byte(response.GetJson()), &status) == nil && holds(status)
		})
		conn.Close()
	}
}

// createFarAhead creates a tenant two days ahead, which takes an offset that every member must save.
func (r *rig) createFarAhead(tenant uint64) {
	r.t.Helper()
	r.insist("tenant create %d --above %d", tenant, r.get(1)+48*hour)
	r.everyMemberReports(fmt.Sprint("the offset of tenant ", tenant), func(status report.Status) bool {
		return slices.ContainsFunc(status.Offsets, func(o report.Offset) bool { return uint64(o.Tenant) == tenant && o.OffsetMS > 0 })
	})
	r.tenants = append(r.tenants, tenant)
}

// splitPinnedGroup splits a tenant off from group 1, which is pinned. It checks whether each member has pinned the new
// group, and then merges that group back.
func (r *rig) splitPinnedGroup(wantPinned bool) {
	r.t.Helper()
	child := r.split(1, 4)
	r.everyMemberReports(fmt.Sprintf("group %d with pinned=%t", child, wantPinned), func(status report.Status) bool {
		return slices.ContainsFunc(status.Groups, func(g report.Group) bool { return uint64(g.ID) == child && g.Pinned == wantPinned })
	})
	r.run("group merge %d --into 1", child)
}

func TestUpgradeRollsAndRollsBackUntilItIsFinalized(t *testing.T) {
	older := olderBuild(t)
	r := start(t, shape{Config: cluster.Config{Binary: older}, ahead: true})
	tenant := uint64(1000)
	behavesAsVersion1 := func() {
		// A newer member that followed its own rule would pin the new group, and so part from the older members.
		r.splitPinnedGroup(false)
		tenant++
		r.createFarAhead(tenant)
		r.run("tenant move 1 --to %d", 1+tenant%3)
		r.servesAll()
		r.expectVersion(1)
	}

	r.roll(binary, behavesAsVersion1)
	r.roll(older, behavesAsVersion1)

	lastMember, lastServer := r.Members()[2], r.Servers()[2]
	for _, p := range without(without(r.Processes(), lastMember), lastServer) {
		r.restartAs(binary, p)
	}
	eventually(t, "upgrade status names the two older processes", func() bool {
		return slices.Equal(r.upgrade().Waiting, []ids.Address{ids.Address(lastMember.Address), ids.Address(lastServer.Address)})
	})
	r.refusesToFinalize(lastMember.Address + " runs " + olderName)
	lastMember.Kill()
	r.refusesToFinalize(lastMember.Address + " is down")
	r.restartAs(binary, lastMember)
	// An older server that is between two incarnations holds nothing back, so a real command could succeed.
	r.refusesToFinalize(lastServer.Address+" runs "+olderName, "--dry-run")
	behavesAsVersion1()

	// A server that sleeps through the end of the upgrade is revoked, and so does not hold it back.
	lastServer.Pause()
	r.finalize()
	r.run("upgrade finalize")
	lastServer.Resume()
	if status, err := lastServer.Wait(deadline(t, patience)); err != nil || status != 1 || !strings.Contains(lastServer.Log(), tooOld) {
		t.Fatalf("the older server woke, and exited with %d, %v; want 1, and a mention of %q", status, err, tooOld)
	}
	r.stopsAsTooOld(older, lastServer)
	r.restartAs(binary, lastServer)

	r.splitPinnedGroup(true)
	r.createFarAhead(tenant + 1)
}

// finalized returns a cluster that began at version 1, and each member's log from just before the upgrade was finalized.
func finalized(t *testing.T, older string) (r *rig, oldLogs [][]byte) {
	r = start(t, shape{Config: cluster.Config{Binary: older}})
	r.roll(binary, func() {})
	for _, member := range r.Members() {
		log, err := os.ReadFile(logOf(member))
		r.must(err)
		oldLogs = append(oldLogs, log)
	}
	r.finalize()
	return r, oldLogs
}

// insist repeats a command until it succeeds. It is for commands that are refused while a process seems to be down or
// is being revoked, which can happen at any moment on a busy machine.
func (r *rig) insist(format string, args ...any) {
	r.t.Helper()
	eventually(r.t, "tso "+fmt.Sprintf(format, args...)+" succeeds", func() bool {
		_, err := r.Run(deadline(r.t, patience), words(format, args...)...)
		return err == nil
	})
}

func (r *rig) finalize() {
	r.t.Helper()
	r.insist("upgrade finalize")
	r.expectVersion(version.Newest)
}

func TestOlderMemberStopsAfterAnUpgradeWhateverItsDiskHolds(t *testing.T) {
	older := olderBuild(t)
	r, oldLogs := finalized(t, older)
	member := r.Members()[0]
	member.Kill()
	r.stopsAsTooOld(older, member)
	r.must(os.WriteFile(logOf(member), oldLogs[0], 0o600))
	r.stopsAsTooOld(older, member)
	r.must(os.RemoveAll(member.DataDir))
	r.stopsAsTooOld(older, member)
	r.restartAs(binary, member)
}

// The older member has no way to know of the upgrade until it has helped to restart the store.
func TestOlderMemberWithAnOldDiskCannotUndoAnUpgradeInARestart(t *testing.T) {
	older := olderBuild(t)
	r, oldLogs := finalized(t, older)
	r.run("tenant move 1 --to 2")
	member := r.Members()[0]
	r.outage(func() {
		killAll(r.Members())
		r.must(os.WriteFile(logOf(member), oldLogs[0], 0o600))
		for _, other := range without(r.Members(), member) {
			r.must(other.Start())
		}
		r.stopsAsTooOld(older, member)
	})
	r.servesAll()
	r.expectVersion(version.Newest)
}

// goBack kills every process, and gives each member its old log.
func (r *rig) goBack(oldLogs [][]byte) {
	killAll(r.Processes())
	for i, member := range r.Members() {
		r.must(os.WriteFile(logOf(member), oldLogs[i], 0o600))
	}
}

// The servers have lost their files, so nothing remembers the upgrade, and no operator is needed.
func TestStoreThatRestartsFromBeforeAnUpgradeCanFinalizeItAgain(t *testing.T) {
	r, oldLogs := finalized(t, olderBuild(t))
	r.outage(func() {
		r.goBack(oldLogs)
		for _, server := range r.Servers() {
			r.must(os.RemoveAll(stateDirOf(server)))
		}
		r.restart(r.Processes()...)
	})
	r.servesAll()
	r.expectVersion(1)
	r.finalize()
}

// Finalizing is a command, so the servers' files prove that commands are lost. An advance could be among them.
func TestStoreThatHasLostAnUpgradeWaitsUntilOverruledAndCanFinalizeItAgain(t *testing.T) {
	r, oldLogs := finalized(t, olderBuild(t))
	r.awaitMemories()
	r.outage(func() {
		r.goBack(oldLogs)
		r.expectSilence(func() {
			for _, p := range slices.Concat(r.Servers(), r.Members()) {
				r.must(p.Start())
			}
			r.awaitHalt()
		})
		var witnesses []string
		for address := range printed[report.Status](r, "status").Store.Witnesses {
			witnesses = append(witnesses, string(address))
		}
		r.run("member overrule %s", strings.Join(witnesses, " "))
	})
	r.servesAll()
	r.expectVersion(1)

	// At this version the servers get no later marks, so their files still have the overruled ones.
	r.outage(func() {
		killAll(r.Processes())
		r.restart(r.Processes()...)
	})
	r.servesAll()
	r.finalize()
	r.awaitMemories()
}

func TestClusterOfMixedBuildsFormsAtTheOlderVersion(t *testing.T) {
	older := olderBuild(t)
	r := start(t, shape{Config: cluster.Config{Prepare: func(p *cluster.Process) {
		if strings.HasSuffix(p.Name, "-2") {
			p.Binary = older
		}
	}}})
	r.expectVersion(1)
	r.restartAs(binary, r.Members()[1])
	r.restartAs(binary, r.Servers()[1])
	r.finalize()
}

func TestOlderBuildRestoresABackupOnlyFromBeforeTheUpgradeWasFinalized(t *testing.T) {
	older := olderBuild(t)
	r := start(t, shape{Config: cluster.Config{Binary: older}})
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	r.roll(binary, func() {})
	r.run("backup %s", before)
	r.finalize()
	r.run("backup %s", after)
	r.lose()

	next := &rig{Cluster: startCluster(t, cluster.Config{Binary: older}), t: t}
	rejects(t, next.Cluster, fmt.Sprintf(restoreCommand, after, "none"), "use a newer tso")
	err := admin.Client{Members: next.Store()}.Restore(deadline(t, patience), []byte(readFile(t, after)), 0, false)
	if err == nil || !strings.Contains(err.Error(), "this cluster is at version 1") {
		t.Errorf("a newer client's restore ended with %v; want it refused for the cluster's version", err)
	}
	next.run(restoreCommand, before, "none")
	r.continuesOn(next.Cluster)
}
