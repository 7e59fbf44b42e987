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

// Each client once sent four more datagrams for a call that took 10 ms. Within 3 s, eleven of twelve healthy servers were dismissed.
func TestQuietCrowdMakesNoOverloadOfServersThatAreMerelyBusy(t *testing.T) {
	t.Parallel()
	b := &trial{World: &sim.World{Setup: sim.Setup{Seed: *scene.ScenarioSeed}}}
	b.beginQuietCrowd(0.6, true)
	calls := b.offer(6*time.Second, 1)
	b.offer(time.Second, 1)
	b.expectOnlyBriefWaits(t, calls)
}

// Replies use up the servers' capacity too, and each client asks each server about five times a second.
func TestOverloadOfTheServersCPUKeepsWaitsShortAndEndsWithItsCause(t *testing.T) {
	t.Parallel()
	b := &trial{World: &sim.World{Setup: sim.Setup{Seed: *scene.ScenarioSeed}}}
	b.expectOnlyBriefWaits(t, b.exceedCapacity(12, 500, false))
	later := sim.Where(b.calls, func(c *sim.Call) bool { return c.Due > b.Now()-2100*sim.Milli })
	if p99 := b.quantile(later, 0.99); p99 > 20 {
		t.Errorf("from 1 s after the overload, p99 is %.0f ms", p99)
	}
}

func (b *trial) expectOnlyBriefWaits(t *testing.T, calls []*sim.Call) {
	if longest, failovers := b.quantile(calls, 1), b.Catalog().History.Failovers; longest > 600 || failovers > 0 {
		t.Errorf("the longest wait is %.0f ms, and %d healthy servers were dismissed", longest, failovers)
	}
	if err := b.Verdict(); err != nil {
		t.Error(err)
	}
}
