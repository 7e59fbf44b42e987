package clocks

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

var (
	wildFirst = flag.Uint64("wild.first", 1, "the first seed of the runs with wild monotonic clocks")
	wildRuns  = flag.Uint64("wild.runs", 60, "how many such runs to make")
)

func changeClock(m *sim.Machine, rate float64, jump time.Duration) {
	if !m.Frozen {
		m.Base, m.Since = m.Clock().Add(jump), m.World.Now()
	}
	m.Rate = rate
}

// disturbClocks makes monotonic clocks run at a twentieth to twenty times their true rate, and jump ahead by up to 10 s,
// for as long as the run's faults last.
func disturbClocks(r *sim.SeededRun) {
	if r.Phase > 0 {
		scene.Each(r.Machines, func(m *sim.Machine) { changeClock(m, 1, 0) })
		return
	}
	if r.End != 0 {
		rate, jump := sim.Pick(r.Rand, 1, 1, 0.05, 0.5, 2, 20), sim.Pick(r.Rand, 0, 0, r.Between(10*sim.Milli, 10*time.Second))
		for _, m := range sim.Some(r.Rand, sim.Pick(r.Rand, r.Members, slices.Concat(r.Servers, r.Clients), r.Machines)) {
			r.Tracef("the clock of %v runs at %v, and jumps by %v", m, rate, jump)
			changeClock(m, rate, jump)
		}
	}
	r.After(r.Between(50*sim.Milli, 2*time.Second), func() { disturbClocks(r) })
}

// With such clocks nobody can be timed, so only wrong answers, lost commands and panics count. No disk is old, since a
// store that has lost entries has only clocks to bound them by.
func TestNoMonotonicClockFoolsAConfirmedRequest(t *testing.T) {
	scene.ExpectNoWrongAnswer(t, *wildFirst, *wildRuns, disturbClocks)
}
