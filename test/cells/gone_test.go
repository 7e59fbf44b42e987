package cells

import (
	"net/http"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

func TestNewAgentDoesWithoutTheCellThatAStandbyHasReplaced(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `still waiting until the agent gives bounds`) {
		return
	}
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
	if knownbug.Expect(t, `still waiting until the agent gives bounds`) {
		return
	}
	f := startFleet(t, 2, few).link()
	running := f.runAgent("--manage")
	f.Operate("tenant transfer --all --to b")
	f.cells[1].Operate("cell remove a")
	rig.KillAll(f.Processes())
	expectWholeService(f, running)
	expectManaged(t, running, "DELETE 99", http.StatusOK)
	expectWholeService(f, f.runAgent("--manage"))
}
