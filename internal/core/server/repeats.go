package server

import (
	"maps"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A client repeats a slow request many times, and uses only the first answer. A tenant with a limit on values would pay for
// them all, and a forwarder would add them up to one request that leaves minutes of debt. But the first answer may be lost, so
// repeats cannot just be refused. A server takes a client's repeat only once the tenant's limit has made up for the
// request before it, or once that request must have ended. So repeats cost a tenant no more than it saves while it waits.
//
// A refusal says whether that request has been answered. A client that has not got the values need then not wait: it
// asks again without the flag, and the tenant pays as for any request.
//
// This only ever refuses a request, so two clients that share a tag can delay each other, and nothing worse.

// payer is one client of one tenant.
type payer struct {
	tenant ids.TenantID
	client uint16 // Zero if the request does not say.
}

// payment is a request that is parked, or has lately been given values.
type payment struct {
	id    wire.RequestID
	count uint32
	at    clock.Instant // When it arrived, and then when its values left.

	answered bool
}

// payments holds the latest of each payer whose tenant has a limit on values.
type payments map[payer]payment

func (p *pending) payer() payer {
	if p.fromPeer {
		return payer{p.Tenant, p.Origin}
	}
	return payer{p.Tenant, p.Client}
}

// repeatsPayment reports whether a request is a repeat that has come too soon.
func (s *Server) repeatsPayment(p *pending) bool {
	if !p.Repeat {
		return false
	}
	last, found := s.payments[p.payer()]
	perSecond := s.view.Limits[p.Tenant].Values
	return found && perSecond != 0 && last.at.Within(min(rate.Cost(min(last.count, p.Count), perSecond), s.paymentLife()), s.now)
}

// paymentLife is the longest that a request stays parked, and ample for its answer to arrive.
func (s *Server) paymentLife() time.Duration { return s.roundLimit() }

// beginPayment takes in a request that is being parked.
func (s *Server) beginPayment(p *pending) {
	if len(s.view.Limits) > 0 && s.view.Limits[p.Tenant].Values != 0 && p.payer().client != 0 {
		p.pays, s.payments[p.payer()] = true, payment{id: p.ID, count: p.Count, at: s.now}
	}
}

// endPayment takes in such a request's answer. One that has got no values holds no repeat back.
func (s *Server) endPayment(p *pending, verdict wire.Verdict) {
	switch last, found := s.payments[p.payer()]; {
	case found && !last.answered && last.id != p.ID: // A later request is still parked.
	case verdict == wire.Issued:
		s.payments[p.payer()] = payment{id: p.ID, count: p.Count, at: s.now, answered: true}
	case last.id == p.ID:
		delete(s.payments, p.payer())
	}
}

func (s *Server) forgetOldPayments() {
	life := s.paymentLife()
	maps.DeleteFunc(s.payments, func(_ payer, last payment) bool { return !last.at.Within(life, s.now) })
}

// hideNeedlessFields leaves out of the forwarder's requests what their primary has no use for.
func (s *Server) hideNeedlessFields(requests []wire.Request) {
	for i := range requests {
		r := &requests[i]
		rates := s.view.Limits[r.Tenant]
		if rates.Values == 0 {
			r.Origin = 0
		}
		if rates == (view.Rates{}) {
			r.Calls = wire.Unstated
		}
	}
}
