package sim

import (
	"time"
)

// These faults stop processes, for a time or for good.

func (r *SeededRun) crash(m *Machine) func() {
	Pick(r.Rand, m.Kill, m.PowerOff)()
	return m.Start
}

// bounce crashes a machine and restarts it within 100 ms.
func (r *SeededRun) bounce(m *Machine) func() {
	r.later(r.Between(time.Millisecond, 100*time.Millisecond), r.crash(m))
	return m.Start
}

func (r *SeededRun) terminate(m *Machine) func() {
	m.Terminate()
	r.later(leaveTimeout+time.Second, m.Start)
	return m.Start
}

func (r *SeededRun) blackout(*Machine) func() {
	return r.powerOff(Pick(r.Rand, r.Machines, Some(r.Rand, r.Machines)))
}

func (r *SeededRun) storeBlackout(*Machine) func() {
	return r.powerOff(Pick(r.Rand, r.Members, Some(r.Rand, r.Members)))
}

// strandAndRestartStore cuts off a primary that still holds its lease, and at once restarts store members, which
// forget the grants that they made.
func (r *SeededRun) strandAndRestartStore(m *Machine) func() {
	side := append(Some(r.Rand, r.Clients), m)
	r.later(2*r.Setup.leaseCap(), r.Cut(side, r.Others(side...)))
	for _, member := range Pick(r.Rand, r.Members, Some(r.Rand, r.Members)) {
		r.bounce(member)
	}
	return func() {}
}

// powerOff switches machines off together. The returned function starts them at different times.
func (r *SeededRun) powerOff(machines []*Machine) func() {
	for _, m := range machines {
		m.PowerOff()
	}
	spread := r.Between(time.Millisecond, r.Mix.longest)
	return func() {
		for _, m := range machines {
			r.later(r.Between(spread/100, spread), m.Start)
		}
	}
}

func (r *SeededRun) pause(m *Machine) func() {
	Pick(r.Rand, m.Pause, m.Stall)()
	return m.Resume
}

// freeze stops a machine together with its clock.
func (r *SeededRun) freeze(m *Machine) func() {
	if !m.Frozen {
		m.Freeze()
	}
	return m.Resume
}

// stutter pauses or freezes a machine a few times, too briefly to be an outage. Adaptive leases grow, and later shrink.
func (r *SeededRun) stutter(m *Machine) func() {
	for range 1 + r.Rand.IntN(4) {
		r.later(r.Between(time.Millisecond, time.Second), func() {
			r.later(r.Between(5*Milli, 100*Milli), Pick(r.Rand, r.pause, r.freeze)(m))
		})
	}
	return func() {}
}

// changeLease restarts a member with another --lease, which the others take up when they next start.
func (r *SeededRun) changeLease(m *Machine) func() {
	if r.Mix.losesCopies {
		return nil
	}
	r.Setup.Lease = drawLease(r.Rand)
	r.Tracef("set --lease to %v", r.Setup.Lease)
	return r.bounce(r.memberNear(m))
}
