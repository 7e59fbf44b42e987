package cells

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// deleteAhead advances a tenant of cell a, and deletes it once it has had a timestamp.
func (p *pair) deleteAhead(tenant uint64) {
	p.a.Operate("tenant advance %d --to %d", tenant, inAnHour())
	p.serves(p.a, tenant)
	p.a.Operate("tenant delete %d", tenant)
}

// expectBound demands that a delete gives a bound above all that a tenant has had.
func (p *pair) expectBound(r *rig.Rig, tenant uint64) {
	p.t.Helper()
	printed := rig.Printed[struct {
		Bound uint64 `json:"bound,string"`
	}](r, "tenant delete %d --json", tenant)
	if tso.Timestamp(printed.Bound) < p.highest[tenant] {
		p.t.Errorf("tenant %d has had %d, and its bound is %d", tenant, p.highest[tenant], printed.Bound)
	}
}

func TestDeletedTenantsOfARetiredCellGoOnAboveTheirPasts(t *testing.T) {
	rig.LongTest(t)
	for name, retire := range map[string]func(*pair){
		"it is removed while it runs": func(p *pair) {
			p.a.Operate("tenant transfer 3 --to b")
			p.b.Operate("cell remove a")
			rig.Rejects(p.t, p.a.Cluster, "tenant create 9", "retired by cell b")
			rig.KillAll(p.a.Processes())
		},
		"it is switched off first": func(p *pair) {
			p.a.Operate("tenant transfer --all --to b")
			rig.KillAll(p.a.Processes())
			rig.Rejects(p.t, p.b.Cluster, "cell remove a", "cannot be asked whether it is empty")
			p.b.Operate("cell remove a --force")
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPair(t, cluster.Config{}, 3).link()
			p.deleteAhead(1)
			p.a.Operate("tenant delete 2")
			rig.Rejects(t, p.b.Cluster, "tenant create 2 --must-be-new", "was deleted")
			retire(p)
			rig.Rejects(t, p.b.Cluster, "tenant create 2 --must-be-new", "was deleted")
			p.expectBound(p.b, 1)
			p.b.Operate("tenant create 1")
			p.serves(p.b, 1, 3)
		})
	}
}

func TestCellThatMayHaveTenantsIsRemovedOnlyByForce(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 3).link()
	rig.Rejects(t, p.b.Cluster, "cell remove a --dry-run", "cell a has 3 tenants")
	rig.Rejects(t, p.b.Cluster, "cell remove a", "cell a has 3 tenants")
	rig.Rejects(t, p.b.Cluster, "tenant transfer --all --to b", "this cell itself")
	p.a.Operate("tenant transfer --all --to b")
	p.a.Operate("tenant create 4")
	rig.KillAll(p.a.Processes())
	rig.Rejects(t, p.b.Cluster, "cell remove a", "cannot be asked whether it is empty")
	p.b.Operate("cell remove a --force")
}

func TestCellThatRunsOnAfterItsRemovalIsNotVouchedFor(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 3).link()
	p.a.Operate("cell remove b")
	p.b.Operate("cell remove a --force")
	p.b.Operate("tenant create 3")
	rig.KillAll(p.a.Processes())
	client := assert.Must(tso.Dial(dial.Unguarded(rig.Deadline(t, rig.Patience)), p.b.Store(), tso.WithCell(p.a.Store())))
	defer client.Close()
	if err := p.next(rig.Deadline(t, rig.Stall), client, 3); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a caller of both cells got %v for an ID that both have; want it to wait", err)
	}
	p.b.Operate("cell remove a --force") // Now it is gone.
	p.b.Must(p.next(rig.Deadline(t, rig.Patience), client, 3))
}

func TestLostTenantOfARestoredCellGoesOnAboveItsPastInAnother(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 1).link()
	backup, above := p.a.TakeBackup(), inAnHour()
	p.a.Operate("tenant create 77 --above %d", above)
	p.serves(p.a, 77)
	rig.KillAll(p.a.Processes())
	emptyDisks(p.a, false)
	p.a.Operate(rig.RestoreCommand, backup, fmt.Sprint(above))
	p.b.Operate("tenant create 77")
	p.serves(p.b, 77)
}

func TestRestoreBringsBackNoTenantThatAnotherCellHasCreatedAgain(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 2).link()
	rig.Eventually(t, "the IDs have been compared", func() bool { return !cellsOf(p.a)[0].Comparing && !cellsOf(p.b)[0].Comparing })
	restore := func(backup string) {
		rig.KillAll(p.a.Processes())
		emptyDisks(p.a, false)
		p.a.Operate(rig.RestoreCommand, backup, "none")
	}
	old := p.a.TakeBackup()
	p.a.Operate("tenant delete 1")
	restore(p.a.TakeBackup()) // It forgets the deletion, as 200,000 later ones would make it.
	p.b.Operate("tenant create 1")
	rig.Eventually(t, "the IDs have been compared again", func() bool { return !cellsOf(p.b)[0].Comparing })
	restore(old)
	p.a.Prints("status", "1 tenant in")
	p.serves(p.a, 2)
}

func TestForcedCreationGoesOnAboveThePastInASilentCell(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 3).link()
	p.deleteAhead(1)
	p.deleteAhead(2)
	p.a.Operate("tenant transfer 3 --to b") // Cell b has heard of the advances by now.
	rig.KillAll(p.a.Processes())
	p.b.Operate("tenant create 1 --force")
	p.b.Operate("cell remove a --force")
	p.b.Operate("tenant create 2")
	p.serves(p.b, 1, 2)
}

func TestRepeatsAndDryRunsAreTrueAcrossCells(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 3).link()
	rig.Rejects(t, p.b.Cluster, "tenant create 1 --dry-run", "lives in cell a")

	p.a.Operate("tenant delete 1")
	p.b.Operate("tenant create 1 --above %d", inAnHour())
	p.serves(p.b, 1)
	rig.Rejects(t, p.a.Cluster, "tenant delete 1 2", "lives in cell b")
	p.b.Operate("tenant delete 1")
	p.expectBound(p.a, 1)

	p.a.Operate("tenant transfer 2 --to b")
	p.a.Operate("tenant transfer 2 --to b")
	p.b.Operate("tenant delete 2")
	rig.Rejects(t, p.a.Cluster, "tenant transfer 2 --to b", "has been deleted there")

	rig.KillAll(p.b.Processes())
	rig.Rejects(t, p.a.Cluster, "tenant delete 1", "cell b cannot be asked")
	p.a.Operate("tenant delete 3")
}

func TestDestinationWithoutServersStopsNobody(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 2).link()
	rig.KillAll(p.b.Servers())
	p.b.StatusSays("No live primary")
	rig.Rejects(t, p.a.Cluster, "tenant transfer 1 --to b --timeout 6s", "it has no live server")
	p.serves(p.a, 1)
	p.b.Restart(p.b.Servers()...)
	p.a.Operate("tenant transfer 1 --to b")
	p.serves(p.b, 1)
}

func TestEmptyingACellWaitsForTenantsThatHaveLeft(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 1).link()
	// With no server to confirm a seal, the tenant leaves only once one is back, and by then the destination is down.
	rig.KillAll(p.a.Servers())
	p.a.StatusSays("No live primary")
	rig.Rejects(t, p.a.Cluster, "tenant transfer --all --to b --timeout 3s", "to go")
	rig.Eventually(t, "the tenant is sealed", func() bool { return len(rig.Printed[report.Status](p.a, "status --json").Transfers) > 0 })
	rig.KillAll(p.b.Processes())
	p.a.Restart(p.a.Servers()...)
	rig.Eventually(t, "the tenant has left", func() bool { return cellsOf(p.a)[0].Leaving == 1 })
	rig.Rejects(t, p.a.Cluster, "tenant transfer --all --to b --timeout 3s", "has not confirmed the arrival")
	p.b.Restart(p.b.Processes()...)
	p.a.Operate("tenant transfer --all --to b")
	rig.KillAll(p.a.Processes())
	p.serves(p.b, 1)
}

func TestCellIsEmptiedWhileItsTenantsAreBeingDeleted(t *testing.T) {
	rig.LongTest(t)
	const tenants = 1000
	p := startPair(t, cluster.Config{}, tenants).link()
	operator := assert.Must(admin.New(p.a.Store()))
	defer operator.Close()
	ctx, stop := context.WithCancel(context.Background())
	var churn sync.WaitGroup
	for first := range tso.TenantID(8) {
		churn.Go(func() {
			for tenant := tenants - first; tenant > tenants/2 && ctx.Err() == nil; tenant -= 8 {
				_, _ = operator.DeleteTenants(ctx, admin.DeleteOptions{MustExist: true}, tenant) // It may have left.
			}
		})
	}
	defer churn.Wait()
	defer stop()
	p.a.Operate("tenant transfer --all --to b")
	p.a.Prints("status", "0 tenants in")
}

func TestTransferOfMoreThanOneCommandsTenantsSaysWhatIsLeft(t *testing.T) {
	rig.LongTest(t)
	const tenants = 100_001
	p := startPair(t, cluster.Config{}, tenants).link()
	p.a.Operate("tenant transfer %d --to b", tenants)
	rig.KillAll(p.b.Processes())
	p.a.Operate("tenant create %d --force", tenants+1)
	operator := assert.Must(admin.New(p.a.Store()))
	defer operator.Close()
	var named []tso.TenantID
	for tenant := range tso.TenantID(tenants - 1) {
		named = append(named, tenant+1)
	}
	ctx, giveUp := context.WithCancel(rig.Deadline(t, rig.Patience))
	defer giveUp()
	_, err := operator.TransferTenants(ctx, admin.TransferOptions{OnProgress: func(admin.Progress) { giveUp() }}, "b", append(named, tenants+1)...)
	if err == nil || !strings.Contains(err.Error(), "repeat the command for the other 1") {
		t.Errorf("the transfer ended in %v", err)
	}
	err = operator.CancelTransfer(rig.Deadline(t, rig.Patience), append(named, tenants)...)
	if offered := cellsOf(p.a)[0].Offered; !errors.Is(err, admin.ErrMoved) || offered != len(named) {
		t.Errorf("cancelling with a tenant that has left: got %v, and %d tenants are still offered", err, offered)
	}
}

func TestAddingACellUnderAUsedNameKeepsTheOthersTrust(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{Secure: true}, 1)
	add := func(name string, r *rig.Rig) string {
		return fmt.Sprintf("cell add %s %s --authority %s", name, r.StoreFlag(), filepath.Join(r.Credentials().Dir(), trust.AuthorityFile))
	}
	p.a.Operate("%s", add("b", p.b))
	p.b.Operate("%s", add("a", p.a))
	p.a.Operate("tenant transfer 1 --to b")
	third := p.startEmpty()
	third.Operate("init --groups 1 --tenants 0")
	rig.Rejects(t, p.a.Cluster, add("b", third), "the name b belongs to cell")
	p.b.Operate("tenant transfer 1 --to a")
}
