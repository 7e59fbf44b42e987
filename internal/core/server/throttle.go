package server

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A primary throttles a tenant that is over its operator's limit, or over its share of the group's values (see package
// allocator). It refuses such a request at once, because parked ones would crowd out other tenants' requests.

// limitBurst is how far ahead of its limit a tenant may run. Limits are stated for a second.
const limitBurst = time.Second

// allowance enforces one tenant's limit. It keeps a leaky bucket for requests and one for values, each as the instant
// at which the bucket will be empty (the generic cell rate algorithm).
//
// A request is served whenever neither bucket is full, even if it makes one overflow. Clients and forwarders combine
// calls, so a request may be larger than the bucket, and could otherwise never be served.
type allowance struct {
	rates            catalog.Rates
	requests, values clock.Instant
}

func (a allowance) emptyAt() clock.Instant { return max(a.requests, a.values) }

// fill returns when a bucket will be empty once an amount has been added to it.
func fill(emptyAt, now clock.Instant, amount, perSecond uint32) clock.Instant {
	if perSecond == 0 {
		return 0
	}
	return max(emptyAt, now).Add(time.Duration(amount) * time.Second / time.Duration(perSecond))
}

// overLimit reports whether a tenant has used up what its limit allows. A change of the limit empties the buckets.
func (s *Server) overLimit(tenant ids.TenantID, rates catalog.Rates) bool {
	a := s.allowances[tenant]
	return a.rates == rates && a.emptyAt() >= s.now.Add(limitBurst)
}

// chargeLimit counts a request that has been served against its tenant's limit.
func (s *Server) chargeLimit(p *pending, rates catalog.Rates) {
	a := s.allowances[p.Tenant]
	if a.rates != rates {
		a = allowance{rates: rates}
	}
	a.requests = fill(a.requests, s.now, p.ClientRequests(), rates.Requests)
	a.values = fill(a.values, s.now, p.Count, rates.Values)
	s.allowances[p.Tenant] = a
}

// forgetAllowances drops the allowances whose buckets are empty, or whose limits have changed.
func (s *Server) forgetAllowances() {
	maps.DeleteFunc(s.allowances, func(tenant ids.TenantID, a allowance) bool {
		return a.emptyAt() <= s.now || a.rates != s.view.Limits[tenant]
	})
}

// throttle refuses a request whose tenant is taking too much, and notes the tenant for the next report of load.
func (s *Server) throttle(p *pending, reason wire.Reason) nextStep {
	noted, throttled := &s.traffic.throttled, msg.Throttled{Tenant: p.Tenant, Reason: reason}
	if len(*noted) < msg.MaxThrottled && !slices.Contains(*noted, throttled) {
		*noted = append(*noted, throttled)
	}
	if p.reason == 0 { // If the request has waited, answer counts it.
		s.countWait(p, wire.Refused)
	}
	return s.answer(p, wire.Reply{Verdict: wire.Refused, Reason: reason})
}
