package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// maxBacklog is what the sockets of a paused process hold, and maxStalled what a stalled link does.
	maxBacklog = 2048
	maxStalled = 4096
)

// Noise is what a bad link does to each message. The zero Noise does nothing.
type Noise struct {
	Loss, Repeat float64       // The chances that it vanishes, and that it arrives twice.
	Late         float64       // The chance that it is held up,
	Delay        time.Duration // and for how long at most.
	Stall        bool          // It waits until the link is mended, as on a TCP connection.
	// Only limits the noise to some messages. It is given nil for a client's request or reply.
	Only func(*msg.Message) bool
}

// trouble is noise on the links from some machines to others.
type trouble struct {
	Noise
	world    *World
	from, to set
	stalled  []func()
}

type network struct{ troubles []*trouble }

// set is machines, by index.
type set []bool

func (w *World) setOf(machines []*Machine) set {
	s := make(set, len(w.machines))
	for _, m := range machines {
		s[m.index] = true
	}
	return s
}

func (s set) has(m *Machine) bool { return m.index < len(s) && s[m.index] }

// Others returns every machine but these.
func (w *World) Others(than ...*Machine) []*Machine {
	s := w.setOf(than)
	return where(w.machines, func(m *Machine) bool { return !s.has(m) })
}

// Disturb puts noise on what some machines send to others, until mend is called.
func (w *World) Disturb(from, to []*Machine, noise Noise) (mend func()) {
	w.tracef("disturb %v -> %v: loss %.2f, repeat %.2f, late %.2f by %v, stall %t, selective %t",
		from, to, noise.Loss, noise.Repeat, noise.Late, noise.Delay, noise.Stall, noise.Only != nil)
	t := &trouble{Noise: noise, world: w, from: w.setOf(from), to: w.setOf(to)}
	w.network.troubles = append(w.network.troubles, t)
	return func() {
		w.tracef("mend %v -> %v", from, to)
		t.mend()
	}
}

// Cut loses all that passes between two sides, both ways, until mend is called.
func (w *World) Cut(a, b []*Machine) (mend func()) { return w.disturbBoth(a, b, Noise{Loss: 1}) }

func (w *World) disturbBoth(a, b []*Machine, noise Noise) (mend func()) {
	there, back := w.Disturb(a, b, noise), w.Disturb(b, a, noise)
	return func() { there(); back() }
}

// troubled reports whether there is noise, either way, between a machine and any of some others.
func (w *World) troubled(m *Machine, others []*Machine) bool {
	return slices.ContainsFunc(w.network.troubles, func(t *trouble) bool {
		return slices.ContainsFunc(others, func(o *Machine) bool {
			return o != m && (t.from.has(m) && t.to.has(o) || t.from.has(o) && t.to.has(m))
		})
	})
}

// Mend ends all noise and every cut.
func (w *World) Mend() {
	w.tracef("mend the network")
	for len(w.network.troubles) > 0 {
		w.network.troubles[0].mend()
	}
}

func (t *trouble) mend() {
	w := t.world
	w.network.troubles = slices.DeleteFunc(w.network.troubles, func(other *trouble) bool { return other == t })
	for i, arrive := range t.stalled {
		w.After(w.setup.Latency+time.Duration(i), arrive)
	}
	t.stalled = nil
}

// transmit carries something to whichever process has an address when it arrives, whatever became of its sender.
func (w *World) transmit(from, to *Machine, message *msg.Message, receive func(clock.Instant)) {
	arrive := func() {
		to.admit(message, func() {
			if len(to.backlog) < maxBacklog {
				to.do(receive)
			}
		})
	}
	delay := from.throttle.turn(w.now, message) + w.about(w.setup.Latency)
	for _, t := range w.network.troubles {
		if !t.from.has(from) || !t.to.has(to) || t.Only != nil && !t.Only(message) {
			continue
		}
		if t.Stall && len(t.stalled) < maxStalled {
			t.stalled = append(t.stalled, arrive)
		}
		if t.Stall || w.chance(t.Loss) {
			return
		}
		if w.chance(t.Repeat) {
			w.After(delay+w.between(time.Microsecond, max(t.Delay, time.Millisecond)), arrive)
		}
		if w.chance(t.Late) {
			delay += w.between(t.Delay/30, t.Delay)
		}
	}
	w.After(delay, arrive)
}

// core is what a store member and a timestamp server have in common.
type core interface {
	process
	Step(now clock.Instant, from ids.Address, message *msg.Message)
	Ask(now clock.Instant, request wire.Request, asker msg.Asker)
}

// post empties a core's outbox onto the network.
func (m *Machine) post(outbox *msg.Outbox) {
	w := m.world
	for _, out := range outbox.Messages {
		to, message := w.at[out.To], out.Message
		if w.setup.Encode {
			message = new(msg.Message)
			assert.NoError(codec.Decode(codec.Encode(out.Message), message))
		}
		if message.JoinReply != nil {
			w.notice(admitting, to)
		}
		w.transmit(m, to, message, func(now clock.Instant) { to.process.(core).Step(now, m.Address, message) })
	}
	for _, answer := range outbox.Answers {
		to, reply := answer.Asker.(*Machine), answer.Reply
		w.transmit(m, to, nil, func(now clock.Instant) { to.process.(*clientShell).Receive(now, &reply) })
	}
	outbox.Reset()
}
