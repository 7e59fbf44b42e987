package client

import (
	"cmp"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A path may drop large datagrams and pass small ones, as a tunnel with a small MTU does. The search cannot get round that,
// because its probes are small, and so show that UDP works. And each retry of a backlog would be a full datagram again.
//
// So while only small datagrams are answered, a server that loses a large one is sent a spell of small ones. Then it
// tries a large one again, as in path MTU discovery (RFC 8899). Each spell is longer than the last, so a mistake costs little.
// The store is left out. One route from a probe is enough, since any server gives the rest.

// largeLosses is a time in which large datagrams have been lost, and only smaller ones have been answered.
type largeLosses struct {
	since, latest clock.Instant // When the first and the last of them were sent.
	least         int           // The size of the smallest of them.
	smallAnswered clock.Instant // When a smaller one was first answered meanwhile.
}

// explainedBySize reports whether the losses have gone on too long for chance, and are no outage that has since ended.
func (l *largeLosses) explainedBySize(now clock.Instant) bool {
	return l.latest.Within(pathLife, now) && l.latest.Sub(l.since) >= maxTimeout && l.smallAnswered != 0 && l.latest > l.smallAnswered
}

// sizing is what one destination has shown of the sizes that its path takes.
type sizing struct {
	lastLarge      uint64 // The number of the latest large datagram.
	lastLargeSent  clock.Instant
	lastLargeBytes int
	spell          int // The length of the latest spell, in datagrams that are answered.
	left           int // How much of that spell is left.
}

// size returns the bytes that a datagram is padded to.
func (c *Core) size(g *datagram) int {
	return min(wire.DatagramBytes(len(g.entries), c.requestRoom), c.config.DatagramBytes)
}

// noteSize takes in a datagram that leaves in a flight.
func (c *Core) noteSize(g *datagram) {
	if s := &g.to.sizing; len(g.entries) > wire.RequestsThatFit(smallBytes, c.requestRoom) {
		s.lastLarge, s.lastLargeSent, s.lastLargeBytes = g.number, c.now, c.size(g)
	}
}

// requestsThatFit returns how many requests a destination's next datagram may hold, if each reply must have some room.
func (c *Core) requestsThatFit(d *destination, room int) int {
	fit := wire.RequestsThatFit(c.config.DatagramBytes, room)
	if d.sizing.left > 0 && c.largeLosses.explainedBySize(c.now) {
		return min(fit, wire.RequestsThatFit(smallBytes, c.requestRoom))
	}
	return fit
}

// noteLostBefore takes in that a destination's datagrams in flight count as lost, if they come before a number.
func (c *Core) noteLostBefore(d *destination, number uint64) {
	s, l := &d.sizing, &c.largeLosses
	if s.lastLarge <= d.settled || s.lastLarge >= number || d == c.store || c.config.StreamsOnly {
		return
	}
	l.since, l.latest = cmp.Or(l.since, s.lastLargeSent), max(l.latest, s.lastLargeSent)
	l.least = min(cmp.Or(l.least, s.lastLargeBytes), s.lastLargeBytes)
	if l.explainedBySize(c.now) {
		s.spell = min(max(s.spell*spellGrowth, 1), longestSpell)
		s.left = s.spell
	}
}

// noteSizeAnswered takes in a datagram's first reply.
func (c *Core) noteSizeAnswered(g *datagram) {
	s, l := &g.to.sizing, &c.largeLosses
	if c.size(g) >= l.least {
		*l, s.spell, s.left = largeLosses{}, 0, 0
	} else {
		l.smallAnswered, s.left = cmp.Or(l.smallAnswered, c.now), max(s.left-1, 0)
	}
}
