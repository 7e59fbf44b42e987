package client

import (
	"cmp"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/client/batch"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A primary lends a limited tenant no backlog. It refuses the request, and offers a portion: some number of values. The tenant
// asks at once for the calls that fit, and for no others. It pauses when they are served, and then asks for all again.

// promised is the time within which a call must be served.
const promised = 10 * time.Second

// portion is the calls that a limited tenant asks for in place of all.
type portion struct {
	calls span
	lost  bool        // It is one large call, whose values may have been paid for and lost.
	seen  batch.Place // The calls before this place had begun when the latest portion was asked for.
	gain  batch.Place // How many more values the recent portions had than new calls asked for. Each portion halves the earlier part.

	refused clock.Instant // Since when it has been offered nothing, or zero.
	stopped bool          // That has lasted for over maxTimeout, since the tenant last had no calls.
}

// gainUpTo returns what the calls before a place leave of the gain.
func (p *portion) gainUpTo(end batch.Place) batch.Place {
	return p.gain - min(p.gain, end-min(end, p.seen))
}

// hasPortion reports whether some call of the tenant's portion still waits.
func (t *tenant) hasPortion() bool {
	if t.portion.calls == (span{}) {
		return false
	}
	first := t.calls.First(t.portion.calls.From, 1)
	return first != span{} && first.From < t.portion.calls.To
}

// next returns the calls of a tenant's next request, from a place on. The span is empty if there are none.
func (t *tenant) next(from batch.Place) span {
	if !t.hasPortion() {
		return t.calls.Next(from)
	}
	calls := t.calls.First(max(from, t.portion.calls.From), 1)
	if calls == (span{}) || calls.From >= t.portion.calls.To {
		return span{}
	}
	return span{From: calls.From, To: t.portion.calls.To}
}

// describe says what a request for some calls is for, given how many values they want.
func (t *tenant) describe(calls span, values uint32) wire.Calls {
	first := t.calls.First(calls.From, 1)
	switch {
	case uint32(first.To-first.From) < values:
		return wire.SeveralCalls
	case t.portion.lost && t.hasPortion():
		return wire.LostCall
	}
	return wire.OneCall
}

// takeThrottling handles a refusal which says that the tenant takes too much.
func (c *Core) takeThrottling(t *tenant, e *entry, reply *wire.Reply) {
	switch offered := reply.Portion(); {
	case t.hasPortion() && !e.portion: // It tells of the same backlog.
	case c.config.Forwarder && t.timeouts == 0: // A repeat may be refused for the very values that are on their way.
		c.passThrottlingOn(t, e, reply)
	case c.config.Forwarder || t.pausedUntil != 0 || t.calls.Empty():
		c.pause(t, reply.Reason)
	case reply.Reason == wire.OverLimit && !e.portion && t.mayHaveLostOldest(e):
		c.askForPortion(t, t.calls.First(0, 1), true)
	case offered > 0 && offered < e.Count && e.Calls == wire.SeveralCalls:
		c.askForPortion(t, t.choosePortion(c.now, offered), false)
	default:
		t.portion.refused = cmp.Or(t.portion.refused, c.now)
		t.portion.stopped = t.portion.stopped || !t.portion.refused.Within(maxTimeout, c.now)
		c.pause(t, reply.Reason)
	}
}

// mayHaveLostOldest reports whether a request is for a large oldest call, which an earlier one may have put the tenant in debt for.
func (t *tenant) mayHaveLostOldest(e *entry) bool {
	oldest := t.calls.First(0, 1)
	replaced := t.missing.calls != span{} && t.missing.calls.From == oldest.From
	return oldest.To-oldest.From > largeCall && e.calls.From == oldest.From && (e.Repeat || replaced)
}

// choosePortion returns the calls that get so many values. Those are the oldest while the client's calls begin as fast as
// they are served, so that each has its turn. Otherwise they are the newest: a burst that is over then delays no later call,
// and what is left of it takes what those leave. Calls that a large call's debt has stopped are no burst, and keep their turns.
func (t *tenant) choosePortion(now clock.Instant, values uint32) span {
	if !t.portion.stopped && t.portion.gainUpTo(t.calls.End()) > batch.Place(values/spread) && !t.canRescueOldest(now, values) {
		return t.calls.Last(values)
	}
	return t.calls.First(0, values)
}

// canRescueOldest reports whether the oldest call has used up half of the promised time, and portions of so many values would
// still serve all the waiting calls within it. Newer calls can then better afford to wait.
func (t *tenant) canRescueOldest(now clock.Instant, values uint32) bool {
	for _, oldest := range t.calls.Waiting(t.calls.First(0, 1)) {
		waited := now.Sub(oldest.began)
		needed := time.Duration(t.calls.Wanted(batch.All())/values) * maxBackoff
		return waited >= promised/2 && waited+needed < promised
	}
	return false
}

// askForPortion has a tenant ask for some of its calls alone.
func (c *Core) askForPortion(t *tenant, calls span, lost bool) {
	t.portion.calls, t.portion.lost = calls, lost
	t.since, t.asked, t.sent, t.throttled, t.missing.from = 0, 0, 0, wire.OverLimit, nil
	t.patience.noteRefused(c.now)
	c.restart(t)
}

// endPortion pauses a tenant whose portion has been served. Clients that paused alike would keep racing for the same values.
func (c *Core) endPortion(t *tenant, e *entry) {
	t.portion.gain, t.portion.seen = t.portion.gainUpTo(e.begun)/2+batch.Place(e.Count), e.begun
	c.pauseFor(t, wire.OverLimit, maxBackoff-c.randomUpTo(maxBackoff/spread))
}

// passThrottlingOn is how a forwarder takes a refusal. Its callers can ask again by themselves, so it ends their calls at once.
// It keeps only those that fit the portion, and the first that does not, since a large call is served only alone.
func (c *Core) passThrottlingOn(t *tenant, e *entry, reply *wire.Reply) {
	t.patience.noteRefused(c.now)
	refused, first, offered := e.calls, t.calls.First(e.calls.From, 1), reply.Portion()
	var kept span
	if offered > 0 && offered < e.Count && first != (span{}) && first.To < refused.To {
		kept = t.calls.First(refused.From, offered)
		refused.From = kept.To
		if uint32(first.To-first.From) <= offered {
			refused.From = max(kept.To, t.calls.First(kept.To, 1).To)
		}
	}
	refused.From = min(refused.From, refused.To)
	for _, call := range t.calls.Waiting(refused) {
		call.Portion = offered
	}
	c.end(t, refused, reply.Reason)
	if kept != (span{}) {
		c.askForPortion(t, kept, false)
	}
}
