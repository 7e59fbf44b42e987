package identity

import (
	"os"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// missNewStore keeps one server down while another store forms at all of its store's addresses, and is given a command.
func missNewStore(t *testing.T, command func(backup string) string) (r *rig.Rig, late *cluster.Process) {
	t.Parallel()
	r = &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 2 --tenants 4")
	file, others := r.TakeBackup(), r.Servers()[1:]
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	for _, p := range slices.Concat(r.Members(), others) {
		r.Must(p.Start())
	}
	rig.Eventually(t, "the servers have registered", func() bool { return len(r.StatusNow().Servers) == len(others) })
	r.Operate("%s", command(file))
	return r, r.Servers()[0]
}

func TestRestartedServerJoinsAnUnrelatedClusterAtItsAddressesOnlyByItsID(t *testing.T) {
	r, late := missNewStore(t, func(string) string { return "init --groups 2 --tenants 4" })
	id := rig.Printed[report.Status](r, "status").Store.Cluster
	r.Must(late.Start())
	rig.AwaitLog(t, late, "start the server with --cluster "+id)
	if servers := r.StatusNow().Servers; len(servers) == len(r.Servers()) {
		t.Errorf("the other cluster has the servers %v", servers)
	}
	r.Get(1)

	late.Kill()
	late.Args = append(late.Args, "--cluster", id)
	r.Restart(late)
}

func TestRestartedServerJoinsAClusterThatWasRestoredWhileItWasDown(t *testing.T) {
	rig.LongTest(t)
	r, late := missNewStore(t, func(backup string) string { return "restore " + backup + " --old-cluster-stopped --advanced-to none" })
	r.Restart(late)
}
