package client

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A server refuses a limited tenant's repeats for up to a second, and says whether it has already sent the values. If it has, and one
// more timeout does not bring them, they are lost. The next request then repeats nothing, and is served and paid for like any other.

// missingAnswer is values that a server has sent, and that have not come.
type missingAnswer struct {
	from     *destination
	calls    span
	replaced clock.Instant // When values were last given up. Refusals of earlier requests tell of that same loss.
}

func (t *tenant) missesAnswer() bool {
	return t.missing.from != nil && t.missing.calls.From == t.calls.Oldest()
}

// awaitMissingAnswer takes in such a refusal, which may have overtaken the values.
func (c *Core) awaitMissingAnswer(t *tenant, g *datagram, e *entry) {
	if t.calls.Empty() || t.pausedUntil != 0 || t.missesAnswer() || g.sent <= t.missing.replaced {
		return
	}
	t.missing.from, t.missing.calls, t.asleep = g.to, span{From: t.calls.Oldest(), To: e.calls.To}, false
	c.timers.set(&t.timer, c.now.Add(c.backoff(g.to, 0)))
}

// replaceMissingAnswer gives the values up.
func (c *Core) replaceMissingAnswer(t *tenant) {
	d, calls := t.missing.from, t.missing.calls
	t.missing = missingAnswer{calls: calls, replaced: c.now}
	if c.forwardsOnlyRepeats(t, calls) { // The values may have gone another way, and only their client knows.
		c.end(t, calls, wire.Repeated)
		return
	}
	t.sent, t.timeouts = 0, 0
	c.askAgain(t, d)
	c.timers.set(&t.timer, c.now.Add(c.backoff(d, 0)))
}

// forwardsOnlyRepeats reports whether some calls stand for one client's repeats.
func (c *Core) forwardsOnlyRepeats(t *tenant, calls span) bool {
	var request wire.Request
	c.combine(&request, t, calls)
	return c.config.Forwarder && request.Repeat
}
