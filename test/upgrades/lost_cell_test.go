package upgrades

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestTenantOfALostCellOfTheReleaseIsCreatedAgainOnlyAboveABound(t *testing.T) {
	rig.LongTest(t)
	old := rig.StartBare(t, cluster.Config{Binary: olderBuild(t)})
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 0")
	r.Operate("cell add old %s", old.StoreFlag())
	old.Operate("tenant advance 5 --to %d", time.Now().Add(time.Hour).UnixMilli()<<stamp.CounterBits)
	before := rig.Printed[uint64](old, "get 5")
	rig.KillAll(old.Processes())

	rig.Rejects(t, r.Cluster, "tenant create 5 --force", "add --above")
	rig.Rejects(t, r.Cluster, "cell remove old --force --dry-run", "add --above")
	rig.Rejects(t, r.Cluster, "cell remove old --force", "add --above")
	r.Operate("cell remove old --force --above %d", before)
	r.Prints("tenant create 5", "advanced tenant 5 to")
	if after := rig.Printed[uint64](r, "get 5"); after <= before {
		t.Errorf("the tenant got %d after %d", after, before)
	}
}
