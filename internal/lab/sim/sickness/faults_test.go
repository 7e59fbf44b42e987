package sickness

import (
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
)

// A sickness begins at once, and lasts until it is cured.
type sickness func(f *fleet, m *sim.Machine) (cure func())

// throttled stops a machine for 70 ms in every 100, as a spent CPU quota does.
func throttled(f *fleet, m *sim.Machine) func() {
	return f.starve(m, 0.3, func() time.Duration { return 70 * sim.Milli })
}

// bursts takes all but a share of a machine's time, 10 to 100 ms at once, as a busy neighbour does.
func bursts(share float64) sickness {
	return func(f *fleet, m *sim.Machine) func() {
		return f.starve(m, share, func() time.Duration { return f.Between(10*sim.Milli, 100*sim.Milli) })
	}
}

// evenly takes all but a share of a machine's time, in slices too short to be noticed as stalls.
func evenly(share float64) sickness {
	return func(f *fleet, m *sim.Machine) func() {
		return f.starve(m, share, func() time.Duration { return 2 * sim.Milli })
	}
}

// narrowLink lets only a third of a server's usual capacity reach it. The queue is in the network, so grants wait in it
// too, and the server's socket stays empty.
func narrowLink(f *fleet, m *sim.Machine) func() {
	m.Limit(sim.Capacity{Messages: capacity / 3, Queue: 200 * sim.Milli})
	return func() { f.leave(m, 1) }
}

// starve stops a machine again and again, and lets it run between the stalls for a share of all time.
func (f *fleet) starve(m *sim.Machine, share float64, drawStall func() time.Duration) (cure func()) {
	cured := false
	var stall func()
	stall = func() {
		if cured {
			return
		}
		length := drawStall()
		m.Pause()
		f.After(length, m.Resume)
		f.After(time.Duration(float64(length)/(1-share)), stall)
	}
	f.leave(m, share)
	f.After(f.Between(sim.Us, 100*sim.Milli), stall) // Several machines do not stall in step.
	return func() {
		cured = true
		f.leave(m, 1)
	}
}

// leave gives a server a share of its capacity. Events take no time in the simulator, so stalls alone would cost it none.
func (f *fleet) leave(m *sim.Machine, share float64) {
	if m.Member() == nil {
		m.Limit(sim.Capacity{Messages: int(share * capacity), Queue: socketRoom, Arrivals: true, LeasesApart: true})
	}
}
