package clientconn

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// After a rest, a reply would have to wait a second round trip for its check, and a caller with a short deadline would never be
// served. So such a call has two members asked beside its request. They are asked only once, and their silence counts for nothing:
// the cluster may be in trouble, and only a reply shows that more is worth its cost.

// lapsingAge is the age at which a check may lapse before a new call is answered.
const lapsingAge = ticket.CheckLife - checkInterval

// NoteCall says that a call has begun. It never blocks.
func (c *Conn) NoteCall(now clock.Instant) {
	list := c.checks.list.Load() // Nil without TLS.
	if list == nil || list.checked == 0 || list.checked.Within(lapsingAge, now) || c.askedAhead().Within(lapsingAge, now) {
		return
	}
	c.checks.ahead.Store(int64(now))
	c.checks.called.Raise()
}

func (c *Conn) askedAhead() clock.Instant { return clock.Instant(c.checks.ahead.Load()) }

// askAhead asks two members, each in the way that it last answered.
func (c *Conn) askAhead(now clock.Instant) {
	var t *ticket.Held
	if c.tickets != nil {
		t = c.tickets.Latest()
	}
	r := c.vouching.planAhead(t, now)
	for member, packet := range r.datagrams {
		if peer, resolved := c.names.Address(string(member)); resolved {
			_ = c.socket.WriteTo(packet, peer) // A failure is the same as a loss on the way.
		}
	}
	for _, member := range r.streams {
		c.checkOnStream(member, now)
	}
}

// planAhead returns the questions for the two members that have vouched last. The ticket may be nil.
func (v *vouching) planAhead(t *ticket.Held, now clock.Instant) round {
	v.mu.Lock()
	defer v.mu.Unlock()
	latest := slices.SortedFunc(slices.Values(v.referees), func(a, b *referee) int { return cmp.Compare(b.vouched, a.vouched) })
	r := round{datagrams: map[ids.Address][]byte{}}
	for _, w := range latest[:min(len(latest), 2)] {
		switch {
		case w.streamed:
			r.streams = append(r.streams, w.address())
		case w.voucher != nil && t != nil:
			r.datagrams[cmp.Or(w.source, ids.Address(w.who.Name))] = w.voucher.Ask(now, t)
		}
	}
	return r
}

// awaitAhead gives the members that have just been asked ahead a little longer than the reply took, before they are asked again.
func (c *Conn) awaitAhead(due func(clock.Instant) bool) {
	if now := clock.Now(); c.askedAhead().Within(doubtAfter, now) {
		c.await(min(now.Sub(c.askedAhead()), firstCheckWait), due)
	}
}
