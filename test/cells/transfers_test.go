package cells

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func inAnHour() tso.Timestamp { return tso.Timestamp(time.Now().Add(time.Hour).UnixMilli() << 18) }

func cellsOf(r *rig.Rig) []report.Cell {
	return rig.Printed[struct{ Cells []report.Cell }](r, "cell list --json").Cells
}

func TestTenantsMoveThereAndBackWithTheirOffsetsAndLimits(t *testing.T) {
	p := startPair(t, cluster.Config{}, 8)
	rig.Rejects(t, p.a.Cluster, "tenant transfer 1 --to b", "tell it of one with `tso cell add")
	rig.Rejects(t, p.a.Cluster, "cell add b "+p.a.StoreFlag(), "this cell itself")
	p.link()
	p.a.Operate("tenant advance 1 --to %d", inAnHour())
	p.a.Operate("tenant limit 2 --requests 5000")
	p.serves(p.a, 1, 2, 3)
	p.keepAskingBoth(1, 2, 3)

	p.a.Prints("tenant transfer 1 2 3 --to b", "transferred tenants 1")
	p.serves(p.b, 1, 2, 3)
	p.hasLeft(p.a, 1, "b")
	p.a.Operate("tenant transfer 1 2 3 --to b")
	p.b.Prints("tenant show 2", "5000")
	rig.Rejects(t, p.a.Cluster, "tenant show 2", "has moved to cell b")
	rig.Rejects(t, p.a.Cluster, "tenant delete 2", "has moved to cell b")
	p.a.Prints("events --tenant 3", "to cell b")
	p.b.Prints("events --tenant 3", "from another cell")
	p.a.Prints("cell list", "3 sent")

	operator := assert.Must(admin.New(p.b.Store()))
	defer operator.Close()
	ctx := rig.Deadline(t, rig.Patience)
	if done, err := operator.TransferTenants(ctx, admin.TransferOptions{}, "a", 1, 2, 3); err != nil || done.Arrived != 3 {
		t.Fatalf("TransferTenants = %+v, %v", done, err)
	}
	p.serves(p.a, 1, 2, 3)
	if err := operator.LimitTenants(ctx, admin.Limit{}, 2); !errors.Is(err, admin.ErrMoved) || !errors.Is(err, admin.ErrRefused) {
		t.Errorf("limiting a tenant that has left: got %v; want ErrMoved", err)
	}
	if offsets := rig.Printed[report.Status](p.a, "status --json").Offsets; len(offsets) != 1 {
		t.Errorf("the tenants with offsets are %+v; want only the one that was advanced", offsets)
	}
	rig.Eventually(t, "the metrics count the tenants", func() bool {
		return rig.Scrape(t, p.a.Leader())[`tso_cell_tenants_received_total{cell="b"}`] == 3
	})
}

func TestDestinationThatRefusesOrIsDownStopsNobody(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 8).link()
	rig.KillAll(p.a.Processes())
	p.b.Operate("tenant create 1 --force")
	p.a.Restart(p.a.Processes()...)
	rig.Rejects(t, p.a.Cluster, "tenant transfer 1 2 --to b", "tenant 1 did not move, and 1 did: cell b refuses tenant 1, since it has a tenant with that ID")
	p.serves(p.a, 1)
	p.serves(p.b, 2)

	rig.KillAll(p.b.Processes())
	rig.Rejects(t, p.a.Cluster, "tenant transfer 3 4 5 --to b --timeout 6s", "the stores finish the transfer by themselves")
	p.serves(p.a, 3, 4, 5)
	rig.Eventually(t, "the status says that the cell is down", func() bool { return cellsOf(p.a)[0].Trouble != "" })
	p.a.Operate("tenant transfer 4 --cancel")
	p.a.Operate("tenant delete 5")
	p.b.Restart(p.b.Processes()...)
	rig.Eventually(t, "the stores have finished", func() bool { c := cellsOf(p.a)[0]; return c.Offered+c.Leaving == 0 })
	p.serves(p.b, 3)
	p.serves(p.a, 4)
	rig.Rejects(t, p.b.Cluster, "tenant create 5 --must-be-new", "tenant 5 was deleted in cell a")
	p.b.Operate("tenant create 5 --must-be-new --above %d", inAnHour())
}

func TestStoresEmptyACellThoughLeadersAndWholeCellsDie(t *testing.T) {
	rig.LongTest(t)
	const tenants = 30_000
	p := startPair(t, cluster.Config{}, tenants).link()
	sample := []uint64{1, 600, 5000, 11_111, 20_000, tenants}
	p.a.Operate("tenant advance 5000 --to %d", inAnHour())
	p.serves(p.a, sample...)
	p.keepAskingBoth(sample...)

	ctx, kill := t.Context(), make(chan struct{})
	go func() {
		defer close(kill)
		_, _ = p.a.Run(ctx, "tenant", "transfer", "--all", "--to", "b") // The faults may outlast its patience.
	}()
	awaitMore := func() (sent uint64) {
		before := cellsOf(p.a)[0].Sent
		rig.Eventually(t, "more tenants have gone", func() bool {
			sent = cellsOf(p.a)[0].Sent
			return sent > before || sent == tenants
		})
		return sent
	}
	for _, victims := range []func() []*cluster.Process{
		func() []*cluster.Process { return []*cluster.Process{p.a.Leader()} },
		func() []*cluster.Process { return []*cluster.Process{p.b.Leader()} },
		p.b.Processes,
		p.a.Processes,
	} {
		awaitMore()
		dead := victims()
		rig.KillAll(dead)
		for _, r := range []*rig.Rig{p.a, p.b} {
			r.Restart(slices.DeleteFunc(r.Processes(), func(one *cluster.Process) bool { return !slices.Contains(dead, one) })...)
		}
	}
	for awaitMore() < tenants {
		time.Sleep(time.Second) // Each look takes a process.
	}
	rig.Eventually(t, "the last have arrived", func() bool { return cellsOf(p.a)[0].Leaving == 0 })
	<-kill
	p.serves(p.b, sample...)
	p.a.Prints("status", "0 tenants in")
	p.b.Prints("status", "30000 tenants in")
}

func TestCellsOfDifferentAuthoritiesNeedAnOperatorOfEach(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{Secure: true}, 4)
	authorityOf := func(r *rig.Rig) string { return filepath.Join(r.Credentials().Dir(), trust.AuthorityFile) }
	rig.Rejects(t, p.a.Cluster, "cell add b "+p.b.StoreFlag(), "an operator of each must give --authority")
	said := p.a.Operate("cell add b %s --authority %s", p.b.StoreFlag(), authorityOf(p.b))
	if !strings.Contains(said, "does not trust this one yet") {
		t.Errorf("the first operator was told %q", said)
	}
	rig.Rejects(t, p.a.Cluster, "tenant transfer 1 --to b", "does not trust this one yet")

	p.serves(p.a, 1)
	p.b.Operate("cell add a %s --authority %s", p.a.StoreFlag(), authorityOf(p.a))
	p.a.Operate("tenant transfer 1 --to b")
	p.serves(p.b, 1)
	p.b.Operate("tenant transfer 1 --to a")
	p.serves(p.a, 1)

	p.b.Operate("cell remove a --force")
	rig.Rejects(t, p.a.Cluster, "tenant transfer 2 --to b --timeout 6s", "the other cell holds it up")
	p.serves(p.a, 2)
}
