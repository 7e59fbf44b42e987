package upgrades

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// servesUnwrapped demands that an agent soon serves TiKV's client as release 0.4.0 wraps it.
func servesUnwrapped(r *rig.Rig, agent *cluster.Process) {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := askUnwrapped(r, agent)
		if err == nil {
			return
		}
		if time.Since(began) > rig.Promise {
			r.T.Fatalf("the agent does not serve the client: %v", err)
		}
	}
}

func TestAgentWithoutTCPServesUnwrappedPDClientsBeforeTheUpgradeIsFinalized(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It builds a release.
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: olderBuild(t), Network: true}, Idle: true})
	defer r.Network().Impair([]string{cluster.Clients}, r.Network().Others(cluster.Clients), cluster.Condition{NoStreams: true})()
	agent := assert.Must(r.NewAgent())
	agent.Binary = rig.Binary
	r.Must(agent.Start())
	r.Must(agent.WaitReady(rig.Deadline(t, rig.Patience)))
	servesUnwrapped(r, agent)
}

// docs/operations.md lets agents be upgraded last.
func TestFinalizeStopsNoUnwrappedPDClientBehindAnOlderAgent(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It builds a release.
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: olderBuild(t)}, Idle: true})
	agent := r.RunAgent()
	r.RestartAllAs(rig.Binary)
	servesUnwrapped(r, agent)
	_, _ = r.Run(rig.Deadline(t, rig.Patience), "upgrade", "finalize") // It may refuse.
	r.RestartAs(rig.Binary, agent)
	servesUnwrapped(r, agent)
}
