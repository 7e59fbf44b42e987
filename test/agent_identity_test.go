package test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

// A caller first asks the agent for its cluster. That question must not wait for any tenant's timestamps.
func TestPythonClientIsServedByAnAgentWhileAnotherTenantIsAtItsLimit(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		lacking.Skip(t, "python3 is not installed, so examples/python goes untested")
	}
	t.Parallel()
	r := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.run("init --groups 1 --tenants 2")
	agent := r.startAgent()
	r.must(agent.WaitReady(deadline(t, patience)))
	r.run("tenant limit 1 --values 1")
	r.await("tenant 1 is far over its limit", func(cluster.Status) bool {
		_, err := r.Run(deadline(t, patience), "get", "1", "--count", "65536", "--timeout", "1s")
		return err != nil
	})

	python := exec.CommandContext(deadline(t, promise), "python3", "-B", "../examples/python/tso_client.py", agent.Address)
	python.Stdin = strings.NewReader("2\n")
	if out, err := python.CombinedOutput(); err != nil {
		t.Errorf("tenant 2 was not served in %v: %v, %s", promise, err, out)
	}
}
