package upgrades

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// This build serves only from version.Floor on. These tests give it what older clusters have stored, and older clusters that still run.

const (
	secondRelease = "../testdata/releases/v0.2.0"
	thirdRelease  = "../testdata/releases/v0.3.0"
	// floorRelease is the first that can run version.Floor.
	floorRelease = "../testdata/releases/v0.4.0"

	// longerThanARestart is time for a store to restart with a member missing, if it is going to.
	longerThanARestart = 7 * time.Second
)

// past says how a cluster came to be.
type past struct {
	formedBy string // A release, or "" for a build that knows only version 1.
	lastRun  string // A later release that took it over and was not finalized, if any did.
	version  version.Cluster
	members  int
	flag     string
}

var pasts = map[string]past{
	"version-1":           {version: 1},
	"0.1.0":               {formedBy: firstRelease, version: 2},
	"0.1.0-three":         {formedBy: firstRelease, version: 2, members: 3, flag: "--trust-clocks"},
	"0.1.0-five":          {formedBy: firstRelease, version: 2, members: 5, flag: "--strict"},
	"0.2.0-left-at-2":     {formedBy: firstRelease, lastRun: secondRelease, version: 2},
	"0.2.0":               {formedBy: secondRelease, version: 3},
	"0.3.0-left-at-2":     {formedBy: firstRelease, lastRun: thirdRelease, version: 2},
	"0.3.0-left-at-3":     {formedBy: secondRelease, lastRun: thirdRelease, version: 3},
	"0.3.0-six-left-at-3": {formedBy: secondRelease, lastRun: thirdRelease, version: 3, members: 6},
	"0.3.0":               {formedBy: thirdRelease, version: 4},
	"0.4.0-raised-to-4":   {formedBy: secondRelease, lastRun: floorRelease, version: 4},
	"0.4.0-left-at-4":     {formedBy: thirdRelease, lastRun: floorRelease, version: 4},
	"0.4.0-six-left-at-4": {formedBy: thirdRelease, lastRun: floorRelease, version: 4, members: 6},
	"0.4.0":               {formedBy: floorRelease, version: 5},
}

// withPasts runs a test on a cluster under load with each of the named pasts. Old is the build that the cluster runs.
func withPasts(t *testing.T, names []string, test func(r *rig.Rig, old string)) {
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			p := pasts[name]
			config := cluster.Config{Members: p.members, MemberFlags: strings.Fields(p.flag)}
			if p.formedBy == "" {
				config.Binary = buildVersion1(t)
			} else {
				config.Binary, _ = rig.BuildRelease(t, p.formedBy)
			}
			old := config.Binary
			if p.lastRun != "" {
				old, _ = rig.BuildRelease(t, p.lastRun)
			}
			r := rig.Start(t, rig.Shape{Config: config, Ahead: true})
			if p.lastRun != "" {
				r.RestartAllAs(old)
			}
			r.ExpectVersion(p.version)
			test(r, old)
		})
	}
}

// buildVersion1 returns the first release as it was before version 2. The edit reaches the compiler as an overlay.
func buildVersion1(t *testing.T) string {
	released, _ := rig.BuildRelease(t, firstRelease)
	built, err := rig.BuildOnce("version-1", func(into string) error {
		source := filepath.Dir(filepath.Dir(released))
		file, edited, overlay := filepath.Join(source, "internal/base/version/version.go"), into+".go", into+".json"
		assert.NoError(os.WriteFile(edited, []byte(strings.Replace(rig.ReadFile(t, file), "Newest = InheritedPin", "Newest = First", 1)), 0o600))
		assert.NoError(os.WriteFile(overlay, assert.Must(json.Marshal(map[string]any{"Replace": map[string]string{file: edited}})), 0o600))
		return rig.GoBuild(source, "-buildvcs=false", "-overlay", overlay, "-o", into, "./cmd/tso")
	})
	if err != nil {
		t.Fatal(err)
	}
	return built
}

// The tenants that furnish makes. No load asks for them.
const (
	advancedTenant = 1000
	deletedTenant  = 1001
	limitedTenant  = 1002
)

// furnish gives a cluster one of each thing that an operator can have set, and returns the deleted tenant's last timestamp.
func furnish(r *rig.Rig) (deleted uint64) {
	r.Insist("tenant create %d --above %d", advancedTenant, r.Get(1)+6*rig.Hour)
	r.Insist("tenant create %d --above %d", deletedTenant, r.Get(1)+12*rig.Hour)
	deleted = r.Get(deletedTenant)
	r.Operate("tenant delete %d", deletedTenant)
	r.Operate("tenant create %d", limitedTenant)
	r.Operate("tenant limit %d --requests 500 --values 9000", limitedTenant)
	r.Split(1, 1, 4)
	r.Operate("balancer pause")
	return deleted
}

// statusOf asks with this build's command, whichever the rig uses.
func statusOf(r *rig.Rig) (s report.Status) {
	r.T.Helper()
	said, err := exec.CommandContext(rig.Deadline(r.T, rig.Patience), rig.Binary, "status", "--json", "--store", r.StoreFlag()).Output()
	r.Must(err)
	r.Must(json.Unmarshal(said, &s))
	return s
}

// settings describes what operators have set.
func settings(s report.Status) string {
	groups := report.List(s.Groups, func(g report.Group) string { return fmt.Sprint(g.ID, g.Tenants, g.Pinned) })
	return fmt.Sprint(groups, s.Limits, s.BalancerPaused)
}

// keepsPast demands that a furnished cluster's tenants are as they were, and returns the last timestamps of the two that are ahead.
func keepsPast(r *rig.Rig, want string, advanced, deleted uint64) (uint64, uint64) {
	r.T.Helper()
	if got := settings(statusOf(r)); got != want {
		r.T.Errorf("the cluster has\n%s\nand had\n%s", got, want)
	}
	r.Insist("tenant create %d", deletedTenant)
	nowAdvanced, nowDeleted := r.Get(advancedTenant), r.Get(deletedTenant)
	if nowAdvanced <= advanced || nowDeleted <= deleted {
		r.T.Errorf("two tenants got %d and %d, after %d and %d", nowAdvanced, nowDeleted, advanced, deleted)
	}
	r.Operate("tenant delete %d", deletedTenant)
	return nowAdvanced, nowDeleted
}

func TestStoredClusterOpensWholeAtTheFloorAndTheFloorsReleaseCanComeBack(t *testing.T) {
	back, _ := rig.BuildRelease(t, floorRelease)
	withPasts(t, slices.Sorted(maps.Keys(pasts)), func(r *rig.Rig, _ string) {
		deleted := furnish(r)
		before, advanced := statusOf(r), r.Get(advancedTenant)
		for _, build := range []string{rig.Binary, back, rig.Binary} {
			r.RestartAllAs(build)
			r.ExpectVersion(version.Floor)
			r.ServesAll()
			advanced, deleted = keepsPast(r, settings(before), advanced, deleted)
		}
		if id := statusOf(r).Store.Cluster; id != before.Store.Cluster {
			r.T.Errorf("cluster %s has become %s", before.Store.Cluster, id)
		}
		r.Finalize()
		r.Primary(1).Kill()
	})
}

func TestOldDiskIsBackedUpAndRestoredByThisBuildAlone(t *testing.T) {
	withPasts(t, []string{"version-1", "0.1.0-three", "0.2.0", "0.3.0-left-at-3", "0.3.0", "0.4.0-left-at-4"}, func(r *rig.Rig, _ string) {
		deleted := furnish(r)
		before, advanced, leader := statusOf(r), r.Get(advancedTenant), r.Leader()
		time.Sleep(2 * time.Second) // A later entry then shows on the disk that the last command was committed.
		r.Lose()
		r.Tenants = nil

		next, file := &rig.Rig{Cluster: rig.StartCluster(r.T, cluster.Config{}), T: r.T}, filepath.Join(r.T.TempDir(), "tso.backup")
		next.Operate("backup %s --from-data %s", file, leader.DataDir)
		next.Operate(rig.RestoreCommand, file, "none")
		next.ExpectVersion(version.Newest)
		keepsPast(next, settings(before), advanced, deleted)
	})
}

// saysWhatToDo starts a process from this build, and waits until its log and its readiness both give the upgrade's steps.
func saysWhatToDo(r *rig.Rig, p *cluster.Process) {
	r.T.Helper()
	p.Binary = rig.Binary
	r.Must(p.Start())
	rig.AwaitLog(r.T, p, version.HowToReachFloor)
	rig.Eventually(r.T, "its readiness says the same", func() bool {
		response, err := http.Get("http://" + p.Address + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return strings.Contains(string(assert.Must(io.ReadAll(response.Body))), version.HowToReachFloor)
	})
}

// logsOf leaves out the zeros with which a member reserves room.
func logsOf(r *rig.Rig, members ...*cluster.Process) []string {
	return report.List(members, func(p *cluster.Process) string { return strings.TrimRight(rig.ReadFile(r.T, rig.LogOf(p)), "\x00") })
}

func TestRollingStraightToThisBuildChangesNothingAndCanBeTakenBack(t *testing.T) {
	withPasts(t, []string{"0.1.0", "0.2.0", "0.3.0-left-at-3", "0.3.0", "0.4.0-left-at-4"}, func(r *rig.Rig, old string) {
		member, server, was := r.Members()[0], r.Primary(1), r.Upgrade().ClusterVersion
		r.Terminate(member)
		r.Terminate(server)
		log := logsOf(r, member)
		r.Must(os.RemoveAll(rig.StateDirOf(server)))
		saysWhatToDo(r, member)
		saysWhatToDo(r, server)
		if a := rig.PostOnce(rig.Deadline(r.T, longerThanARestart), rig.TimestampsURL(server.Address, 1)); a.First != 0 {
			r.T.Errorf("the server gave %d", a.First)
		}
		time.Sleep(longerThanARestart)
		files, _ := os.ReadDir(rig.StateDirOf(server))
		saved := slices.ContainsFunc(files, func(f os.DirEntry) bool { return assert.Must(f.Info()).Size() > 0 })
		if !slices.Equal(logsOf(r, member), log) || saved {
			r.T.Errorf("the member has changed its log, or the server has saved one of %v", files)
		}
		if waiting := len(slices.DeleteFunc(r.Upgrade().Processes, func(p report.Process) bool { return p.Up })); waiting != 2 {
			r.T.Errorf("the cluster counts a process of this build: %+v", r.Upgrade())
		}

		member.Kill() // An empty disk makes no difference.
		r.Must(os.RemoveAll(member.DataDir))
		saysWhatToDo(r, member)
		r.ServesAll()

		rig.KillAll([]*cluster.Process{member, server})
		member.Binary, server.Binary = old, old
		r.Restart(member, server)
		r.ExpectVersion(was)
	})
}

// startAs starts some dead processes from a build, and does not wait for them.
func startAs(r *rig.Rig, build string, processes ...*cluster.Process) {
	for _, p := range processes {
		p.Binary = build
		r.Must(p.Start())
	}
}

// An operator rolls on, though no new member gets ready. The last old member is then all that tells this from a planned stop.
func TestVersionIsRaisedOnlyOnceTheLastOldMemberHasStopped(t *testing.T) {
	withPasts(t, []string{"0.1.0", "0.2.0", "0.3.0-left-at-3", "0.3.0", "0.4.0-left-at-4"}, func(r *rig.Rig, old string) {
		last, rest := r.Members()[0], r.Members()[1:]
		r.Outage(func() {
			rig.KillAll(slices.Concat(rest, r.Servers()))
			logs := logsOf(r, rest...)
			r.ExpectSilence(func() {
				startAs(r, rig.Binary, slices.Concat(rest, r.Servers())...)
				time.Sleep(longerThanARestart)
			})
			if !slices.Equal(logsOf(r, rest...), logs) {
				r.T.Error("a member has changed its log")
			}
			rig.AwaitLog(r.T, rest[0], "store member "+last.Address+" runs")
			last.Kill()
		})
		r.ServesAll()
		r.ExpectVersion(version.Floor)

		// The member has missed the raise, and comes back as it was. Only a build that can run the floor may stay.
		if strings.Contains(old, filepath.Base(floorRelease)) {
			r.RestartAs(old, last)
			return
		}
		stopsAsTooOld(r, old, last)
		r.RestartAs(rig.Binary, last)
	})
}

// The member that missed the raise is needed for a later restart, beside one that was rolled back and one whose build cannot run the floor.
func TestDiskThatMissedTheRaiseHelpsToRestartTheStore(t *testing.T) {
	back, _ := rig.BuildRelease(t, floorRelease)
	withPasts(t, []string{"0.1.0", "0.2.0", "0.3.0"}, func(r *rig.Rig, old string) {
		m := r.Members()
		oldLog := []byte(rig.ReadFile(r.T, rig.LogOf(m[3])))
		r.Outage(func() {
			rig.KillAll(r.Processes())
			startAs(r, rig.Binary, rig.Without(r.Processes(), m[0])...)
		})
		r.ServesAll()
		r.Insist("tenant create %d --above %d", advancedTenant, r.Get(1)+6*rig.Hour)
		advanced := r.Get(advancedTenant)

		r.Outage(func() {
			rig.KillAll(m)
			r.Must(os.WriteFile(rig.LogOf(m[3]), oldLog, 0o600))
			startAs(r, old, m[3])
			startAs(r, rig.Binary, m[0], m[1])
			startAs(r, back, m[2])
		})
		r.ServesAll()
		r.ExpectVersion(version.Floor)
		if got := r.Get(advancedTenant); got <= advanced {
			r.T.Errorf("the advanced tenant got %d after %d", got, advanced)
		}
		m[3].Kill()
	})
}

// The servers' files show that entries are lost. A restart makes up for any entry but an operator's command, and the raise is none.
func TestOldDisksThatLoseTheRaiseRepeatItUnlessACommandIsLostToo(t *testing.T) {
	withPasts(t, []string{"0.1.0", "0.2.0", "0.3.0"}, func(r *rig.Rig, _ string) {
		var oldLogs [][]byte
		r.Outage(func() {
			rig.KillAll(r.Processes())
			oldLogs = report.List(r.Members(), func(p *cluster.Process) []byte { return []byte(rig.ReadFile(r.T, rig.LogOf(p))) })
		})
		for range 2 {
			r.Outage(func() {
				goBack(r, oldLogs)
				startAs(r, rig.Binary, r.Processes()...)
			})
			r.ServesAll()
			r.ExpectVersion(version.Floor)
			r.AwaitMemories()
		}

		r.Operate("tenant create %d", limitedTenant)
		r.AwaitMemories()
		r.Outage(func() {
			goBack(r, oldLogs)
			r.ExpectSilence(func() {
				startAs(r, rig.Binary, slices.Concat(r.Servers(), r.Members())...)
				r.AwaitHalt()
			})
			overruleWitnesses(r)
		})
		r.ServesAll()
		r.ExpectVersion(version.Floor)
	})
}

func overruleWitnesses(r *rig.Rig) {
	type status struct { // Only as much as every release's command prints alike.
		Store struct{ Witnesses map[string]string }
	}
	witnesses := maps.Keys(rig.Printed[status](r, "status").Store.Witnesses)
	r.Operate("member overrule %s", strings.Join(slices.Collect(witnesses), " "))
}

func TestNoClusterFormsWithABuildThatCannotRunTheFloor(t *testing.T) {
	old, _ := rig.BuildRelease(t, thirdRelease)
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	m := r.Members()
	startAs(r, old, m[0])
	startAs(r, rig.Binary, m[1], m[2])
	saysWhatToDo(r, m[3])
	m[0].Kill()
	startAs(r, rig.Binary, m[0])
	r.Insist("upgrade status")
	r.ExpectVersion(version.Newest)
}
