package cells

import (
	"errors"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/cluster"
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
	rig.LongTest(t)
	for name, hadTenants := range map[string]bool{"it had sent tenants": true, "it had no part in a move": false} {
		t.Run(name, func(t *testing.T) {
			p := startPair(t, cluster.Config{}, 4).link()
			p.b.Operate("tenant create 50")
			client := assert.Must(tso.Dial(rig.Deadline(t, rig.Patience), p.a.Store(), tso.WithCell(p.b.Store())))
			defer client.Close()
			p.a.Must(p.next(rig.Deadline(t, rig.Patience), client, 1))
			p.a.Must(p.next(rig.Deadline(t, rig.Patience), client, 50))
			if hadTenants {
				p.a.Operate("tenant transfer --all --to b")
			} else {
				p.a.Operate("tenant delete 1 2 3 4")
			}
			p.b.Operate("cell remove a")
			rig.KillAll(p.a.Processes())
			emptyDisks(p.a, false)
			p.a.Operate("init --groups 3 --tenants 0")
			p.a.Operate("cell add b %s", p.b.StoreFlag())
			p.b.Operate("cell add new %s", p.a.StoreFlag())
			p.b.Operate("tenant transfer 50 --to new")
			if err := p.next(rig.Deadline(t, rig.Promise), client, 50); err != nil {
				t.Errorf("the tenant is not served: %v", err)
			}
		})
	}
}

// The agent's first answer is of cell b, which leaves without having sent a tenant to a.
func TestLibraryOutlivesACellThatNeverServedIt(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 4).link()
	p.b.Operate("tenant create 50")
	agent := p.a.RunAgent("--cell", p.b.StoreFlag())
	toldAtFirst := func(tenants ...uint64) ids.ClusterID {
		library := openFrames(p.a, agent, 0)
		for _, tenant := range tenants {
			_, err := library.next(t.Context(), tenant)
			p.a.Must(err)
		}
		return library.cluster
	}
	toldAtFirst(50, 1)
	told := toldAtFirst(1, 50, 1)
	p.b.Operate("tenant delete 50")
	p.a.Operate("cell remove b")
	rig.KillAll(p.b.Processes())
	expectServedAs(&fleet{Rig: p.a}, p.a.RunAgent(), told)
}
