package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/replica"
)

// This file does for the cores what packages node and transport do besides carrying messages. They give a server its messages in
// batches, encode some messages after the event that sent them, and tell a core of large transfers and of closed connections.

const (
	// maxCollecting is how long a busy server lets datagrams collect in its socket.
	maxCollecting = 350 * time.Microsecond
	// maxEncodingDelay is how long after an event a shell may come to encode its messages.
	maxEncodingDelay = 50 * time.Millisecond
	// stallTimeout is how long package transport keeps a connection that makes no progress. Without one a link reports no backlog.
	stallTimeout = time.Second
	// hedgeDelay is more than it takes to notice that a connection is stuck.
	hedgeDelay = 250 * time.Millisecond
)

// collect adds an arrival to the server's next batch.
func (p *TimestampServer) collect(event func(clock.Instant)) {
	m := p.Machine
	if len(p.batch) >= maxBacklog {
		return
	}
	p.batch = append(p.batch, event)
	switch {
	case len(p.batch) > 1:
	case m.World.Chance(0.25):
		m.doAfter(m.World.Between(maxCollecting/10, maxCollecting), p.runBatch)
	default:
		m.Perform(p.runBatch)
	}
}

func (p *TimestampServer) runBatch(now clock.Instant) {
	p.BeginBatch()
	for _, event := range p.batch {
		event(now)
	}
	p.EndBatch(now)
	p.batch = p.batch[:0]
}

// encoded returns a message that has passed through its encoding. A real shell encodes datagrams once it has released the core's
// lock, so the run fails if the core goes on to change one.
func (m *Machine) encoded(out msg.Addressed) *msg.Message {
	payload := slices.Clone(out.Message.Encode())
	if out.Message.Urgent() || out.Hedge {
		m.doAfter(maxEncodingDelay, func(clock.Instant) {
			if !bytes.Equal(payload, out.Message.Encode()) {
				m.World.Failf("changed message: %v has changed one that it had sent, to %+v", m, out.Message)
			}
		})
	}
	return assert.Must(msg.Decode(slices.Clone(payload)))
}

// postLarge completes a large message some time after the event that sent its outline, and only then sends it.
func (m *Machine) postLarge(to *Machine, out msg.Addressed) {
	w := m.World
	delay := w.Between(Us, maxEncodingDelay)
	if m.sendsUntil == nil {
		m.sendsUntil = map[ids.Address]time.Duration{}
	}
	m.sendsUntil[to.Address] = max(m.sendsUntil[to.Address], w.now+delay)
	to.receivesUntil = max(to.receivesUntil, w.now+delay)
	m.doAfter(delay, func(clock.Instant) { m.post(to, out) })
}

// hedgeIfStuck copies to datagrams a message without which a server cannot use its lease, if its connection makes no progress.
func (m *Machine) hedgeIfStuck(to *Machine, message *msg.Message) {
	w := m.World
	needed := message.Proposal != nil && !message.Urgent() || message.Raised != nil || message.Deltas != nil
	if !w.Setup.Hedges || !needed {
		return
	}
	stuck := slices.ContainsFunc(w.network.faults, func(t *linkFault) bool { return t.intolerable() && t.affects(m, to, Stream) })
	if stuck {
		m.doAfter(hedgeDelay, func(clock.Instant) { m.sendHedge(to, message) })
	}
}

// prepared returns a message as a member's shell gives it to the core: with a large log already replayed.
func (p *Member) prepared(message *msg.Message) *msg.Message {
	if !p.machine.World.Setup.Transfers || message.LargeBytes() == 0 {
		return message
	}
	message = assert.Must(msg.Decode(message.Encode())) // The network may deliver the original again.
	replica.Prepare(p.machine.Address, message)
	return message
}

// links is the msg.Links of a machine's process.
type links struct{ *Machine }

func (m *Machine) links() msg.Links {
	if !m.World.Setup.Transfers {
		return nil
	}
	return links{m}
}

func (l links) Receiving() bool { return l.World.now < l.receivesUntil }

func (l links) Sending(to ids.Address) bool {
	peer := l.World.At[to]
	return l.World.now < l.sendsUntil[to] || peer != nil && slices.ContainsFunc(l.World.network.faults, func(t *linkFault) bool {
		return t.Stall && l.World.now-t.began < stallTimeout && t.affects(l.Machine, peer, Stream)
	})
}

// hangUp closes a machine's connections to some members.
func (m *Machine) hangUp(members []*Machine) {
	for _, to := range members {
		if p := to.Member(); p != nil && to != m {
			m.World.transmit(m, to, Stream, 1, func(now clock.Instant) {
				if to.Member() == p {
					p.NoteHangUp(now, m.Address)
				}
			})
		}
	}
}

// resetConnections closes a live process's connections to some members, as a proxy or a new key does.
func (r *SeededRun) resetConnections(m *Machine) func() {
	r.Tracef("close connections of %v", m)
	m.hangUp(Pick(r.Rand, r.Members, Some(r.Rand, r.Members)))
	return func() {}
}

// revokeKey has every member stop trusting what renewals have said so far, as its shell does when any key is revoked.
func (r *SeededRun) revokeKey(*Machine) func() {
	r.Tracef("revoke a key")
	for _, m := range r.Members {
		m.doAfter(r.About(r.Setup.Latency), func(clock.Instant) {
			p := m.Member()
			p.Grants.DistrustRenewals()
			for incarnation, n := range p.granted {
				n.count = 0
				p.granted[incarnation] = n
			}
		})
	}
	return func() {}
}
