package sim

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// Echo sends a datagram to another machine and back, over the links that a client's request would take, and calls done
// with the wait. Until then it sends another at every retry, with no backoff and no budget. No client can do much better.
func (m *Machine) Echo(to *Machine, retry time.Duration, done func(wait time.Duration)) {
	w := m.World
	began, answered := w.now, false
	receive := func(clock.Instant) {
		if !answered {
			answered = true
			done(w.now - began)
		}
	}
	var send func()
	send = func() {
		if !answered {
			w.transmit(m, to, nil, 1, func(clock.Instant) { w.transmit(to, m, nil, 1, receive) })
			w.After(retry, send)
		}
	}
	send()
}
