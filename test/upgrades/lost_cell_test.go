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
	get := func(r *rig.Rig) uint64 {
		return assert.Must(strconv.ParseUint(strings.TrimSpace(r.Operate("get 5")), 10, 64))
	}
	before := get(old)
	rig.KillAll(old.Processes())

	rig.Rejects(t, r.Cluster, "tenant create 5 --force", "add --above")
	rig.Rejects(t, r.Cluster, "cell remove old --force --dry-run", "add --above")
	rig.Rejects(t, r.Cluster, "cell remove old --force", "add --above")
	r.Operate("cell remove old --force --above %d", before)
	r.Prints("tenant create 5", "advanced tenant 5 to")
	if after := get(r); after <= before {
		t.Errorf("the tenant got %d after %d", after, before)
	}
}
