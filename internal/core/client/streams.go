package client

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Requests travel as datagrams. Where UDP is blocked they are copied to a stream, which costs a
// connection and a handshake. An outage looks just the same as blocked UDP, so a client tries one
// stream at a time, and relies on streams only after one has brought a reply that no datagram did.

// streamState is what the client knows about UDP as a whole.
type streamState struct {
	lastDatagram clock.Instant // When a reply last came in a datagram. Zero if none ever has.
	blocked      bool          // UDP seems to be blocked everywhere, so every request is copied to a stream.
	tried        clock.Instant // When a stream was last tried, to any destination.
}

// streamChoice is what the client knows about UDP to one process.
type streamChoice struct {
	address     ids.Address
	silentSince clock.Instant // When the first datagram since the process's last reply was sent. Zero if none has been.
	working     bool          // Its last reply came on a stream.
	tried       clock.Instant // When a stream was last tried to it.
}

// streamTo returns the record of one of a destination's processes. Each of the store's members has its own, because
// one member's replies show nothing about the way to another.
func (d *destination) streamTo(address ids.Address) *streamChoice {
	for _, choice := range d.streams {
		if choice.address == address {
			return choice
		}
	}
	choice := &streamChoice{address: address}
	d.streams = append(d.streams, choice)
	return choice
}

// chooseTransport decides whether a datagram's requests go by UDP, on a stream, or both ways.
func (c *Core) chooseTransport(g *datagram, send *Send) {
	if c.config.Transports != DatagramsThenStreams {
		send.Stream = c.config.Transports == StreamsOnly
		send.Datagram = !send.Stream
		return
	}
	stream := g.to.streamTo(g.address)
	stream.silentSince = cmp.Or(stream.silentSince, c.now)
	// One lost datagram, and then an idle spell, must not pass for silence. So several were lost, or a call has waited too.
	silent := !stream.silentSince.Within(maxTimeout, c.now) && (g.to.failures > window || !g.oldestCall().Within(maxTimeout, c.now))
	send.Datagram, send.Stream, send.Ignored = true, c.streams.blocked || stream.working, silent || stream.working
	if !silent || send.Stream {
		return
	}
	// Processes take turns, and each rests after its turn. Otherwise a dead primary, which is always asked first, would take every one.
	turn, rest := maxTimeout/2, pathLife
	switch {
	case !min(stream.silentSince, g.oldestCall()).Within(pathLife, c.now):
		// Half of the promised 10 s are gone, and the call may yet need a store member and then a server.
		turn, rest = maxTimeout/10, 2*maxTimeout
	case c.streams.lastDatagram != 0:
		return // Datagrams have worked, so silence more likely means an outage, and a fleet that dials would make that worse.
	}
	if !stream.tried.Within(rest, c.now) && !c.streams.tried.Within(turn, c.now) {
		send.Stream, c.streams.tried, stream.tried = true, c.now, c.now
	}
}

// oldestCall returns when the oldest waiting call of a new datagram's tenants began.
func (g *datagram) oldestCall() clock.Instant {
	oldest := clock.Never
	for _, e := range g.entries {
		if e.attempt != nil {
			oldest = min(oldest, e.attempt.tenant.calls.slots[0].call.began)
		}
	}
	return oldest
}

// noteTransport records which way a reply came. A reply on a stream says nothing about other destinations while datagrams
// work elsewhere. Nor does one that only says to wait: in an outage datagrams are late, and a fleet must not dial every server.
func (c *Core) noteTransport(g *datagram, verdict wire.Verdict, streamed bool) {
	stream := g.to.streamTo(g.address)
	stream.working, stream.silentSince = streamed, 0
	waits := verdict == wire.Parked || verdict == wire.Refused
	switch {
	case !streamed:
		c.streams.lastDatagram, c.streams.blocked = c.now, false
	case c.streams.lastDatagram == 0, !waits && !c.streams.lastDatagram.Within(maxTimeout, c.now):
		c.streams.blocked = true
	}
}

// Unreachable says that a stream to a process has broken, or could not be opened.
func (c *Core) Unreachable(now clock.Instant, address ids.Address) {
	c.now = now
	d := c.servers[address]
	if slices.Contains(c.config.Store, address) {
		d = c.store
	}
	if d == nil {
		return
	}
	d.streamTo(address).working = false
	if c.config.Transports != StreamsOnly {
		return // The datagrams have their own timers.
	}
	for _, g := range slices.Clone(d.unacknowledged) {
		if g.address == address {
			c.hedgeNow(g)
			c.expire(g)
			c.timers.set(&d.pause, now.Add(min(c.backoff(d), minTimeout<<min(d.failures, 8))))
		}
	}
}

// hedgeNow brings in a standby for each tenant of a datagram that is known to be lost.
func (c *Core) hedgeNow(g *datagram) {
	for _, e := range g.entries {
		if a := e.attempt; a != nil && a.round == e.round && a.tenant.rung == askPrimary {
			c.climb(a.tenant)
		}
	}
}
