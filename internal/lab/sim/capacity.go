package sim

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Capacity is how fast a machine moves messages. The zero Capacity has no limit.
//
// Capacity models the network card and the kernel, where a process can neither shed requests nor give priority to
// lease grants: every message waits in one queue.
type Capacity struct {
	Messages int           // Messages per second, sent and received together.
	Queue    time.Duration // A message that would have to wait longer than this is dropped.
	// Arrivals makes Messages a limit on arriving packets alone, as on a switch's port. Every packet then costs the
	// same, whatever it holds, and a grant costs as much as a request.
	Arrivals bool
	// LeasesApart lets renewals and grants skip the queue, which is then that of a server's own socket for requests.
	LeasesApart bool
	Bypass      *Machine // If set, this member's grants take another way in.
}

// entriesPerMessage is how many further requests or replies in a message cost as much as another message.
const entriesPerMessage = 10

// throttle is the queue that enforces a machine's Capacity.
type throttle struct {
	Capacity
	idleAt time.Duration // When the queue will be empty.
}

// Limit sets a machine's capacity.
func (m *Machine) Limit(c Capacity) {
	m.World.Tracef("limit %v to %d messages a second", m, c.Messages)
	m.throttle.Capacity = c
}

// skips reports whether a message meets no queue.
func (t *throttle) skips(message *msg.Message) bool {
	return t.Messages == 0 || t.LeasesApart && message != nil && message.AboutLease()
}

// enqueue adds a message to the queue, and returns how long the message will wait there.
func (t *throttle) enqueue(now time.Duration, message *msg.Message, entries int) time.Duration {
	if t.skips(message) {
		return 0
	}
	// A simulated server gets a small fraction of a real server's requests, but all of its lease traffic. To keep the
	// proportions, renewals and grants wait in the queue but use up no capacity.
	t.idleAt = max(t.idleAt, now)
	cost := time.Second / time.Duration(t.Messages)
	switch {
	case t.Arrivals:
		t.idleAt += cost
	case message == nil || !message.AboutLease():
		t.idleAt += cost + cost*time.Duration(max(entries-1, 0))/entriesPerMessage
	}
	return t.idleAt - now
}

// sendDelay returns how long a message that the machine sends now waits in its queue.
func (t *throttle) sendDelay(now time.Duration, message *msg.Message, entries int) time.Duration {
	if t.Arrivals {
		return 0
	}
	return t.enqueue(now, message, entries)
}

// receiveThroughQueue receives a message once it has passed through the machine's queue. If the queue is full,
// the message is dropped.
func (m *Machine) receiveThroughQueue(from *Machine, message *msg.Message, entries int, event func(clock.Instant)) {
	switch w, t := m.World, &m.throttle; {
	case m.processor != nil:
		m.processor.receive(from, message, entries, event)
	case t.skips(message), from == t.Bypass && message != nil && message.Grant != nil:
		m.receive(message, event)
	case t.idleAt-w.now <= t.Queue:
		sojourn := t.enqueue(w.now, message, entries)
		w.After(sojourn, func() {
			if p, isServer := m.Process.(*TimestampServer); isServer && t.LeasesApart {
				p.NoteSojourn(sojourn)
			}
			m.receive(message, event)
		})
	}
}

// AddWork adds so much work to the queue of a machine that has a Capacity.
func (m *Machine) AddWork(work time.Duration) {
	m.throttle.idleAt = max(m.throttle.idleAt, m.World.now) + work
}
