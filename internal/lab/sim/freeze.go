package sim

import "time"

// A leased request is safe from a frozen primary because the client's clock has run on. If the client's clock loses about as
// much time as the primary's, no client can tell; docs/guarantees.md gives the bounds. Seeded runs freeze clients and
// servers alike, and keep only out of that coincidence. They do so by letting a clock catch up, which makes a freeze a pause.

// longestTimeout is the most that a client allows for a round trip.
const longestTimeout = time.Second

// freezes records the time that clocks have lost in a run.
type freezes struct {
	lost       map[*Machine]time.Duration // By each client, in the freezes that have ended.
	staleUntil time.Duration              // Until then a server that has thawed may believe in a lease that has ended.
}

// freeze stops a machine together with its clock.
func (r *run) freeze(m *Machine) func() {
	_, isClient := m.process.(*clientShell)
	switch {
	case !r.mix.freezes || isClient && r.now < r.freezes.staleUntil:
		return r.pause(m)
	case m.frozen:
		return m.Resume
	case !r.setup.Confirmed:
		m.beforeThaw = func() { r.noteThaw(m) }
	}
	m.Freeze()
	return m.Resume
}

func (r *run) noteThaw(m *Machine) {
	f := &r.freezes
	switch p := m.process.(type) {
	case *clientShell:
		if f.lost == nil {
			f.lost = map[*Machine]time.Duration{}
		}
		f.lost[m] += frozenFor(m)
	case *timestampServer:
		var mostLost time.Duration
		for _, client := range r.Clients {
			mostLost = max(mostLost, f.lost[client]+frozenFor(client))
		}
		if mostLost > 0 && frozenFor(m) <= mostLost+longestTimeout+p.Lease() {
			r.tracef("the clock of %v catches up", m)
			m.frozen = false
			return
		}
		f.staleUntil = max(f.staleUntil, r.now+2*p.Lease())
	}
}

func frozenFor(m *Machine) time.Duration {
	if !m.frozen {
		return 0
	}
	return m.world.now - m.since
}
