package agents

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// A caller first asks the agent for its cluster. That question must not wait for any tenant's timestamps.
func TestPythonClientIsServedByAnAgentWhileAnotherTenantIsAtItsLimit(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		lacking.Skip(t, "python3 is not installed, so examples/python goes untested")
	}
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 1 --tenants 2")
	agent := r.StartAgent()
	r.Must(agent.WaitReady(rig.Deadline(t, rig.Patience)))
	r.Operate("tenant limit 1 --values 1")
	r.Await("tenant 1 is far over its limit", func(cluster.Status) bool {
		_, err := r.Run(rig.Deadline(t, rig.Patience), "get", "1", "--count", "65536", "--timeout", "1s")
		return err != nil
	})

	python := exec.CommandContext(rig.Deadline(t, rig.Promise), "python3", "-B", "../../examples/python/tso_client.py", agent.Address)
	python.Stdin = strings.NewReader("2\n")
	if out, err := python.CombinedOutput(); err != nil {
		t.Errorf("tenant 2 was not served in %v: %v, %s", rig.Promise, err, out)
	}
}
