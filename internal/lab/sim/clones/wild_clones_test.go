package clones

import (
	"flag"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

var (
	copiesFirst = flag.Uint64("copies.first", 1, "the first seed of the runs in which servers' memories are copied")
	copiesRuns  = flag.Uint64("copies.runs", 60, "how many such runs to make")
)

// cloneServers takes snapshots of servers for as long as the run's faults last. The copy and the original then take turns
// on the machine, so that each gets some of the messages that were meant for the other.
func cloneServers(r *sim.SeededRun) {
	if r.Phase > 0 {
		return
	}
	r.After(r.Between(10*sim.Milli, time.Second), func() { cloneServers(r) })
	if r.End == 0 {
		return
	}
	tenant := r.DrawTenant()
	m := r.Primary(tenant)
	if m == nil || m.Frozen {
		return
	}
	p, running := m.Process.(*sim.TimestampServer)
	if !running {
		return
	}
	m.BiasTime(-time.Hour) // Values then come from the counter alone, so that real time hides no repeat.
	for range 30 {
		r.After(r.Between(r.Setup.Latency, 30*r.Setup.Latency), func() { sim.Pick(r.Rand, r.Callers...).Call(tenant, 1, time.Second) })
	}
	r.After(r.Between(r.Setup.Latency, 10*r.Setup.Latency), func() {
		r.Tracef("a snapshot of %v is taken", m)
		takeTurns(r, m, p, sim.SnapshotMemory(p.Server), m.Clock(), 1+r.Rand.IntN(6))
	})
}

func takeTurns(r *sim.SeededRun, m *sim.Machine, p *sim.TimestampServer, restore func(), taken clock.Instant, turns int) {
	r.After(r.Between(r.Setup.Latency, sim.Pick(r.Rand, 2*r.Setup.Latency, 4*r.Setup.Latency, 8*r.Setup.Latency, 2*time.Second)), func() {
		if turns == 0 || r.Phase > 0 || m.Process != sim.Process(p) || m.Frozen {
			return
		}
		r.Tracef("the other copy of %v runs", m)
		takeTurns(r, m, p, sim.SnapshotMemory(p.Server), m.Clock(), turns-1)
		restore()
		if m.Clock() < taken || r.Chance(0.5) { // No copy sees its own clock go back.
			m.Base, m.Since = taken, r.Now()
		}
		m.Armed = clock.Never
		m.Arm(m.Clock())
	})
}

// Copies can depose each other without end, so nobody is timed.
func TestNoCopyOfAServerGivesAWrongAnswerInASeededRun(t *testing.T) {
	scene.ExpectNoWrongAnswer(t, *copiesFirst, *copiesRuns, func(r *sim.SeededRun) {
		r.Mix.Biased = true
		cloneServers(r)
	})
}
