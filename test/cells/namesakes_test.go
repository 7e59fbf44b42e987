package cells

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// linkAndHear repeats `tso cell add` in each cell until it tells of some IDs in common. It waits only so long for the comparison.
func (p *pair) linkAndHear(common string) {
	add := func(in *rig.Rig, name string, other *rig.Rig) {
		rig.Eventually(p.t, "the command tells of "+common, func() bool {
			said, err := in.Run(rig.Deadline(p.t, rig.Patience), "cell", "add", name, other.StoreFlag())
			in.Must(err)
			return strings.Contains(said, common)
		})
	}
	add(p.a, "b", p.b)
	add(p.b, "a", p.a)
}

func TestNoIDComesAliveInTwoLinkedCells(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 5000)
	p.b.Operate("tenant create 4999 6000")
	p.linkAndHear("ID 4999 in common")
	p.b.Operate("tenant delete 4999")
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

func TestCallersOfCellsWithIDsInCommonTakeNoneOfThose(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 600)
	p.b.Operate("tenant create 1 2 40 900")
	dialBoth := func() *tso.Client {
		client := assert.Must(tso.Dial(dial.Unguarded(rig.Deadline(t, rig.Patience)), p.b.Store(), tso.WithCell(p.a.Store())))
		t.Cleanup(func() { client.Close() })
		return client
	}
	serves := func(client *tso.Client, tenants ...uint64) {
		t.Helper()
		for _, tenant := range tenants {
			if err := p.next(rig.Deadline(t, rig.Promise), client, tenant); err != nil {
				t.Fatalf("tenant %d: %v", tenant, err)
			}
		}
	}
	refuses := func(client *tso.Client, tenant uint64, patience time.Duration, want error) {
		t.Helper()
		if err := p.next(rig.Deadline(t, patience), client, tenant); !errors.Is(err, want) {
			t.Errorf("tenant %d got %v; want %v", tenant, err, want)
		}
	}
	running := dialBoth()
	serves(running, 500, 900)
	refuses(running, 1, rig.Promise, tso.ErrNamesakes)

	p.linkAndHear("3 IDs in common, from 1 to 40")
	rig.Rejects(t, p.a.Cluster, "tenant transfer 2 500 --to b", "it has a tenant with that ID")
	p.serves(p.b, 500)
	serves(running, 500)
	refuses(dialBoth(), 2, rig.Promise, tso.ErrNamesakes)
	p.b.Operate("tenant delete 2")
	p.a.Operate("tenant transfer 2 --to b")
	serves(running, 2)

	rig.KillAll(p.a.Processes())
	for _, client := range []*tso.Client{running, dialBoth()} {
		serves(client, 500, 900)
		refuses(client, 40, rig.Stall, context.DeadlineExceeded)
	}
}
