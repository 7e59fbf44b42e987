package client

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/rate"
)

// A copy is a request to a server that stands in for a late tenant's primary. That server can only pass the copy on to the
// primary, at several times the cost of asking there. In an outage or an overload nearly every tenant is late, and their
// copies would keep the servers overloaded for as long as the load lasted.
//
// So copies are sent freely only to a server that is serving, and only round a primary that is bypassed: one that has fallen
// silent, or that a copy has just had to go round. Any other copy is a trial, and a datagram carries one at most. Tokens
// must reach every server in a few seconds, which for a quiet client is far too many copies. So trials are also rationed,
// except as probes of servers that are not serving.

// ration allows maxTokens events at once, and then one in each gap.
type ration struct {
	gap   time.Duration
	taken rate.Bucket
}

func (r *ration) allows(now clock.Instant) bool { return r.taken.Debt(now) <= (maxTokens-1)*r.gap }

func (r *ration) take(now clock.Instant) { r.taken.Spend(now, r.gap) }

func (r *ration) giveBack() { r.taken.Refund(r.gap) }

// copiesEarly reports whether one timeout is reason enough for a copy. It is if timeouts are rare. Half of the tokens and
// of the trials are kept for tenants that have had two. A forwarder needs a slow path too, since a late tenant's new calls wait.
// Just after a failover, one timeout is as long as two are otherwise.
func (c *Core) copiesEarly(first *destination) bool {
	if c.network.AfterFailover(c.now) {
		return true
	}
	if c.config.Forwarder && c.network.TravelTimeout(c.now, &first.Path) < firstTimeout {
		return false
	}
	return (c.losses.rare() || c.network.Untroubled(c.now)) && c.budget.tokens > maxTokens/2 && c.trials.taken.Debt(c.now) < maxTokens/2*trialGap
}

// bypass lets the tenants of a primary send copies freely. If it has been replaced, none waits for its timeout.
func (c *Core) bypass(primary *destination, replaced bool) {
	if primary.bypassed == 0 {
		for _, t := range c.waiting {
			switch {
			case t.Primary() != primary || t.pausedUntil != 0:
			case replaced:
				c.timers.set(&t.timer, c.now)
			default:
				c.wake(t)
			}
		}
	}
	primary.bypassed = c.now
}

// bypassIfSilent bypasses a primary that has missed several datagrams, for longer than most failovers take. When many
// servers fail together, tokens are too few to send each several, so one is enough after a longer time.
func (c *Core) bypassIfSilent(primary *destination) {
	patience := slowestStep
	if c.missed(primary, silentTries) {
		patience = maxBackoff
	}
	if c.overdue(primary.address, patience) && !c.overloaded() {
		c.bypass(primary, false)
	}
}

// noteNeededCopy takes in that a copy has served a tenant, or named another primary for it. That alone says nothing against
// a primary that answers: the copy may only have had a token sooner than the tenant's own retry.
func (c *Core) noteNeededCopy(primary *destination, replaced bool) {
	if !replaced && primary.leaseless && primary.belied == 0 {
		primary.belied = c.now
	}
	if c.missed(primary, primaryTries) || replaced && primary.suspect() || primary.servesOnlyOthers() {
		c.bypass(primary, replaced)
		c.trials.giveBack()
	}
}

// servesOnlyOthers reports whether a primary still says that it has no lease, long after a copy has got values from it. This
// client's packets then most likely reach a second process at its address. When an outage ends, the two overlap only briefly.
func (d *destination) servesOnlyOthers() bool {
	return d.leaseless && d.belied != 0 && d.answered.Sub(d.belied) >= maxTimeout
}

// missed reports whether a server has left so many datagrams unanswered, and no queue explains that. On a lossy path it takes twice as many.
func (c *Core) missed(d *destination, tries int) bool {
	if c.onlyLossy(d) {
		tries *= 2
	}
	return c.streams.silent[d.address].tries >= tries && c.overdue(d.address, 0)
}

// bypassesPrimary reports whether a tenant's primary is bypassed. In an overload, that needs fresh proof.
func (c *Core) bypassesPrimary(t *tenant) bool {
	primary := t.Primary()
	return primary == nil || primary.bypassed != 0 && (!c.overloaded() || primary.bypassed.Within(maxTimeout, c.now))
}

// copiesFreely reports whether a late tenant's copies to a server may share datagrams, as its requests to its primary do.
func (c *Core) copiesFreely(t *tenant, d *destination) bool {
	return c.relaysStarved(t, d) || c.bypassesPrimary(t) && (!d.suspect() || d.issued.Within(maxTimeout, c.now))
}

// needsProbe reports whether only a copy can find out if a server has recovered, since there is nothing else to ask it.
func (d *destination) needsProbe() bool { return d.suspect() && d.newCalls.len()+d.repeats.len() == 0 }

// doubtsPrimary reports whether a tenant's primary may be worse than slow. A primary that is cut off from the store goes
// on saying that it has no lease, and never hears of its successor.
func (c *Core) doubtsPrimary(t *tenant) bool {
	if c.bypassesPrimary(t) {
		return true
	}
	primary := t.Primary()
	return primary.leaseless || c.overdue(primary.address, maxTimeout) || !max(t.since, primary.Returned).Within(pathLife, c.now)
}

// blamesOverload reports whether an overload explains a tenant's wait, and its primary has shown no sign of anything worse.
func (c *Core) blamesOverload(t *tenant) bool {
	primary := t.Primary()
	if primary == nil || !c.overloaded() || c.storeShowsBlockedUDP() || c.fallenSilent(primary.address) {
		return false
	}
	// A standby that has not said that it lacks a lease may be on the store's side of a partition.
	unheard := func(d *destination) bool { return !d.leaseless }
	silent := func(d *destination) bool { return unheard(d) && c.missed(d, primaryTries) }
	if primary.leaseless && c.outage.since != 0 && slices.ContainsFunc(t.Members, silent) {
		return false
	}
	allLackLeases := c.outage.since != 0 && !c.outage.since.Within(maxTimeout, c.now) && !slices.ContainsFunc(t.Members, unheard)
	return allLackLeases || !(primary.leaseless && primary.answered.Within(maxTimeout, c.now))
}

// deservesTrial reports whether a trial copy is worth a token. When none is saved, a brief wait does not get one.
func (c *Core) deservesTrial(t *tenant, d *destination, hasToken bool) bool {
	switch {
	case !d.needsProbe() && !c.trials.allows(c.now) || c.blamesOverload(t):
		return false
	case hasToken || c.bypassesPrimary(t):
		return true
	}
	return c.missed(t.Primary(), silentTries) || c.waited(t) >= slowestStep
}

// divertToken spends every other token of a silent primary on a copy, while none is saved, and reports whether it has spent this one.
// The copy costs the primary no more than the retry would, and only a standby can tell of a failover. Without it, a client that waits for
// many dead primaries would give them all its tokens.
func (c *Core) divertToken(primary *destination) bool {
	silent := primary.failures > 0 && !primary.leaseless && primary.answered < primary.sent
	if !primary.paid || !silent || c.budget.tokens > 0 || c.config.Forwarder || !c.trim(primary, &primary.repeats) {
		return false
	}
	t := primary.repeats.front()
	if primary.diverted || primary != t.Primary() || !c.mayMoveCopy(t) || c.overloaded() {
		primary.diverted = false
		return false
	}
	for i := range t.Members[1:] {
		if i > 0 || t.Standby().sent >= t.since { // Otherwise it has yet to have its turn.
			t.Turn++
		}
		if standby := t.Standby(); !standby.suspect() && c.silentFor(standby.address) < c.timeout(standby) {
			primary.paid, primary.diverted = false, true
			c.tellStandby(t, standby).paid = true
			return true
		}
	}
	return false
}

// offerCopy puts a late tenant in a queue of a server that can stand in for its primary.
func (c *Core) offerCopy(t *tenant, d *destination) {
	switch {
	case t.onlyPrimary:
	case c.copiesFreely(t, d):
		c.enqueue(d, t)
	case c.deservesTrial(t, d, c.budget.tokens > 0):
		d.trials.push(t)
		c.markSendable(d)
	}
}

// addTrial gives the first of a destination's trials its turn, if there is one. It takes and returns the room that each reply must have.
func (c *Core) addTrial(g *datagram, room int) int {
	d := g.to
	if !c.trim(d, &d.trials) {
		return room
	}
	if !d.needsProbe() && !c.copiesFreely(d.trials.front(), d) {
		c.trials.take(c.now)
	}
	return c.addTurn(g, &d.trials, room)
}

// needsCopy reports whether a tenant still has a reason to ask a server that is not its first choice.
func (c *Core) needsCopy(t *tenant, d *destination) bool {
	if !c.needsOthers(t) {
		return false
	}
	// If the primary has stayed silent, though it was asked after this server returned, then this server may be the only way.
	onlyWay := len(t.Members) == 0 || t.Members[0].Lost > d.Returned.Add(maxBackoff) && t.Members[0].acknowledged < d.Returned
	return (onlyWay || !c.catchingUp(d, t)) && (slices.Contains(t.Members, d) || d == c.relay() && c.needsRelay(t))
}
