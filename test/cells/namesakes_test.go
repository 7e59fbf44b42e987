package cells

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestNoIDComesAliveInTwoLinkedCells(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 5000)
	p.b.Operate("tenant create 4999 6000")
	rig.Rejects(t, p.a.Cluster, "cell add b "+p.b.StoreFlag(), "both cells have tenant 4999")
	rig.Rejects(t, p.b.Cluster, "cell add a "+p.a.StoreFlag(), "both cells have tenant 4999")
	p.a.Prints("cell add b --force "+p.b.StoreFlag(), "backward timestamps")
	p.b.Operate("tenant delete 4999")
	p.link()
	rig.Rejects(t, p.b.Cluster, "tenant create 7 7000 --force", "tenant 7 lives in cell a")
	rig.Rejects(t, p.a.Cluster, "tenant create 6000", "tenant 6000 lives in cell b")

	p.b.Operate("tenant advance 6000 --to %d", inAnHour())
	p.serves(p.b, 6000)
	bound := rig.Printed[struct{ Bound string }](p.b, "tenant delete 6000 --json").Bound
	rig.Rejects(t, p.a.Cluster, "tenant create 6000", "--above "+bound)
	p.a.Operate("tenant create 6000 --above %s", bound)
	p.serves(p.a, 6000)
	rig.Rejects(t, p.b.Cluster, "tenant create 6000", "tenant 6000 lives in cell a")

	ctx := rig.Deadline(t, 4*rig.Patience)
	operators := []*admin.Client{assert.Must(admin.New(p.a.Store())), assert.Must(admin.New(p.b.Store()))}
	defer operators[0].Close()
	defer operators[1].Close()
	for tenant := tso.TenantID(7001); tenant <= 7020; tenant++ {
		var racing sync.WaitGroup
		var errs [2]error
		for i, operator := range operators {
			racing.Go(func() { _, errs[i] = operator.CreateTenants(ctx, admin.CreateOptions{}, tenant) })
		}
		racing.Wait()
		said := fmt.Sprint(errs)
		if errs[0] == nil && errs[1] == nil || errs[0] != nil && errs[1] != nil && !strings.Contains(said, "cannot be asked") {
			t.Fatalf("creating tenant %d in both cells at once gave %s; want one success", tenant, said)
		}
		if err := errors.Join(errs[:]...); !errors.Is(err, admin.ErrRefused) {
			t.Fatalf("the other got %v; want a refusal", err)
		}
	}

	rig.KillAll(p.b.Processes())
	rig.Rejects(t, p.a.Cluster, "tenant create 8000", "cell b cannot be asked")
	p.a.Operate("tenant create 1") // It exists.
	p.a.Operate("tenant create 8000 --force")
	p.serves(p.a, 8000)
}
