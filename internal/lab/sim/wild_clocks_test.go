package sim

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	wildFirst = flag.Uint64("wild.first", 1, "the first seed of the runs with wild monotonic clocks")
	wildRuns  = flag.Uint64("wild.runs", 60, "how many such runs to make")
)

func (m *Machine) changeClock(rate float64, jump time.Duration) {
	if !m.frozen {
		m.base, m.since = m.clock().Add(jump), m.world.now
	}
	m.rate = rate
}

// disturbClocks makes monotonic clocks run at a twentieth to twenty times their true rate, and jump ahead by up to 10 s,
// for as long as the run's faults last.
func disturbClocks(r *run) {
	if r.phase > 0 {
		each(r.machines, func(m *Machine) { m.changeClock(1, 0) })
		return
	}
	if r.end != 0 {
		rate, jump := pick(r.rand, 1, 1, 0.05, 0.5, 2, 20), pick(r.rand, 0, 0, r.between(10*ms, 10*time.Second))
		for _, m := range some(r.rand, pick(r.rand, r.Members, slices.Concat(r.Servers, r.Clients), r.machines)) {
			r.tracef("the clock of %v runs at %v, and jumps by %v", m, rate, jump)
			m.changeClock(rate, jump)
		}
	}
	r.After(r.between(50*ms, 2*time.Second), func() { disturbClocks(r) })
}

// With such clocks nobody can be timed, so only wrong answers, lost commands and panics count. No disk is old, since a
// store that has lost entries has only clocks to bound them by.
func TestNoMonotonicClockFoolsAConfirmedRequest(t *testing.T) {
	expectNoWrongAnswer(t, *wildFirst, *wildRuns, disturbClocks)
}

// expectNoWrongAnswer makes seeded runs with one more kind of fault, and times nobody.
func expectNoWrongAnswer(t *testing.T, first, runs uint64, disturb func(*run)) {
	t.Parallel()
	wrong := []string{"duplicate", "backward", "false unknown", "ghost", "lost advance", "panic", "undone", "lost entry", "replicas differ"}
	for seed := first; seed < first+runs; seed++ {
		if drawPlot(seed) != nil {
			continue
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			setup := drawSetup(seed, Size{})
			if *tracing {
				setup.Trace = os.Stdout
			}
			r := &run{World: NewWorld(setup), backups: map[*Machine][]diskCopy{}}
			r.mix = r.drawMix()
			r.mix.outage, r.mix.oldDisks = 0, false
			disturb(r)
			r.guard(r.play)
			err := r.Verdict()
			if err != nil && slices.ContainsFunc(wrong, func(kind string) bool { return strings.HasPrefix(err.Error(), kind) }) {
				t.Error(err)
			}
		})
	}
}
