package server

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A primary throttles a tenant that is over its operator's limit, or over its share of the group's values (see package
// allocator). It refuses such a request at once, because parked ones would crowd out other tenants' requests.

const (
	// limitBurst is how far ahead of its limit a tenant may run. Limits are stated for a second.
	limitBurst = time.Second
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

// usage enforces one tenant's limit. It keeps a bucket for requests and one for values.
//
// A request is served whenever neither bucket is full, even if it makes one overflow. Clients and forwarders combine
// calls, so a request may be larger than the bucket, and could otherwise never be served.
//
// A server that has no record of a tenant gives it the whole credit, since the server may have started after an outage.
type usage struct {
	requests, values rate.Bucket
	// allRequests also counts the requests that were held up, and keeps limitCredit. Only those may use the credit: their calls
	// began at the tenant's usual pace, and a partition has made them arrive together.
	allRequests rate.Bucket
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
	confirmed clock.Instant // When a round last was.
	ended     clock.Instant // When the latest did.
}

// creditRequestsAfterOutage takes in a round that the store has confirmed, and whether the server had no lease until then.
// The outage's own length would be too little credit, since forwarders have parked several copies of each waiting request.
func (s *Server) creditRequestsAfterOutage(lapsed bool) {
	i := &s.interruptions
	if lapsed && !i.confirmed.Within(limitBurst, s.now) {
		i.ended = s.now
		for tenant, a := range s.usage {
			a.requests = rate.EmptyAt(s.now.Add(-limitCredit))
			s.usage[tenant] = a
		}
	}
	i.confirmed = s.now
}

// fill returns a bucket with an amount added to it. What the tenant left unused before the instant since is forfeit.
func fill(b rate.Bucket, since clock.Instant, amount, perSecond uint32) rate.Bucket {
	if perSecond == 0 {
		return rate.EmptyAt(since)
	}
	b.Spend(since, rate.Cost(amount, perSecond))
	return b
}

// overLimit reports whether a request's tenant has used up what its limit allows.
func (s *Server) overLimit(p *pending) bool {
	a := s.usage[p.Tenant]
	return a.values.Debt(s.now) >= limitBurst || a.requests.Debt(s.now) >= limitBurst && !a.hasSavedFor(p, s.now)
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

// chargeLimit counts a request that has been served against its tenant's limit.
func (s *Server) chargeLimit(p *pending, rates view.Rates) {
	a, known := s.usage[p.Tenant]
	requestsSince, valuesSince := s.now, s.now.Add(-limitCredit)
	if s.interruptions.ended.Within(backlogLife, s.now) {
		requestsSince = valuesSince
	}
	if !known {
		a = usage{requests: rate.EmptyAt(requestsSince), values: rate.EmptyAt(valuesSince), allRequests: rate.EmptyAt(valuesSince)}
	}
	if !a.hasSavedFor(p, s.now) {
		a.requests = fill(a.requests, requestsSince, p.ClientRequests(), rates.Requests)
	}
	a.allRequests = fill(a.allRequests, valuesSince, p.ClientRequests(), rates.Requests)
	a.values = fill(a.values, valuesSince, p.Count, rates.Values)
	a.lastID, a.lastRound = p.ID, s.current.holder.Next()
	s.usage[p.Tenant] = a
}

// discardTaken throws away the values that were taken for a request, if any. Nobody has seen them, so the tenant does not pay.
func (s *Server) discardTaken(p *pending) {
	if p.taken.first == 0 {
		return
	}
	a, known := s.usage[p.Tenant]
	if perSecond := s.view.Limits[p.Tenant].Values; known && perSecond != 0 && a.forgiven < p.taken.at {
		a.values.Refund(rate.Cost(p.Count, perSecond))
		s.usage[p.Tenant] = a
	}
	p.taken = taken{}
}

// resetUsage leaves the tenants whose limits an operator has just set with neither debt nor credit. A whole view does
// not say which those are, so the server begins afresh.
func (s *Server) resetUsage(d *view.Delta) {
	if d.RevokedKeys != nil && d.RevokedKeys.Revision != s.revocation.revision {
		s.revocation = revocation{revision: d.RevokedKeys.Revision, heard: s.now, pardons: pardons}
		s.pardonIfDue()
	}
	if d.Whole {
		clear(s.usage)
		return
	}
	for tenant, rates := range d.Limits {
		s.usage[tenant] = usage{requests: rate.EmptyAt(s.now), values: rate.EmptyAt(s.now), allRequests: rate.EmptyAt(s.now), forgiven: s.now}
		if rates == (view.Rates{}) {
			delete(s.usage, tenant)
		}
	}
}

// pardonIfDue ends every debt at each of the pardons. It leaves the buckets full, so it gives no tenant a new burst.
func (s *Server) pardonIfDue() {
	r := &s.revocation
	if len(r.pardons) == 0 || s.now.Sub(r.heard) < r.pardons[0] {
		return
	}
	r.pardons = r.pardons[1:]
	full := s.now.Add(limitBurst)
	for tenant, a := range s.usage {
		a.requests.Forgive(full)
		a.values.Forgive(full)
		a.allRequests.Forgive(full)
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
	return s.answer(p, wire.Reply{Verdict: wire.Refused, Reason: reason})
}
