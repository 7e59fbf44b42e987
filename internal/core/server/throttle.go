package server

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A primary throttles a tenant that is over its operator's limit, or over its share of the group's values (see package
// allocator). It refuses such a request at once, because parked ones would crowd out other tenants' requests.

const (
	// limitCredit is for how long a tenant keeps the values that it has left unused. The calls of an outage are served
	// together when it ends, and must not become a debt.
	limitCredit = 10 * time.Minute
	// backlogLife is for how long after an outage a tenant has a credit for requests too, since only one client's calls are
	// combined. It is the time in which service is promised. Requests earn no lasting credit: a burst of them costs the server work.
	backlogLife = 10 * time.Second
)

// pardons are the times after a revocation at which every debt is ended, since a thief can run up hours of it with one request.
// A request that was let in earlier may still be in a queue, or parked at a forwarder for remoteLimit. And a member that is
// cut off from the store forwards for 8 s more. The last pardon leaves the tenant time to be served within 10 s.
var pardons = []time.Duration{0, 2 * remoteLimit, 9 * time.Second}

// revocation is the latest change of the revoked keys.
type revocation struct {
	revision ids.Revision
	heard    clock.Instant
	pardons  []time.Duration // Those that are still to come.
}

// usage enforces one tenant's limit. It keeps an allowance for requests and one for values.
type usage struct {
	requests, values allowance
	// allRequests also counts the requests that were held up, and keeps limitCredit. Only those may use the credit: their calls
	// began at the tenant's usual pace, and a partition has made them arrive together.
	allRequests rate.Bucket
	updated     clock.Instant // When the tenant was last charged here, or its primary told of it.
	arrival     arrival       // See savings.go.
	forgiven    clock.Instant // When a new limit or a pardon last ended the debts.

	// The request that was charged last, and the round that its values await.
	lastID    wire.RequestID
	lastRound lease.Round
}

// hasSavedFor reports whether a request was held up, and its tenant has left one unused.
func (a *usage) hasSavedFor(p *pending, now clock.Instant) bool {
	return p.HeldUp && a.allRequests.Debt(now) == 0
}

// interruptions follows the times of over limitBurst in which the server has no lease. The time before it started is one.
type interruptions struct {
	confirmed    clock.Instant // When a round last was.
	began, ended clock.Instant // Of the latest.
}

// creditAfterOutage takes in a round that the store has confirmed, how long that took, and whether the server had no lease until then.
// The outage's own length would be too little credit, since several copies of each waiting request may be parked, and all are charged.
// It is all that a tenant gets which was at its limit before.
func (s *Server) creditAfterOutage(lapsed bool, delay time.Duration) {
	i := &s.interruptions
	if lapsed && (delay > limitBurst || !i.confirmed.Within(limitBurst, s.now)) {
		if !i.ended.Within(limitBurst, s.now) { // The rounds that one outage has held up end one after another.
			i.began = i.confirmed
		}
		i.ended = s.now
		for tenant, a := range s.usage {
			switch {
			case a.wasAtLimit(s.view.Limits[tenant], i.began):
				a.requests = allowanceFrom(i.began)
			case delay > limitBurst:
				delete(s.usage, tenant)
				continue
			default:
				a.requests = allowanceFrom(s.now.Add(-limitCredit))
			}
			s.usage[tenant] = a
		}
	}
	i.confirmed = s.now
}

// wasAtLimit reports whether a tenant had saved next to nothing at an instant.
func (a *usage) wasAtLimit(rates view.Rates, at clock.Instant) bool {
	return rates.Values != 0 && savedIn(&a.values.bucket, at) < limitBurst || rates.Requests != 0 && savedIn(&a.allRequests, at) < limitBurst
}

// costOf returns what an amount takes of a limit, which is nothing if there is none.
func costOf(amount, perSecond uint32) time.Duration {
	if perSecond == 0 {
		return 0
	}
	return rate.Cost(amount, perSecond)
}

// valuesFor returns what a request's values are for, as far as this server can tell. Only senders with a tag combine calls.
func (p *pending) valuesFor() wire.Calls {
	if p.Count == 1 || p.Calls == wire.Unstated && p.payer().client == 0 {
		return wire.OneCall
	}
	return p.Calls
}

// requestsFor is like valuesFor, for the requests that a forwarder has combined.
func (p *pending) requestsFor() wire.Calls {
	switch {
	case p.ClientRequests() == 1:
		return wire.OneCall
	case p.Calls == wire.SeveralCalls:
		return wire.SeveralCalls
	}
	return wire.Unstated
}

// usageOf returns a tenant's record as of now, without the savings that have lapsed or are withheld. The primary is that of
// its group, or nil.
func (s *Server) usageOf(tenant ids.TenantID, primary *primary) usage {
	a, known := s.usage[tenant]
	requestsSince, valuesSince := s.now, s.now.Add(-limitCredit)
	if s.interruptions.ended.Within(backlogLife, s.now) {
		requestsSince = valuesSince
	}
	if !known {
		a = usage{requests: allowanceFrom(requestsSince), values: allowanceFrom(valuesSince), allRequests: rate.EmptyAt(valuesSince)}
	}
	if primary != nil && primary.began.Within(savingsWait, s.now) {
		a.arrive(primary.began)
	}
	if !a.arrival.at.Within(savingsWait, s.now) {
		a.release()
	}
	a.requests.update(s.now, requestsSince)
	a.values.update(s.now, valuesSince)
	a.allRequests.Spend(valuesSince, 0)
	return a
}

// weigh returns what a tenant's record would be once it had paid for a request, and whether its limit allows that.
func (s *Server) weigh(p *pending, primary *primary) (_ usage, allowed bool) {
	a, rates := s.usageOf(p.Tenant, primary), s.view.Limits[p.Tenant]
	requests := costOf(p.ClientRequests(), rates.Requests)
	allowed = a.hasSavedFor(p, s.now) || a.requests.take(s.now, requests, p.requestsFor())
	allowed = allowed && a.values.take(s.now, costOf(p.Count, rates.Values), p.valuesFor())
	a.allRequests.Spend(a.allRequests.Empty(), requests)
	a.lastID, a.lastRound, a.updated = p.ID, s.current.holder.Next(), s.now
	return a, allowed
}

// portionFor returns how many values to offer in place of a request that its limit does not allow, or zero. It is a quarter of
// what is left, so that clients with backlogs get even shares, and leave room for the tenant's other callers.
func (s *Server) portionFor(p *pending) uint32 {
	a, rates := s.usageOf(p.Tenant, s.standingOf(p.Tenant).primary), s.view.Limits[p.Tenant]
	requests, values := a.requests.left(s.now), a.values.left(s.now)
	if a.hasSavedFor(p, s.now) {
		requests = limitCredit
	}
	if requests <= 0 || values <= 0 {
		return 0
	}
	share := min(1, float64(values)/float64(costOf(p.Count, rates.Values)))
	if p.ClientRequests() > 1 {
		share = min(share, float64(requests)/float64(costOf(p.ClientRequests(), rates.Requests)))
	}
	return max(uint32(share*float64(p.Count)/4), 1)
}

// repeatsUnconfirmed reports whether a request is a duplicate of the one that put its tenant in debt, whose values have yet to leave.
// A refusal would overtake them, and the client would then drop what the tenant has paid for.
func (s *Server) repeatsUnconfirmed(p *pending) bool {
	a := s.usage[p.Tenant]
	return p.ID != 0 && p.ID == a.lastID && (!s.current.answered(a.lastRound) || s.current.exclusive < a.lastRound)
}

// mightWasteLimit reports whether a request is for a limited tenant, and its sender has heard nothing from this server lately. If
// replies are being lost, the tenant would pay for its whole backlog at each repeat. A refusal is free, and tests the path.
func (s *Server) mightWasteLimit(p *pending) bool {
	return p.Unheard && s.view.Limits[p.Tenant] != view.Rates{}
}

// discardTaken throws away the values that were taken for a request, if any. Nobody has seen them, so the tenant does not pay.
func (s *Server) discardTaken(p *pending) {
	if p.taken.first == 0 {
		return
	}
	a, known := s.usage[p.Tenant]
	if perSecond := s.view.Limits[p.Tenant].Values; known && perSecond != 0 && a.forgiven < p.taken.at {
		a.values.bucket.Refund(rate.Cost(p.Count, perSecond))
		s.usage[p.Tenant] = a
	}
	p.taken = taken{}
}

// resetUsage leaves the tenants whose limits an operator has just set with neither debt nor credit. A whole view does
// not say which those are, so it ends every debt.
func (s *Server) resetUsage(d *view.Delta) {
	if d.RevokedKeys != nil && d.RevokedKeys.Revision != s.revocation.revision {
		s.revocation = revocation{revision: d.RevokedKeys.Revision, heard: s.now, pardons: pardons}
		s.pardonIfDue()
	}
	if d.Whole {
		maps.DeleteFunc(s.usage, func(tenant ids.TenantID, _ usage) bool { return s.view.Limits[tenant] == view.Rates{} })
		s.endDebts()
		return
	}
	if len(d.Limits) == 0 {
		return
	}
	for _, tenant := range slices.Sorted(maps.Keys(d.Limits)) {
		if d.Limits[tenant] == (view.Rates{}) {
			delete(s.usage, tenant)
			continue
		}
		s.usage[tenant] = usage{requests: allowanceFrom(s.now), values: allowanceFrom(s.now), allRequests: rate.EmptyAt(s.now), forgiven: s.now}
		if s.leads(tenant) {
			s.spenders.add(tenant, true)
		}
	}
}

// pardonIfDue ends every debt at each of the pardons.
func (s *Server) pardonIfDue() {
	r := &s.revocation
	if len(r.pardons) == 0 || s.now.Sub(r.heard) < r.pardons[0] {
		return
	}
	r.pardons = r.pardons[1:]
	s.endDebts()
}

// endDebts leaves the buckets full, so it gives no tenant a new burst.
func (s *Server) endDebts() {
	for tenant, a := range s.usage {
		a.requests.forgive(s.now)
		a.values.forgive(s.now)
		a.allRequests.Forgive(s.now.Add(limitBurst))
		a.forgiven = s.now
		s.usage[tenant] = a
	}
}

// throttle refuses a request whose tenant is taking too much, and notes the tenant for the next report of load.
func (s *Server) throttle(p *pending, reason wire.Reason) nextStep {
	s.census.tallyOf(p.Tenant).throttled = reason
	if p.reason == 0 { // If the request has waited, answer counts it.
		s.countWait(p, wire.Refused)
	}
	var portion uint32
	if reason == wire.OverLimit {
		portion = s.portionFor(p)
	}
	if reason == wire.OverLimit && p.valuesFor() == wire.Unstated {
		a := s.usageOf(p.Tenant, s.standingOf(p.Tenant).primary)
		a.values.repay(s.now)
		s.usage[p.Tenant] = a
	}
	return s.answer(p, p.refusal(reason, portion))
}

// refusal returns the reply to a request that is throttled.
func (p *pending) refusal(reason wire.Reason, portion uint32) wire.Reply {
	reply := wire.Reply{Verdict: wire.Refused, Reason: reason, Answered: reason == wire.Repeated}
	if p.readsHints() {
		reply.Max = stamp.Timestamp(portion)
	}
	return reply
}
