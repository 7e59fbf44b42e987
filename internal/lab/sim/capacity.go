package sim

import (
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
)

// Capacity is how fast a machine moves messages. The zero Capacity has no limit.
//
// It stands for all that lies between the wire and a socket, where a process can neither
// shed requests nor put promises first: every message takes its turn in one queue.
type Capacity struct {
	Messages int           // A second, in and out together.
	Queue    time.Duration // A message that arrives to a longer wait is lost.
}

// throttle is a machine's Capacity, and what is left of it.
type throttle struct {
	Capacity
	idleAt time.Duration
}

// Limit sets a machine's capacity.
func (m *Machine) Limit(c Capacity) {
	m.world.tracef("limit %v to %d messages a second", m, c.Messages)
	m.throttle.Capacity = c
}

// turn takes a place in the queue, and returns how long the message will be there.
func (t *throttle) turn(now time.Duration, message *msg.Message) time.Duration {
	if t.Messages == 0 {
		return 0
	}
	// A simulated server has a sliver of a real one's requests, and all of its renewals. So those wait, but take no time.
	if t.idleAt = max(t.idleAt, now); message == nil || message.Renew == nil && message.Grant == nil {
		t.idleAt += time.Second / time.Duration(t.Messages)
	}
	return t.idleAt - now
}

// admit runs arrive once a message has passed through the queue, if there was room.
func (m *Machine) admit(message *msg.Message, arrive func()) {
	switch w, t := m.world, &m.throttle; {
	case t.Messages == 0:
		arrive()
	case t.idleAt-w.now <= t.Queue:
		w.After(t.turn(w.now, message), arrive)
	}
}
