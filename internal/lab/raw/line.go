package raw

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/client/path"
	"github.com/ledgerline/tso/internal/core/wire"
)

// window is how many datagrams that are not full the library keeps in flight to one server.
const window = 2

// line paces one client's shortcuts to one server as the library's core would, with the core's own estimate of the queue.
// While the window is shut or the gap has not passed, calls gather, and then share a datagram. Without that, an overload
// would never ease, and a server would take it for a flood. Unlike the core, a line gives each call a request of its own.
type line struct {
	path.Path
	owner   *oracle
	to      *peer
	sent    time.Duration // When the last datagram left.
	full    bool          // It left calls behind, so a gap would gather nothing.
	waiting list
	wakeAt  time.Duration // The time for which it was last put in Thread.lines, or zero once that has come.

	served     int // Requests that have brought values, and that the core has yet to hear of.
	lastServed time.Duration

	abandoned time.Duration // When the client last heard that the server is ousted.
}

func (o *oracle) findOrAddLine(to *peer) *line {
	for len(o.lines) <= to.number {
		o.lines = append(o.lines, nil)
	}
	if o.lines[to.number] == nil {
		o.lines[to.number] = &line{owner: o, to: to}
	}
	return o.lines[to.number]
}

// add takes a call whose tenant has a shortcut by this line.
func (l *line) add(now time.Duration, call *Call) {
	l.owner.thread.name(call)
	l.waiting.take(call)
	l.fly(now)
}

// fly sends the waiting calls as far as the window and the gap allow.
func (l *line) fly(now time.Duration) {
	o := l.owner
	fit := wire.RequestsThatFit(o.datagramBytes, wire.LeastRoom)
	for l.waiting.first != nil {
		gap, full, limit := o.network.Gap(clock.Instant(now), &l.Path), l.waiting.length >= fit, window
		if gap > 0 {
			limit = 1
		} else if full {
			limit = path.UsualWindow
		}
		if l.InFlight() >= limit {
			return // A reply or a timeout will settle one.
		}
		if due := l.sent + gap; now < due && !l.full {
			l.wake(due)
			return
		}
		l.transmit(now, fit)
	}
}

func (l *line) wake(at time.Duration) {
	if l.wakeAt == 0 || at < l.wakeAt {
		l.wakeAt = at
		l.owner.thread.lines.Add(at, l)
	}
}

// transmit sends one datagram. The calls whose shortcuts have ended while they waited go to the core instead.
func (l *line) transmit(now time.Duration, fit int) {
	o, t := l.owner, l.owner.thread
	requests, size, first := make([]wire.Request, 0, wire.MaxRequests), 0, (*Call)(nil)
	for call := l.waiting.first; call != nil && len(requests) < fit; call = l.waiting.first {
		s := &call.Tenant.shortcut
		if s.line != l || !s.usable(now) {
			o.beginInCore(now, call)
			continue
		}
		call.line, call.datagram, s.request.ID = l, l.Launched+1, wire.RequestID(call.id)
		requests, size, first = append(requests, s.request), s.bytes, call
		t.await(now, call, l.to, s.timeout)
	}
	if len(requests) == 0 {
		return
	}
	if len(requests) > 1 {
		size = min(wire.DatagramBytes(len(requests), size-wire.DatagramBytes(0, 0)), o.datagramBytes)
	}
	if len(requests) > 1 || first.Sent < now { // As in the library, a wait in the line is no lag of the generator's.
		first = nil
	}
	l.Launched, l.sent, l.full = l.Launched+1, now, l.waiting.first != nil
	t.post(datagram{o.host, l.to, o.encode(now, false, size, requests...), len(requests), first})
}

// noteReply takes in any reply to a call's request. The first for a datagram measures the queue.
func (l *line) noteReply(now time.Duration, call *Call, reply *wire.Reply) {
	if call.datagram > l.Settled && !reply.WasParked && clock.Instant(call.asked) >= l.Sampled() {
		l.owner.network.Sample(clock.Instant(now), &l.Path, now-call.asked, reply.Held, true)
	}
	call.parked = reply.Verdict == wire.Parked
	if reply.Verdict == wire.Issued {
		l.served, l.lastServed = l.served+1, now
	}
	l.settle(now, call)
}

// noteLoss takes in the timeout of a call's request.
func (l *line) noteLoss(now time.Duration, call *Call) {
	if call.datagram > l.Settled {
		l.owner.network.NoteLoss()
	}
	l.settle(now, call)
}

// settle counts a call's datagram, and all before it, as no longer in flight.
func (l *line) settle(now time.Duration, call *Call) {
	l.Settled = max(l.Settled, call.datagram)
	if l.waiting.first != nil {
		l.wake(now)
	}
}
