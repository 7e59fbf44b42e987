package upgrades

import (
	"os"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The heartbeats of the floor's release do not say at which version it runs. In these tests a member of this build has a disk that
// does not tell, or that tells the wrong one.

// finalizeToFloor finalizes a cluster of the floor's release, and returns each member's log from before.
func finalizeToFloor(r *rig.Rig) (oldLogs [][]byte) {
	oldLogs = report.List(r.Members(), func(p *cluster.Process) []byte { return []byte(rig.ReadFile(r.T, rig.LogOf(p))) })
	r.Insist("upgrade finalize")
	r.ExpectVersion(version.Floor)
	return oldLogs
}

func TestMemberWithAnEmptyOrOldDiskJoinsTheFloorsReleaseAtTheFloor(t *testing.T) {
	withPasts(t, []string{"0.4.0-left-at-4"}, func(r *rig.Rig, old string) {
		oldLogs, m := finalizeToFloor(r), r.Members()
		m[0].Kill()
		r.Must(os.WriteFile(rig.LogOf(m[0]), oldLogs[0], 0o600))
		r.RestartAs(rig.Binary, m[0])
		m[0].Kill()
		r.Must(os.RemoveAll(m[0].DataDir))
		r.RestartAs(rig.Binary, m[0])

		// The store cannot restart without it.
		r.Outage(func() {
			rig.KillAll(m)
			r.Must(os.WriteFile(rig.LogOf(m[0]), oldLogs[0], 0o600))
			startAs(r, rig.Binary, m[0])
			startAs(r, old, m[1], m[2])
		})
		r.ServesAll()
		r.ExpectVersion(version.Floor)
	})
}

func TestNewcomerOfThisBuildIsAddedToTheFloorsRelease(t *testing.T) {
	withPasts(t, []string{"0.4.0"}, func(r *rig.Rig, _ string) {
		newcomer := r.StartMember()
		rig.UseBuild(rig.Binary, newcomer)
		r.Must(r.AddMember(rig.Deadline(r.T, rig.Patience), newcomer))
		r.Must(newcomer.WaitReady(rig.Deadline(r.T, rig.Patience)))
		r.HasVoters(5)
	})
}

func TestMemberAtTheFloorStaysOutOfAStoreThatHasGoneBackBelowIt(t *testing.T) {
	withPasts(t, []string{"0.4.0-left-at-4"}, func(r *rig.Rig, old string) {
		oldLogs, member := finalizeToFloor(r), r.Members()[0]
		r.RestartAs(rig.Binary, member)
		r.Outage(func() {
			rig.KillAll(r.Processes())
			for i, p := range r.Members()[1:] {
				r.Must(os.WriteFile(rig.LogOf(p), oldLogs[1+i], 0o600))
			}
			for _, server := range r.Servers() {
				r.Must(os.RemoveAll(rig.StateDirOf(server)))
			}
			startAs(r, old, rig.Without(r.Processes(), member)...)
		})
		r.ServesAll()
		r.ExpectVersion(version.Floor - 1)

		log := logsOf(r, member)[0]
		saysWhatToDo(r, member)
		time.Sleep(longerThanARestart)
		if logsOf(r, member)[0] != log {
			r.T.Error("the member has changed its log")
		}
	})
}
