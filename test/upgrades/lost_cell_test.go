package upgrades

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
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
	before := timestampOf(old, 5)
	rig.KillAll(old.Processes())

	rig.Rejects(t, r.Cluster, "tenant create 5 --force", "add --above")
	rig.Rejects(t, r.Cluster, "cell remove old --force --dry-run", "add --above")
	rig.Rejects(t, r.Cluster, "cell remove old --force", "add --above")
	r.Operate("cell remove old --force --above %d", before)
	r.Prints("tenant create 5", "advanced tenant 5 to")
	if after := timestampOf(r, 5); after <= before {
		t.Errorf("the tenant got %d after %d", after, before)
	}
}

// A store that has restarted puts its tenants some seconds ahead, with no advance.
func TestSurvivorThatIsNotFinalizedCreatesAnIDAboveTheUsualLeadOfALostCell(t *testing.T) {
	rig.LongTest(t)
	for name, commands := range map[string][]string{"removed": {"cell remove lost --force", "tenant create 5"}, "silent": {"tenant create 5 --force"}} {
		t.Run(name, func(t *testing.T) {
			lost := rig.StartBare(t, cluster.Config{})
			r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: olderBuild(t)}), T: t}
			r.Operate("init --groups 3 --tenants 0")
			rig.KillAll(r.Processes())
			startAsThisBuild(r)
			r.Operate("cell add lost %s", lost.StoreFlag())
			rig.KillAll(lost.Processes())
			lost.Restart(lost.Processes()...)
			before := timestampOf(lost, 5)
			rig.KillAll(lost.Processes())
			for _, command := range commands {
				r.Operate("%s", command)
			}
			if after := timestampOf(r, 5); after <= before {
				t.Errorf("the tenant got %d after %d", after, before)
			}
		})
	}
}

func timestampOf(r *rig.Rig, tenant int) uint64 {
	return assert.Must(strconv.ParseUint(strings.TrimSpace(r.Operate("get %d", tenant)), 10, 64))
}
