package failover

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The groups are an hour ahead, so that no clock hides a ceiling that a resting server has wrongly counted on.
func TestRestingServerThatPausesIsReplacedAndAnswersNothingOldWhenItWakes(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: server.Sentinels + 2, Secure: true}, Groups: 10, Idle: true, Ahead: true, Balanced: true})
	restingPrimary := func(s cluster.Server) bool { return s.Resting && s.Primaries > 0 }
	status := r.Await("a primary rests", func(s cluster.Status) bool { return slices.ContainsFunc(s.Servers, restingPrimary) })
	victim := r.Process(status.Servers[slices.IndexFunc(status.Servers, restingPrimary)].Address)
	victim.Pause()
	r.ServesAll()
	victim.Resume()
	r.ServesAll()
}
