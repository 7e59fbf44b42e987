package client

import (
	"cmp"
	"maps"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/core/client/batch"
	"github.com/ledgerline/tso/internal/core/wire"
)

// An agent's connection has room for only so many calls, whatever their tenants. Once it is crowded, its further calls are
// Impatient: they end as soon as their tenant is held back, and so leave their places to tenants that can be served.
// A tenant with fewer calls than there are places to spare has not made the crowd, and keeps them.
//
// A tenant is held back if it is throttled, or has long been stalled, or if its group is unserved while the cluster runs.
// An outage of the whole cluster holds nobody back, since no other tenant could use the places.
//
// Each call for an unknown tenant must wait for the store. So in a flood of those, no excess call without a route is let in,
// unless its own connection is quiet.

const (
	// unservedWait is how long a group may go unserved while other tenants get values. It outlasts a usual failover. If none
	// does, their calls may be unable to get in, so the group is held back after pathLife all the same.
	unservedWait = 2 * maxTimeout
	// reviewGap is the time between two reviews of the waiting tenants, however many callers they have.
	reviewGap = maxBackoff
	// Answers that a tenant is unknown make a flood if they keep coming more often than this. A far store gives ten times as many.
	floodGap = 10 * time.Millisecond
)

// crowd is what the client knows of the groups that keep calls waiting.
type crowd struct {
	unserved map[ids.GroupID]*unservedGroup // An answer for any of a group's tenants removes it.
	review   timer                          // Runs from an Impatient call until no call waits.
	unknown  rate.Bucket                    // Charged for each answer that a tenant is unknown.
}

type unservedGroup struct {
	since  clock.Instant
	waited time.Duration // Counts only while servers answer.
	// scout is a tenant whose oldest call is not ended, so that the client finds out when the group is served again.
	scout *tenant
}

func (g *unservedGroup) hasScout(id ids.GroupID) bool {
	return !g.scout.calls.Empty() && g.scout.Group == id
}

// sharesFate reports whether a tenant waits as the others with its Group do. Nobody gives the route of a group that has no
// primary, so the tenants that cannot get a route count as one group, with the ID zero.
func (c *Core) sharesFate(t *tenant) bool {
	return len(t.Members) > 0 || t.reason == wire.NoPrimary || !t.calls.Empty() && !t.since.Within(maxTimeout, c.now)
}

// HeldBack returns the reason for which a tenant's calls are waiting, if that is no passing trouble, and others can be served.
func (c *Core) HeldBack(id ids.TenantID) wire.Reason {
	if t := c.tenants[tenantKey{id: id}]; t != nil {
		return c.heldBack(t)
	}
	return 0
}

func (c *Core) heldBack(t *tenant) wire.Reason {
	if reason := c.ownTrouble(t); reason != 0 {
		return reason
	}
	g := c.crowd.unserved[t.Group]
	if g == nil || !c.sharesFate(t) || !g.hasScout(t.Group) {
		return 0
	}
	othersServed := c.lastIssuer != nil && c.lastIssuer.issued > g.since
	if g.waited >= pathLife || g.waited >= unservedWait && othersServed {
		return cmp.Or(g.scout.reason, wire.Forwarding)
	}
	return 0
}

// ownTrouble returns the reason for which a tenant is held back, though the rest of its group may be served.
func (c *Core) ownTrouble(t *tenant) wire.Reason {
	switch {
	case t.calls.Empty():
		return 0
	case t.reason.Throttling() || t.reason.Stalling() && !max(t.since, t.stalled).Within(maxTimeout, c.now):
		return t.reason
	case t.since.Within(maxTimeout, c.now): // If it was throttled, it is asking again.
		return t.throttled
	}
	return 0
}

// noteStall keeps the start of a tenant's stall, so that an outage before it does not count as part of it.
func (c *Core) noteStall(t *tenant, from *destination, reason wire.Reason) {
	c.noteObstacle(t, from, reason)
	switch {
	case reason == wire.NoLease && from == t.Primary():
		t.stalled = 0
	case reason.Stalling() && t.stalled < t.since:
		t.stalled = c.now
	}
}

// admitImpatient reports whether a new Impatient call may wait. If not, it ends the call.
func (c *Core) admitImpatient(t *tenant, call *Call) bool {
	if !c.crowd.review.running() {
		c.timers.set(&c.crowd.review, c.now.Add(reviewGap))
	}
	call.excess = t.calls.Len() >= call.Spare
	if reason := c.heldBack(t); reason != 0 && call.excess {
		c.refuse(call, reason)
		return false
	}
	if call.excess && len(t.Members) == 0 && backlogClass(call) > quietClass && c.crowd.unknown.Debt(c.now) > maxTimeout {
		c.refuse(call, wire.Overloaded)
		return false
	}
	if g := c.crowd.unserved[t.Group]; g != nil && c.sharesFate(t) && !g.hasScout(t.Group) {
		g.scout = t
	}
	return true
}

// noteUnknown counts an answer that a tenant is unknown. A flood is forgotten within maxTimeout of its end.
func (c *Core) noteUnknown() {
	if c.crowd.unknown.Debt(c.now) < 2*maxTimeout {
		c.crowd.unknown.Spend(c.now, floodGap)
	}
}

// refuse ends a call that is in no tenant's list. Its caller is told at once, as that of a relayed call is.
func (c *Core) refuse(call *Call, reason wire.Reason) {
	call.First, call.Err, call.Relayed = 0, reason, true
	c.Done = append(c.Done, call)
}

// shed ends a tenant's excess calls, if it is held back.
func (c *Core) shed(t *tenant) {
	reason := c.heldBack(t)
	if reason == 0 {
		return
	}
	g := c.crowd.unserved[t.Group]
	scouts := g != nil && g.scout == t && c.ownTrouble(t) == 0
	var excess []*Call
	for places, call := range t.calls.Waiting(batch.All()) {
		if call.excess && !(scouts && places.From == t.calls.Oldest()) {
			excess = append(excess, call)
		}
	}
	for _, call := range excess {
		c.withdraw(call)
		c.refuse(call, reason)
	}
}

// reviewCrowd notes which groups are unserved, and sheds the calls of the tenants that have come to be held back.
func (c *Core) reviewCrowd() {
	unserved := c.crowd.unserved
	for i := len(c.waiting) - 1; i >= 0; i-- { // Shedding moves the last tenant into the place of one that rests.
		t := c.waiting[i]
		switch g := unserved[t.Group]; {
		case !c.sharesFate(t) || t.reason.Throttling() || t.reason.Stalling():
		case g == nil:
			unserved[t.Group] = &unservedGroup{since: t.since, scout: t}
		case !g.hasScout(t.Group):
			g.scout = t
		}
		c.shed(t)
	}
	outage := !c.losses.acknowledged.Within(replyLife, c.now)
	maps.DeleteFunc(unserved, func(id ids.GroupID, g *unservedGroup) bool { return outage || !g.hasScout(id) })
	if c.losses.acknowledged.Within(slowestStep, c.now) {
		for _, g := range unserved {
			g.waited += reviewGap
		}
	}
	if len(c.waiting) > 0 {
		c.timers.set(&c.crowd.review, c.now.Add(reviewGap))
	}
}

// noteGroupAnswered takes in a reply for a tenant. Values, or a reason that concerns only the tenant, show that its group is
// served. For a tenant without a route, so does a route, or any other end of its wait.
func (c *Core) noteGroupAnswered(t *tenant, reply *wire.Reply) {
	if len(c.crowd.unserved) == 0 || !c.sharesFate(t) {
		return
	}
	answered := true
	switch reply.Verdict {
	case wire.Parked, wire.Refused:
		answered = reply.Reason.Throttling() || reply.Reason.Stalling()
	case wire.Redirected:
		answered = len(t.Members) == 0 && len(reply.Route.Members) > 0
	}
	if answered {
		delete(c.crowd.unserved, t.Group)
	}
}
