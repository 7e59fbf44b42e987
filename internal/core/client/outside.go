package client

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A load generator sends most requests without the core, to save its own CPU: see package lab/raw. These calls tell the core what
// it has missed, so that it meets a failure as it would have if it had sent them all. None of them gives a call values.

// HearOusted takes in the list from a server's reply that the core is not given.
func (c *Core) HearOusted(now clock.Instant, from ids.Address, list wire.Ousted) {
	c.now = now
	c.noteOusted(c.findOrAddServer(from), list)
}

// HearServed takes in that a server has given values for some requests, the last of them at a moment.
func (c *Core) HearServed(now clock.Instant, by ids.Address, requests int, last clock.Instant) {
	c.now = now
	d, l := c.findOrAddServer(by), &c.losses
	d.acknowledged, d.issued = max(d.acknowledged, last), max(d.issued, last)
	if c.streams.silent[by].since < last {
		d.failures, d.Settled, c.streams.silent[by] = 0, d.Launched, quietSpell{}
	}
	l.acknowledged, l.doubt = max(l.acknowledged, last), max(l.doubt-requests, 0)
	c.budget.served += requests
	c.earn(c.budget.served / servedPerToken)
	c.budget.served %= servedPerToken
}

// BeginTimedOut is Begin for a call whose first request, sent to a server at some moment, has just timed out.
func (c *Core) BeginTimedOut(now clock.Instant, call *Call, to ids.Address, sent clock.Instant) {
	c.Begin(now, call)
	t, d := call.tenant, c.servers[to]
	if t == nil || d == nil || c.firstChoice(t) != d || t.timeouts > 0 || t.reason != 0 || t.pausedUntil != 0 {
		return
	}
	if c.streams.silent[to].since == 0 {
		c.streams.silent[to] = quietSpell{since: sent, tries: 1}
	}
	if d != t.forwarder && d.InFlight() == 0 {
		d.Launched, d.sent, d.TimesOut = d.Launched+1, max(d.sent, sent), now
	}
	t.since, t.tried, t.resumed, t.asked = min(t.since, sent), sent, sent, t.calls.End()
	t.reachedAt, t.reached = d, t.asked
	c.trim(d, &d.newCalls) // What follows is a retry, and costs a token.
	c.timeOut(t)
}
