package cells

import (
	"errors"
	"net/http"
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

func TestNewAgentDoesWithoutTheCellThatAStandbyHasReplaced(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 1, rig.Shape{Groups: 2, Tenants: 4})
	f.cells = append(f.cells, f.ReplaceBy(rig.StartCluster(t, cluster.Config{Servers: 2})))
	f.Library = f.dialAll()
	expectWholeService(f, f.runAgent("--manage"))
	f.ServesAll()
	f.Tenants = nil // The new cluster stops before the fleet's own check.
}

// expectWholeService makes the calls that need every cell.
func expectWholeService(f *fleet, agent *cluster.Process) {
	rig.Eventually(f.T, "the agent gives bounds", func() bool { return rig.TryHTTP(f.T, nil, agent.Address, "GET /v1/bounds") == http.StatusOK })
	expectManaged(f.T, agent, "GET 99", http.StatusNotFound)
	expectManaged(f.T, agent, "PUT 99", http.StatusCreated)
	f.cells[1].Get(99)
}

func TestAgentsDoWithoutARetiredCellThatTheyStillList(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few).link()
	running := f.runAgent("--manage")
	f.Operate("tenant transfer --all --to b")
	f.cells[1].Operate("cell remove a")
	expectManaged(t, running, "PUT 98", http.StatusCreated) // The retired cell still answers.
	f.cells[1].Get(98)
	rig.KillAll(f.Processes())
	expectWholeService(f, running)
	expectManaged(t, running, "DELETE 99", http.StatusOK)
	expectWholeService(f, f.runAgent("--manage"))
}
