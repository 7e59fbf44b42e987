package scene

import (
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
)

// Stutter pauses some machines together for one time, and lets them run for another, until the scenario ends.
func (s Scenario) Stutter(paused, running time.Duration, machines ...*sim.Machine) {
	Each(machines, (*sim.Machine).Pause)
	s.After(paused, func() { Each(machines, (*sim.Machine).Resume) })
	s.After(paused+running, func() { s.Stutter(paused, running, machines...) })
}
