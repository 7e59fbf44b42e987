package sim

import (
	"slices"
	"time"
)

// These faults step wall clocks.

func (r *SeededRun) drawWallStep() time.Duration {
	return Pick(r.Rand, time.Millisecond/2, time.Second, time.Minute, Day, Day) * Pick[time.Duration](r.Rand, 1, -1)
}

// wrongClock returns the one machine of this run whose wall clock may be wrong by itself: a store member, or a server.
func (r *SeededRun) wrongClock() *Machine { return r.Machines[r.Setup.Seed%uint64(r.Setup.Members+1)] }

// stepWall steps the wall clock of wrongClock's machine, forward or back. The undo corrects the clock, sometimes
// during a reboot.
func (r *SeededRun) stepWall(*Machine) func() {
	m := r.wrongClock()
	m.SetWall(m.WallError + r.drawWallStep())
	return func() {
		if r.Chance(0.3) {
			m.PowerOff()
			r.later(r.drawDuration(), m.Start)
		}
		m.SetWall(r.commonWallError)
	}
}

// stepWalls steps many wall clocks together. In a run whose restarts may lose entries, only one clock may ever go
// back, so all clocks step forward and stay there.
func (r *SeededRun) stepWalls(*Machine) func() {
	step, machines := r.drawWallStep(), slices.Concat(r.Stores, r.Servers)
	if r.Mix.losesEntries {
		step = step.Abs()
		r.commonWallError += step
	} else {
		machines = Pick(r.Rand, machines, r.Members, Some(r.Rand, machines))
	}
	for _, m := range machines {
		m.SetWall(m.WallError + step)
	}
	return func() {
		for _, m := range machines {
			if !r.Mix.losesEntries {
				m.SetWall(0)
			}
		}
	}
}
