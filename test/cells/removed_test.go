package cells

import (
	"errors"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/rig"
)

func TestRemovedCellThatAnAgentAnswersForTakesNoTenantUntilItIsAddedAgain(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 4).link()
	p.b.Operate("tenant create 50")
	p.b.Operate("tenant transfer --all --to a")
	p.a.Operate("cell remove b")
	p.b.Operate("cell remove a --force")
	rig.Rejects(t, p.b.Cluster, "tenant create 1", "retired by cell a")
	rig.Rejects(t, p.b.Cluster, "tenant create 1 --force", "retired by cell a")
	f, agent := &fleet{Rig: p.a}, p.a.RunAgent()
	expectServedAs(f, agent, p.b.OwnCluster())

	p.link()
	rig.Eventually(t, "the cell takes a tenant", func() bool {
		_, err := p.b.Run(rig.Deadline(t, rig.Patience), "tenant", "create", "60")
		return err == nil
	})
	library := openFrames(p.a, agent, p.b.OwnCluster())
	rig.Eventually(t, "the running agent no longer answers for it", func() bool {
		_, err := library.next(t.Context(), 1)
		return errors.Is(err, frame.WrongCluster)
	})
}

func TestRunningClientFollowsATenantToACellThatWasBuiltAtARemovedOnesAddresses(t *testing.T) {
	if knownbug.ExpectSlow(t, `neither served nor called moved`) {
		return
	}
	p := startPair(t, cluster.Config{}, 4).link()
	client := assert.Must(tso.Dial(rig.Deadline(t, rig.Patience), p.a.Store(), tso.WithCell(p.b.Store())))
	defer client.Close()
	p.a.Must(p.next(rig.Deadline(t, rig.Patience), client, 1))
	p.a.Operate("tenant transfer --all --to b")
	p.b.Operate("cell remove a")
	rig.KillAll(p.a.Processes())
	emptyDisks(p.a, false)
	p.a.Operate("init --groups 3 --tenants 0")
	p.a.Operate("cell add b %s", p.b.StoreFlag())
	p.b.Operate("cell add new %s", p.a.StoreFlag())
	p.b.Operate("tenant transfer 1 --to new")
	err := p.next(rig.Deadline(t, rig.Promise), client, 1)
	if _, moved := errors.AsType[*tso.MovedError](err); err != nil && !moved {
		t.Errorf("the tenant is neither served nor called moved: %v", err)
	}
}
