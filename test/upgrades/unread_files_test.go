package upgrades

import (
	"os"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

const initAgain = "init --groups 1 --tenants 1"

// loseOlderStore returns a stopped cluster of the last release. Only its servers' files know that a tenant was advanced.
func loseOlderStore(t *testing.T) *rig.Rig {
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: olderBuild(t)}), T: t}
	r.Operate(initAgain)
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	return r
}

func TestOlderMembersHoldAnInitToTheFilesOfNewerServers(t *testing.T) {
	rig.LongTest(t)
	r := loseOlderStore(t)
	for _, server := range r.Servers() {
		server.Binary = rig.Binary
	}
	r.Restart(r.Processes()...)
	rig.Rejects(t, r.Cluster, initAgain, "had timestamps up to")
}

func TestNewerMembersReadTheFilesOfOlderServersAndWaitForNoneThatHasNone(t *testing.T) {
	rig.LongTest(t)
	r := loseOlderStore(t)
	filed := r.Servers()[0]
	for _, server := range r.Servers()[1:] {
		r.Must(os.RemoveAll(rig.StateDirOf(server)))
	}
	r.Restart(r.Processes()...)
	for _, member := range r.Members() {
		r.RestartAs(rig.Binary, member)
	}
	rig.Rejects(t, r.Cluster, initAgain, "had timestamps up to")
	r.Operate("member overrule --files %s", filed.Address)
	r.Operate(initAgain)
	r.Get(1)
}

// The store forms at a version that the older server cannot run, so that stops before it has said anything.
func TestOlderServerThatCannotJoinHoldsUpAnInit(t *testing.T) {
	rig.LongTest(t)
	r := loseOlderStore(t)
	older, others := r.Servers()[0], rig.Without(r.Processes(), r.Servers()[0])
	for _, server := range r.Servers()[1:] {
		r.Must(os.RemoveAll(rig.StateDirOf(server)))
	}
	for _, p := range others {
		p.Binary = rig.Binary
		r.Must(p.Start())
	}
	for _, p := range others {
		r.Must(p.WaitReady(rig.Deadline(t, rig.Patience)))
	}
	r.Must(older.Start())
	rig.AwaitLog(t, older, tooOld)
	rig.Rejects(t, r.Cluster, initAgain, "has not read the files of "+older.Address)
	older.Binary = rig.Binary
	r.Restart(older)
	rig.Rejects(t, r.Cluster, initAgain, "had timestamps up to")
}
