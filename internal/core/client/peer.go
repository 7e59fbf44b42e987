package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// staleAfter is as long as a queue can keep a client that asks from hearing of it.
const staleAfter = maxGap + maxTimeout

// peer is a process that we have asked, or been told of.
type peer struct {
	address   ids.Address
	owedSince clock.Instant // Since when we have asked it and got nothing of use.
	muteSince clock.Instant // Since when we have asked it and got nothing at all.
	probed    clock.Instant
	answered  clock.Instant
	reached   clock.Instant // When we sent the latest request that it has answered.
	issued    clock.Instant // When it last gave us values,
	resumed   clock.Instant // and when it last did so after a pause.
	measured  clock.Instant // When the next two last had a sample.
	timing    timing
	pace      pace
	anchor    anchor
	refresh   wire.RequestID
	refreshed clock.Instant
}

func (p *peer) owes(d time.Duration, now clock.Instant) bool {
	return p.owedSince != 0 && now.Sub(p.owedSince) >= d
}

func (p *peer) mute(d time.Duration, now clock.Instant) bool {
	return p.muteSince != 0 && now.Sub(p.muteSince) >= d
}

func (p *peer) silent(now clock.Instant) bool { return p.mute(silentAfter, now) }

// serving reports whether it has lately issued to us. If so it is in touch with the store, however many requests it loses.
func (p *peer) serving(now clock.Instant) bool { return p.issued.Within(lostAfter, now) }

// fade forgets a queue that there is no more news of. Replies alone would never shorten
// the timeout of a server that has died, or of one that we have not asked since it was slow.
func (p *peer) fade(now clock.Instant) {
	if p.measured.Within(staleAfter, now) {
		return
	}
	if p.pace.gap = 0; p.timing.timeout() > maxBackoff {
		p.timing = timing{mean: maxBackoff}
	}
}

// measure learns from a reply how busy the way to a server is.
func (c *Core) measure(f flight, reply *wire.Reply) {
	l, p, held := f.queue, f.peer, reply.Parked
	p.answered, p.reached = c.now, max(p.reached, f.sent)
	if reply.Relayed && l.route != nil {
		p, held = l.primary(), 0 // Our standby held it while it was on its way there.
	}
	p.measured = c.now
	if f.direct || reply.Relayed {
		p.timing.sample(c.now.Sub(f.sent) - max(held-quietAfter, 0)) // A long hold is an outage, which passes.
	}
	var lost int
	var cost time.Duration // Of the losses, to the tenant.
	for _, id := range l.flights {
		if earlier := c.flights[id]; f.retry && f.direct && earlier.sent < f.sent && earlier.peer == p {
			lost, cost = lost+1, max(cost, f.sent.Sub(earlier.sent))
		}
	}
	p.pace.sample(f.sent, held, cost, c.now)
	if f.direct {
		c.losses.sample(lost)
	}
}
