package server

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// A request that cannot be answered yet is parked, since most causes pass within milliseconds. blockedLimit is how
	// long a request may wait for a lease, a ceiling or a change of the view. The limit is longer than a client's
	// longest pause between retries.
	blockedLimit = 300 * time.Millisecond
	// unconfirmedLimit is how long a request may wait for a renewal round. The limit allows for a distant store.
	unconfirmedLimit = time.Second
	maxParked        = 1 << 16

	// When more than longBacklog requests are blocked, they are retried at most once per sweepInterval. In a storm of
	// failovers, retrying them at every change would leave no time to renew the lease.
	longBacklog   = 2048
	sweepInterval = 20 * time.Millisecond
)

// pending is a request that the server has received, with its progress towards an answer.
type pending struct {
	wire.Request
	asker   msg.Asker
	arrived clock.Instant
	round   lease.Round // The first renewal round to begin after the request arrived.

	reason   wire.Reason // Why the request waits.
	lined    bool        // The request has been queued for a relay.
	relay    *relay      // The relay that carries the request, once one has been sent.
	answered bool
}

// parkedRequests are the requests that could not be answered on arrival.
type parkedRequests struct {
	unconfirmed []*pending // Waiting only for a renewal round.
	blocked     []*pending // Waiting for a lease, a ceiling or a change of the view.

	swept    clock.Instant // When a long backlog of blocked requests was last retried.
	sweepDue bool          // A retry of that backlog was put off until the next tick.
}

// forgetRounds makes every parked request wait for round 1, because a new incarnation numbers its rounds afresh.
func (h *parkedRequests) forgetRounds() {
	for _, list := range [][]*pending{h.unconfirmed, h.blocked} {
		for _, p := range list {
			p.round = 1
		}
	}
}

// nextStep is what remains to be done for a request.
type nextStep uint8

const (
	answered    nextStep = iota
	awaitRound           // Park the request until a majority grants its renewal round.
	awaitChange          // Park the request until the lease, a ceiling or the view changes.
	askPrimary           // As awaitChange, and also relay the request to its primary.
	askStore             // As awaitChange, and also ask the store whether the tenant exists.
)

// Ask handles a client's request. The reply goes to the Outbox, now or after a later event.
func (s *Server) Ask(now clock.Instant, request wire.Request, asker msg.Asker) {
	s.now = now
	p := pending{Request: request, asker: asker, arrived: now, round: 1}
	if s.current.holder != nil {
		p.round = s.current.holder.Next()
	}
	if verdict := request.Vet(s.view.Cluster); verdict != 0 {
		s.answer(&p, wire.Reply{Verdict: verdict})
		return
	}
	next := s.tryAnswer(&p)
	switch {
	case next == answered:
	case len(s.parked.unconfirmed)+len(s.parked.blocked) >= maxParked:
		s.answer(&p, wire.Reply{Verdict: wire.Refused, Reason: wire.Overloaded})
	default:
		s.park(new(p), next) // Only a parked request is copied to the heap.
		s.renewEarlyIfNeeded()
	}
}

// tryAnswer issues timestamps if this server is the tenant's primary, and otherwise redirects the client. If neither
// is possible yet, tryAnswer returns what the request must wait for.
func (s *Server) tryAnswer(p *pending) nextStep {
	g := s.view.GroupOf(p.Tenant)
	if g != nil {
		if primary := s.current.primaries[g.ID]; primary != nil {
			return s.issue(p, g, primary)
		}
	}
	switch {
	case s.view.Changed.Before(p.Seen):
		return p.wait(wire.Behind, awaitChange)
	case g == nil:
		return p.wait(wire.NoStore, askStore)
	case g.Primary == "" || g.Primary == s.config.Self:
		return p.wait(wire.NoPrimary, awaitChange)
	case p.Quiet && p.Group == g.ID && p.Seen.Revision >= g.Promoted:
		// The client has already tried the current primary and got no answer, so a redirect would not help.
		if p.Throttled {
			// The primary is overloaded, not unreachable, and a relay would add to its load.
			return p.wait(wire.NoPrimary, awaitChange)
		}
		return p.wait(wire.NoPrimary, askPrimary)
	case s.view.Servers[g.Primary].State != catalog.Live:
		return p.wait(wire.NoPrimary, awaitChange)
	}
	return s.answer(p, wire.Reply{Verdict: wire.Redirected, Route: msg.RouteTo(&s.view, g)})
}

// issue is the one place where timestamps are handed out. Ownership, seal, lease
// and ceiling are all checked in this step, after any wait.
func (s *Server) issue(p *pending, g *catalog.Group, primary *primary) nextStep {
	holder := s.current.holder
	offset, suspended := s.view.OffsetOf(p.Tenant)
	switch {
	case suspended:
		return p.wait(wire.Suspended, awaitChange)
	case g.Seal.Covers(p.Tenant):
		return p.wait(wire.Sealed, awaitChange)
	case !holder.Holds(s.now):
		return p.wait(wire.NoLease, awaitChange)
	case !p.Leased && !holder.Confirmed(p.round):
		return p.wait(wire.NoLease, awaitRound)
	}
	first, ok := primary.Issue(s.realTime(), p.Count)
	if primary.Low() {
		s.raiseEarly(g.ID, primary)
	}
	if !ok {
		return p.wait(wire.CeilingReached, awaitChange)
	}
	primary.meter.count(p.Tenant)
	s.congestion.count(p.Throttled)
	if p.Throttled {
		s.traffic.throttled++
	}
	reply := wire.Reply{
		Verdict: wire.Issued, First: first + offset,
		Incarnation: s.current.incarnation, Clock: s.now, Tolerance: lease.Tolerance(holder.Length()),
	}
	if !p.Leased {
		reply.Clock = p.arrived
	}
	// A client whose route is out of date gets the current route with its timestamps.
	if p.Group != g.ID || p.Seen.Revision < g.Revision || ids.EraOf(p.Seen.Term) < ids.EraOf(s.view.Changed.Term) {
		reply.Route = msg.RouteTo(&s.view, g)
	}
	return s.answer(p, reply)
}

// wait records why the request waits, for the refusal that is sent if the request expires.
func (p *pending) wait(reason wire.Reason, next nextStep) nextStep {
	p.reason = reason
	return next
}

func (s *Server) answer(p *pending, reply wire.Reply) nextStep {
	reply.ID, reply.Cluster, reply.Parked = p.ID, s.view.Cluster, s.now.Sub(p.arrived)
	s.Outbox.Answer(p.asker, reply)
	p.answered = true
	if p.reason != 0 {
		s.traffic.recordEnd(p, reply.Verdict, reply.Parked)
	}
	if p.relay != nil {
		s.relays.end(p.relay)
	}
	return answered
}

// park stores a request in the list for what it awaits, and starts a relay if next calls for one.
func (s *Server) park(p *pending, next nextStep) {
	if next == awaitRound {
		s.parked.unconfirmed = append(s.parked.unconfirmed, p)
		if !p.Patient && p.round == s.current.holder.Next() {
			s.store.roundWanted = true
		}
		return
	}
	s.parked.blocked = append(s.parked.blocked, p)
	if next != awaitChange {
		s.relay(p, next)
	}
}

// retryBlocked retries the blocked requests. A long backlog that was retried recently waits for the next tick.
func (s *Server) retryBlocked() {
	parked := &s.parked
	if len(parked.blocked) > longBacklog {
		if parked.swept.Within(sweepInterval, s.now) {
			parked.sweepDue = true
			return
		}
		parked.swept = s.now
	}
	parked.sweepDue = false
	s.retryParked(&parked.blocked)
}

// retryParked tries to answer every request in list, and parks again those that must still wait.
func (s *Server) retryParked(list *[]*pending) {
	waiting := *list
	*list = waiting[:0] // Reusing the array is safe: park appends at most one request for each that is read.
	for _, p := range waiting {
		if p.answered {
			continue
		}
		if next := s.tryAnswer(p); next != answered {
			s.park(p, next)
		}
	}
	clear(waiting[len(*list):])
	s.renewEarlyIfNeeded()
}

func (s *Server) expireParked() {
	s.expire(&s.parked.unconfirmed, unconfirmedLimit)
	s.expire(&s.parked.blocked, blockedLimit)
}

// expire refuses the requests in list that have waited longer than limit.
func (s *Server) expire(list *[]*pending, limit time.Duration) {
	var kept []*pending
	for _, p := range *list {
		limit := limit
		if _, relayed := p.asker.(msg.Relayer); relayed {
			limit = blockedLimit // A standby that waited longer for its relay would conclude that this primary is unreachable.
		}
		switch {
		case p.answered:
		case p.arrived.Within(limit, s.now), p.relay != nil && !p.relay.refused && p.relay.sent.Within(relayLimit, s.now):
			// A relayed request stays parked for the whole of relayLimit. Otherwise the time spent in this server's
			// relay queue would be mistaken for silence of the primary.
			kept = append(kept, p)
		default:
			s.answer(p, wire.Reply{Verdict: wire.Refused, Reason: p.reason})
		}
	}
	*list = kept
}
