package cells

import (
	"context"
	"errors"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/rig"
)

// expectServedAs has a library that has outlived its agent call a new one. It repeats only what is retryable.
func expectServedAs(f *fleet, agent *cluster.Process, named ids.ClusterID) {
	f.T.Helper()
	library := openFrames(f.Rig, agent, named)
	rig.Eventually(f.T, "the library is served", func() bool {
		_, err := library.next(f.T.Context(), 1)
		if err != nil && !errors.Is(err, frame.Unavailable) {
			f.T.Fatal(err)
		}
		return err == nil
	})
}

func expectRefusedAs(f *fleet, agent *cluster.Process, named ids.ClusterID) {
	f.T.Helper()
	library := openFrames(f.Rig, agent, named)
	rig.Eventually(f.T, "the library is refused for good", func() bool {
		got, err := library.next(f.T.Context(), 1)
		if err == nil {
			f.T.Fatalf("a caller of another cluster got %d", got)
		}
		return errors.Is(err, frame.WrongCluster)
	})
}

func TestNewAgentServesTheLibrariesOfARetiredCell(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few).link()
	retired, b := f.OwnCluster(), f.cells[1]
	f.Operate("tenant transfer --all --to b")
	ofOne := b.RunAgent()
	expectRefusedAs(f, ofOne, retired) // While that cell is linked, a tenant of the same ID may be its own.
	b.Operate("cell remove a")
	rig.KillAll(f.Processes())
	expectServedAs(f, f.runAgent(), retired)
	expectServedAs(f, b.RunAgent(), retired)
	expectRefusedAs(f, ofOne, retired+2)
}

func TestNewAgentServesTheLibrariesOfEveryEarlierCluster(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 1, rig.Shape{Groups: 2, Tenants: 4})
	var earlier []ids.ClusterID
	for range 2 {
		earlier = append(earlier, f.OwnCluster())
		file := f.TakeBackup()
		wipe(f.Rig)
		f.Operate(rig.RestoreCommand, file, "none")
		f.ServesAll()
	}
	agent := f.runAgent()
	for _, cluster := range earlier {
		expectServedAs(f, agent, cluster)
	}
}

// The cell was empty when it was removed, but has gone on as a cluster of its own.
func TestRemovedCellThatRunsOnIsNeitherGivenUpNorAnsweredFor(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few).link()
	b := f.cells[1]
	f.Operate("cell remove b")
	b.Operate("cell remove a --force")
	b.Operate("tenant create 50")
	expectRefusedAs(f, f.RunAgent(), b.OwnCluster())

	for _, member := range b.Members() {
		member.Pause()
		defer member.Resume()
	}
	if _, err := f.dialAll().Next(rig.Deadline(t, rig.Stall), 50); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while its cell is paused, a tenant got %v", err)
	}
}

func TestNewAgentServesTheCallersOfACellWhoseHeirIsRetiredToo(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 1).link()
	first, c := p.a.OwnCluster(), p.startEmpty()
	c.Operate("init --groups 1 --tenants 0")
	for name, other := range map[string]*rig.Rig{"a": p.a, "b": p.b} {
		other.Operate("cell add c %s", c.StoreFlag())
		c.Operate("cell add %s %s", name, other.StoreFlag())
	}
	p.a.Operate("tenant transfer --all --to b")
	p.b.Operate("cell remove a")
	c.Operate("cell remove a")
	rig.KillAll(p.a.Processes())
	p.b.Operate("tenant transfer --all --to c")
	c.Operate("cell remove b")
	rig.KillAll(p.b.Processes())
	expectServedAs(&fleet{Rig: c}, c.RunAgent(), first)
}

func TestNewAgentServesTheCallersOfACellThatItsOwnHadOnlyHeardOf(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 1).link()
	first, c := p.a.OwnCluster(), p.startEmpty()
	c.Operate("init --groups 1 --tenants 0")
	p.b.Operate("cell add c %s", c.StoreFlag())
	c.Operate("cell add b %s", p.b.StoreFlag())
	p.a.Operate("tenant transfer --all --to b")
	p.b.Operate("cell remove a")
	c.Operate("cell remove a")
	rig.KillAll(p.a.Processes())
	p.b.Operate("tenant transfer --all --to c")
	expectServedAs(&fleet{Rig: c}, c.RunAgent(), first)
}
