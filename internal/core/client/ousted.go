package client

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Replies name the servers that are ousted: they have been dismissed, and others have all their groups. A tenant whose route is
// older than that news makes a detour: its first choice is a standby, which is the new primary or names it. A detour takes the
// place of the request to the primary, so it adds no load, and needs no token and no patience.
//
// The news changes no route. If it is false, the standby forwards the request, and the values refute the news. The server that
// told it is then not believed for a time. See journal/decisions/ousted-servers.md.

// discreditLife is how long a server's news is ignored once some has proved false. The other servers tell the same news.
const discreditLife = 12 * pathLife

// ouster is what a client has been told about one server. The zero ouster is nothing.
type ouster struct {
	since clock.Instant // When the news came.
	told  clock.Instant // When it was last repeated.
	by    *destination  // The first to tell it.
}

// oustedAfter reports whether the client believes news against a server that came after some moment.
func (d *destination) oustedAfter(moment clock.Instant) bool {
	return d.ouster.since > moment && d.ouster.since > d.ouster.by.discredited
}

// stillOusted reports whether such news has lately been repeated. Nobody says when a server leads groups again.
func (d *destination) stillOusted(now clock.Instant) bool {
	return d.oustedAfter(0) && d.ouster.told.Within(replyLife, now)
}

// noteOusted takes in the list that came with a server's reply. Tenants that wait for a server on it turn away at once.
func (c *Core) noteOusted(by *destination, list wire.Ousted) {
	if list == "" || c.config.Forwarder || by.named == byNobody || by.discredited.Within(discreditLife, c.now) {
		return
	}
	news := false
	for tag := range list.Tags() {
		for _, d := range c.byTag[tag] {
			if !d.oustedAfter(0) {
				c.network.NoteFailover(c.now)
			}
			if !d.stillOusted(c.now) {
				d.ouster, news = ouster{since: c.now, by: by}, true
			}
			d.ouster.told = c.now
		}
	}
	if !news {
		return
	}
	for _, t := range c.waiting {
		switch {
		case t.pausedUntil != 0:
		case c.waitsInVain(t):
			if t.late() && c.mayMoveCopy(t) { // Its standby has a copy already, and has not answered.
				t.Turn++
			}
			t.asked = 0
			c.restart(t)
		case t.late() && c.mayMoveCopy(t) && t.Standby().ouster.since == c.now:
			c.askNextStandby(t, t.Standby())
		}
	}
}

// mayMoveCopy reports whether a tenant may ask another standby before its timeout. Common false alarms mean that all are overloaded.
func (c *Core) mayMoveCopy(t *tenant) bool { return t.canMoveCopy() && !c.losses.common() }

func (t *tenant) canMoveCopy() bool {
	return !t.calls.Empty() && len(t.Members) > 1 && t.forwarder == nil
}

// askNextStandby sends a copy past a server that has a tenant's request, but will not be quick to name a successor. The client knows
// that a failover is under way, so it waits for no timeout, and that server's queue calls for no patience with another.
func (c *Core) askNextStandby(t *tenant, slow *destination) {
	t.Prefer(slow)
	t.Turn++
	t.timeouts = max(t.timeouts, primaryTries)
	c.askOthers(t)
}

// waitsInVain reports whether a tenant's first choice has just been ousted, and no standby holds a request of the tenant's.
func (c *Core) waitsInVain(t *tenant) bool {
	first := c.firstChoice(t)
	held := t.late() && t.standbyHeard >= t.resumed && (t.reason == wire.Forwarding || t.reason == wire.NoPrimary)
	if first == nil || first.ouster.since != c.now || held {
		return false
	}
	return first == t.forwarder || c.detourFor(t) != nil
}

// avoidOusted turns a tenant away from a forwarder or a primary that has been ousted since the tenant was sent there.
func (c *Core) avoidOusted(t *tenant) {
	if t.forwarder != nil && t.forwarder.oustedAfter(t.routed) {
		t.forwarder = c.otherForwarder(t)
		if t.forwarder == nil {
			t.forwarderUntil = 0
		}
	}
	t.detour = c.detourFor(t)
}

// detourFor returns the standby that a tenant should ask in place of its primary, or nil.
func (c *Core) detourFor(t *tenant) *destination {
	if len(t.Members) == 0 || !t.Members[0].oustedAfter(t.routed) {
		return nil
	}
	var suspect *destination // Even that is better than a server that leads nothing.
	standbys := t.Members[1:]
	for i := range standbys {
		switch d := standbys[(t.Turn+i)%len(standbys)]; {
		case d.stillOusted(c.now):
		case d.suspect():
			suspect = d
		default:
			return d
		}
	}
	return suspect
}

// sparesSuccessor reports whether a tenant's timeout should bring only a copy. Just after a failover, the likeliest cause is a
// successor's queue, which a fleet's retries would double. The copy's reply has the news if the successor has failed too.
// A call can begin late, if the caller before it gave up. Its first request is no retry, and a standby may only keep its copy.
func (c *Core) sparesSuccessor(t *tenant, first *destination) bool {
	repeats := len(t.Members) > 1 && t.late() && !t.asksFirst(first)
	return repeats && c.network.AfterFailover(c.now) && t.resumed.Within(maxBackoff, c.now) && !first.failing(c.now)
}

// skipOustedStandby passes the turn for a copy on, if it has come to a standby that has been ousted. It does so only for the
// first copy, since that standby still forwards, and may be the only server in reach.
func (c *Core) skipOustedStandby(t *tenant) {
	if len(t.Members) > 2 && t.Standby().stillOusted(c.now) && t.timeouts <= primaryTries {
		t.Turn++
	}
}

// noteLeads takes in that a tenant has got values, and that its route is up to date. So its primary is not ousted, unless the
// request is older than the news. If the route is older too, then the group never left, and the news was false.
func (c *Core) noteLeads(t *tenant, sent clock.Instant) {
	primary := t.Primary()
	if primary == nil || !primary.oustedAfter(0) || sent < primary.ouster.since {
		return
	}
	if primary.oustedAfter(t.routed) {
		primary.ouster.by.discredited = c.now
	}
	primary.ouster = ouster{}
}
