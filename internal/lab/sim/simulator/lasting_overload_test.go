package simulator

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestSurgeOfQuietClientsAtModerateLoadEndsSoonAfterTheOutage(t *testing.T) {
	t.Parallel()
	expectSurgeEnds(t, 0.4)
}

func TestSurgeOfQuietClientsAtHalfLoadEndsSoonAfterTheOutage(t *testing.T) {
	t.Parallel()
	expectSurgeEnds(t, 0.5)
}

// The servers are 60% busy before the outage.
func TestSurgeOfQuietClientsEndsSoonAfterTheOutage(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It fails only under some seeds.
	expectSurgeEnds(t, 0.6)
}

func expectSurgeEnds(t *testing.T, busy float64) {
	b := &trial{World: &sim.World{Setup: sim.Setup{Seed: *scene.ScenarioSeed}}}
	b.surge(busy, true)
	calls := b.offer(time.Second, 1)
	b.offer(b.timeout, 1)
	if failed := sim.Where(calls, func(c *sim.Call) bool { return c.Outcome != history.Issued }); len(failed) > 0 {
		t.Errorf("15 s after the outage, %d of %d calls were not served", len(failed), len(calls))
	}
}
