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
	// A request that cannot be answered yet is held, since most causes pass within
	// milliseconds. The limit is longer than a client's longest pause between retries.
	blockedLimit = 300 * time.Millisecond
	// unconfirmedLimit allows for a store that is far away.
	unconfirmedLimit = time.Second
	maxHeld          = 1 << 16

	// A backlog longer than this is gone through no more often than this. In a storm of
	// failovers, doing so at every change would leave no time to renew the lease.
	longBacklog   = 2048
	sweepInterval = 20 * time.Millisecond
)

// pending is a request in hand.
type pending struct {
	wire.Request
	asker   msg.Asker
	arrived clock.Instant
	round   lease.Round // The first that began after it arrived.

	reason   wire.Reason // Why it waits.
	lined    bool        // It has been put in line for a relay.
	relay    *relay      // Once its turn has come.
	answered bool
}

type heldRequests struct {
	unconfirmed []*pending // Waiting only for a renewal round.
	blocked     []*pending // Waiting for a lease, a ceiling or a change of the view.

	swept clock.Instant // When a long list of those was last gone through.
	stale bool          // Something has changed since.
}

// forgetRounds starts the count again for a new incarnation, all of whose rounds are still to come.
func (h *heldRequests) forgetRounds() {
	for _, list := range [][]*pending{h.unconfirmed, h.blocked} {
		for _, p := range list {
			p.round = 1
		}
	}
}

// next is what to do about a request that cannot be answered now.
type next uint8

const (
	answered next = iota
	awaitRound
	awaitChange
	askPrimary // And await a change meanwhile.
	askStore   // Likewise.
)

// Ask handles a client's request.
func (s *Server) Ask(now clock.Instant, request wire.Request, asker msg.Asker) {
	s.now = now
	p := pending{Request: request, asker: asker, arrived: now, round: 1}
	if s.life.holder != nil {
		p.round = s.life.holder.Next()
	}
	if verdict := request.Vet(s.view.Cluster); verdict != 0 {
		s.answer(&p, wire.Reply{Verdict: verdict})
		return
	}
	switch next := s.consider(&p); {
	case next == answered:
	case len(s.held.unconfirmed)+len(s.held.blocked) >= maxHeld:
		s.answer(&p, wire.Reply{Verdict: wire.Refused, Reason: wire.Overloaded})
	default:
		s.hold(new(p), next) // Only a request that waits is worth a place on the heap.
		s.renewIfHurried()
	}
}

// consider answers a request if it can.
func (s *Server) consider(p *pending) next {
	g := s.view.GroupOf(p.Tenant)
	if g != nil {
		if primary := s.life.primaries[g.ID]; primary != nil {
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
		if p.Throttled {
			return p.wait(wire.NoPrimary, awaitChange) // It is busy, not hidden, and a relay would make it busier.
		}
		return p.wait(wire.NoPrimary, askPrimary)
	case s.view.Servers[g.Primary].State != catalog.Live:
		return p.wait(wire.NoPrimary, awaitChange)
	}
	return s.answer(p, wire.Reply{Verdict: wire.Redirected, Route: msg.RouteTo(&s.view, g)})
}

// issue is the one place where timestamps are handed out. Ownership, seal, lease
// and ceiling are all checked in this step, after any wait.
func (s *Server) issue(p *pending, g *catalog.Group, primary *primary) next {
	holder := s.life.holder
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
	if primary.Low() && primary.urged.TryReset(proposalInterval, s.now) {
		s.raise(g.ID)
	}
	if !ok {
		return p.wait(wire.CeilingReached, awaitChange)
	}
	primary.meter.count(p.Tenant)
	if s.congestion.count(p.Throttled); p.Throttled {
		s.traffic.throttled++
	}
	reply := wire.Reply{
		Verdict: wire.Issued, First: first + offset,
		Incarnation: s.life.incarnation, Clock: s.now, Tolerance: lease.Tolerance(holder.Length()),
	}
	if !p.Leased {
		reply.Clock = p.arrived
	}
	if p.Group != g.ID || p.Seen.Revision < g.Revision || ids.EraOf(p.Seen.Term) < ids.EraOf(s.view.Changed.Term) {
		reply.Route = msg.RouteTo(&s.view, g)
	}
	return s.answer(p, reply)
}

func (p *pending) wait(reason wire.Reason, next next) next {
	p.reason = reason
	return next
}

func (s *Server) answer(p *pending, reply wire.Reply) next {
	reply.ID, reply.Cluster, reply.Parked = p.ID, s.view.Cluster, s.now.Sub(p.arrived)
	s.Outbox.Answer(p.asker, reply)
	p.answered = true
	if p.reason != 0 {
		s.traffic.ended(p, reply.Verdict, reply.Parked)
	}
	if p.relay != nil {
		s.relays.end(p.relay)
	}
	return answered
}

func (s *Server) hold(p *pending, next next) {
	if next == awaitRound {
		s.held.unconfirmed = append(s.held.unconfirmed, p)
		s.store.hurry = s.store.hurry || !p.Patient && p.round == s.life.holder.Next()
		return
	}
	s.held.blocked = append(s.held.blocked, p)
	if next != awaitChange {
		s.relay(p, next)
	}
}

// unblock reconsiders the blocked requests: now, or else at the next tick.
func (s *Server) unblock() {
	h := &s.held
	if h.stale = len(h.blocked) > longBacklog && !h.swept.TryReset(sweepInterval, s.now); !h.stale {
		s.reconsider(&h.blocked)
	}
}

// reconsider goes through one list of held requests, after something that they may have waited for.
func (s *Server) reconsider(list *[]*pending) {
	waiting := *list
	*list = waiting[:0] // Refilled no faster than it is read.
	for _, p := range waiting {
		if p.answered {
			continue
		}
		if next := s.consider(p); next != answered {
			s.hold(p, next)
		}
	}
	clear(waiting[len(*list):])
	s.renewIfHurried()
}

func (s *Server) expireHeld() {
	s.expire(&s.held.unconfirmed, unconfirmedLimit)
	s.expire(&s.held.blocked, blockedLimit)
}

func (s *Server) expire(list *[]*pending, limit time.Duration) {
	var kept []*pending
	for _, p := range *list {
		limit := limit
		if _, relayed := p.asker.(msg.Relayer); relayed {
			limit = blockedLimit // Or its standby would take us for gone.
		}
		switch {
		case p.answered:
		case p.arrived.Within(limit, s.now), p.relay != nil && !p.relay.refused && p.relay.sent.Within(relayLimit, s.now):
			// A relay has its whole time, or the wait in our line would pass for the primary's silence.
			kept = append(kept, p)
		default:
			s.answer(p, wire.Reply{Verdict: wire.Refused, Reason: p.reason})
		}
	}
	*list = kept
}
