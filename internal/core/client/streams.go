package client

import (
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

// streamChoice is what the client knows about UDP to one destination.
type streamChoice struct {
	working bool          // Its last reply came on a stream.
	tried   clock.Instant // When a stream was last tried to it.
}

// chooseTransport decides whether send goes as a datagram, on a stream, or both ways.
func (c *Core) chooseTransport(d *destination, send *Send) {
	if c.config.Transports != DatagramsThenStreams {
		send.Stream = c.config.Transports == StreamsOnly
		send.Datagram = !send.Stream
		return
	}
	patience := maxTimeout
	if c.streams.lastDatagram != 0 {
		patience = pathLife // Silence then more likely means an outage, and a fleet that dials would make that worse.
	}
	silence := d.silentFor(c.now)
	if d.failures <= window {
		silence = 0 // One lost datagram, and then an idle spell, must not pass for silence.
	}
	send.Datagram, send.Stream, send.Ignored = true, c.streams.blocked || d.stream.working, silence >= maxTimeout || d.stream.working
	// A destination rests after its turn. Otherwise a dead primary, which is always asked first, would take every turn.
	rest := pathLife
	if d == c.store {
		rest = maxTimeout // Its members take turns, so the next try goes to another process.
	}
	rested := !d.stream.tried.Within(rest, c.now)
	if silence >= patience && !send.Stream && rested && !c.streams.tried.Within(maxTimeout/2, c.now) {
		send.Stream, c.streams.tried, d.stream.tried = true, c.now, c.now
	}
}

// noteTransport records which way a reply came. A reply on a stream says nothing about other destinations while datagrams
// work elsewhere. Nor does one that only says to wait: in an outage datagrams are late, and a fleet must not dial every server.
func (c *Core) noteTransport(d *destination, verdict wire.Verdict, streamed bool) {
	d.stream.working = streamed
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
	d.stream.working = false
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
