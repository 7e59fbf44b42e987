package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

var (
	copiesFirst = flag.Uint64("copies.first", 1, "the first seed of the runs in which servers' memories are copied")
	copiesRuns  = flag.Uint64("copies.runs", 60, "how many such runs to make")
)

// cloneServers takes snapshots of servers for as long as the run's faults last. The copy and the original then take turns
// on the machine, so that each gets some of the messages that were meant for the other.
func cloneServers(r *run) {
	if r.phase > 0 {
		return
	}
	r.After(r.between(10*ms, time.Second), func() { cloneServers(r) })
	if r.end == 0 {
		return
	}
	tenant := r.drawTenant()
	m := r.Primary(tenant)
	if m == nil || m.frozen {
		return
	}
	p, running := m.process.(*timestampServer)
	if !running {
		return
	}
	m.BiasTime(-time.Hour) // Values then come from the counter alone, so that real time hides no repeat.
	for range 30 {
		r.After(r.between(r.setup.Latency, 30*r.setup.Latency), func() { pick(r.rand, r.callers...).Call(tenant, 1, time.Second) })
	}
	r.After(r.between(r.setup.Latency, 10*r.setup.Latency), func() {
		r.tracef("a snapshot of %v is taken", m)
		r.takeTurns(m, p, snapshotMemory(p.Server), m.clock(), 1+r.rand.IntN(6))
	})
}

func (r *run) takeTurns(m *Machine, p *timestampServer, restore func(), taken clock.Instant, turns int) {
	r.After(r.between(r.setup.Latency, pick(r.rand, 2*r.setup.Latency, 4*r.setup.Latency, 8*r.setup.Latency, 2*time.Second)), func() {
		if turns == 0 || r.phase > 0 || m.process != process(p) || m.frozen {
			return
		}
		r.tracef("the other copy of %v runs", m)
		r.takeTurns(m, p, snapshotMemory(p.Server), m.clock(), turns-1)
		restore()
		if m.clock() < taken || r.chance(0.5) { // No copy sees its own clock go back.
			m.base, m.since = taken, r.now
		}
		m.armed = clock.Never
		m.arm(m.clock())
	})
}

// Copies can depose each other without end, so nobody is timed.
func TestNoCopyOfAServerGivesAWrongAnswerInASeededRun(t *testing.T) {
	expectNoWrongAnswer(t, *copiesFirst, *copiesRuns, func(r *run) {
		r.mix.biased = true
		cloneServers(r)
	})
}
