package path

import (
	"cmp"

	"github.com/ledgerline/tso/internal/base/clock"
)

// A path may drop large datagrams and pass small ones, as a tunnel with a small MTU does. The search cannot get round that,
// because its probes are small, and so show that UDP works. And each retry of a backlog would be a full datagram again.
//
// So while only small datagrams are answered, a server that loses a large one is sent a spell of small ones. Then it
// tries a large one again, as in path MTU discovery (RFC 8899). Each spell is longer than the last, so a mistake costs little.
// The store is left out. One route from a probe is enough, since any server gives the rest.

// SmallBytes is the size of a datagram that any path should take.
const SmallBytes = 512

// Each spell of small datagrams is spellGrowth times as long as the last, up to longestSpell.
const spellGrowth, longestSpell = 8, 512

// largeLosses is a time in which large datagrams have been lost, and only smaller ones have been answered.
type largeLosses struct {
	since, latest clock.Instant // When the first and the last of them were sent.
	least         int           // The size of the smallest of them.
	smallAnswered clock.Instant // When a smaller one was first answered meanwhile.
}

// explainedBySize reports whether the losses have gone on too long for chance, and are no outage that has since ended.
func (l *largeLosses) explainedBySize(now clock.Instant) bool {
	return l.latest.Within(Life, now) && l.latest.Sub(l.since) >= MaxTimeout && l.smallAnswered != 0 && l.latest > l.smallAnswered
}

// sizing is what one path has shown of the sizes that it takes.
type sizing struct {
	lastLarge      uint64 // The number of the latest large datagram.
	lastLargeSent  clock.Instant
	lastLargeBytes int
	spell          int // The length of the latest spell, in datagrams that are answered.
	left           int // How much of that spell is left.
}

// NoteLarge takes in that the datagram which has just been launched is over SmallBytes.
func (p *Path) NoteLarge(now clock.Instant, bytes int) {
	s := &p.sizing
	s.lastLarge, s.lastLargeSent, s.lastLargeBytes = p.Launched, now, bytes
}

// KeepsSmall reports whether a path's next datagram must be small.
func (n *Network) KeepsSmall(now clock.Instant, p *Path) bool {
	return p.sizing.left > 0 && n.largeLosses.explainedBySize(now)
}

// NoteLostBefore takes in that a path's datagrams in flight count as lost, if they come before a number.
func (n *Network) NoteLostBefore(now clock.Instant, p *Path, number uint64) {
	s, l := &p.sizing, &n.largeLosses
	if s.lastLarge <= p.Settled || s.lastLarge >= number {
		return
	}
	l.since, l.latest = cmp.Or(l.since, s.lastLargeSent), max(l.latest, s.lastLargeSent)
	l.least = min(cmp.Or(l.least, s.lastLargeBytes), s.lastLargeBytes)
	if l.explainedBySize(now) {
		s.spell = min(max(s.spell*spellGrowth, 1), longestSpell)
		s.left = s.spell
	}
}

// NoteSizeAnswered takes in the first reply to a datagram of some size.
func (n *Network) NoteSizeAnswered(now clock.Instant, p *Path, bytes int) {
	s, l := &p.sizing, &n.largeLosses
	if bytes >= l.least {
		*l, s.spell, s.left = largeLosses{}, 0, 0
	} else {
		l.smallAnswered, s.left = cmp.Or(l.smallAnswered, now), max(s.left-1, 0)
	}
}
