package server

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// firstViewTimeout is how long the upstream has to send the first view. The upstream must connect first.
const firstViewTimeout = time.Second

// congestionTimeout is how long a large delta may pause on its way from an upstream that still answers. A large first view
// gets as long to begin.
const congestionTimeout = 4 * time.Second

// largeFleet is about the most servers that one member can bring up to date at once, and still be heard in time by the others.
const largeFleet = 200

// checkUpstream changes to another upstream if the current one is silent, has no leader, or fails to deliver deltas or
// proposals.
func (s *Server) checkUpstream() {
	l := &s.store
	if l.upstream == nil {
		s.chooseRandomUpstream() // No majority has answered yet.
		return
	}
	s.excuseUnanswered()
	if s.avoidsCrowd() {
		return
	}
	// Changing upstream in the middle of a large delta would make each member in turn send the same delta. The
	// upstream's own grants may be queued behind the delta, so any member's estimate of the transit time counts.
	var transit time.Duration
	for _, m := range l.members {
		transit = max(transit, m.transit)
	}
	if l.behindSince != 0 && s.Outbox.Receiving() { // The link is thinner than that estimate allows for.
		l.upstreamSince, l.receiving, l.receivingAfter = s.now, s.now, s.view.Changed
		return
	}
	if s.awaitsLargeDelta(transit) {
		return
	}
	if l.behindSince != 0 && max(l.behindSince, l.upstreamSince).Within(transit, s.now) {
		return
	}
	patience := s.interval() + transit
	if s.view.Cluster == 0 {
		patience = max(patience, firstViewTimeout)
	}
	overdue := func(since clock.Instant, limit time.Duration) bool {
		return since != 0 && !max(since, l.upstreamSince).Within(limit, s.now)
	}
	if !s.heardRecently(l.upstream) || !l.upstream.canCommit || overdue(l.behindSince, patience) || overdue(s.current.unansweredSince, raiseInterval) {
		s.nextUpstream()
	}
}

// avoidsCrowd reports whether to stay for now with an upstream that has no leader, because only a few members have one. A new leader
// knows first that it can commit. If a large fleet all turned to it, it would send every view and delta, and lose touch with the
// other members. A server that has no view may be in such a fleet.
func (s *Server) avoidsCrowd() bool {
	l, able := &s.store, 0
	for _, m := range l.voters() {
		if m.canCommit && s.heardRecently(m) {
			able++
		}
	}
	if able == 0 || l.quorum().ReachedBy(able) {
		l.fewAbleSince = 0
		return false
	}
	l.fewAbleSince = cmp.Or(l.fewAbleSince, s.now)
	mayCrowd := s.view.Cluster == 0 || len(s.view.Servers) >= largeFleet
	return mayCrowd && s.heardRecently(l.upstream) && !l.upstream.canCommit && l.fewAbleSince.Within(firstViewTimeout/2, s.now)
}

// excuseUnanswered keeps an unanswered proposal from counting against this server while no leader is in reach. A server that hears no
// majority may only have stalled. So its count is then suspended, and not begun again, or repeated stalls would hide that it cannot raise.
func (s *Server) excuseUnanswered() {
	c := &s.current
	switch {
	case s.storeCanCommit() || c.unansweredSince == 0:
	case s.hearsMajority():
		c.unansweredSince = 0
	default:
		c.unansweredSince = min(c.unansweredSince.Add(s.now.Sub(c.unansweredChecked)), s.now)
	}
	c.unansweredChecked = s.now
}

// awaitsLargeDelta reports whether a large delta may only be held up by congestion. A few late grants are then no ground to have
// another member send it too, since the copies would divide the link.
func (s *Server) awaitsLargeDelta(transit time.Duration) bool {
	const slowdown = 16 // Of a thin link, against the estimate of the transit time.
	l := &s.store
	paused := l.receivingAfter == s.view.Changed && l.receiving.Within(congestionTimeout, s.now)
	connecting := s.view.Cluster == 0 && l.upstreamSince.Within(min(slowdown*transit, congestionTimeout), s.now)
	able := l.upstream.canCommit || !s.storeCanCommit()
	return l.upstream.heard.Within(firstViewTimeout, s.now) && (paused || connecting && able)
}

// nextUpstream tries the members in turn. But a large fleet's servers scatter, or those that had overloaded one member would
// go on to overload the next.
func (s *Server) nextUpstream() {
	l := &s.store
	at := slices.Index(l.members, l.upstream)
	if len(s.view.Servers) >= largeFleet {
		at += s.config.Rand.IntN(max(len(l.members)-1, 1))
	}
	s.chooseUpstreamAfter(at)
}

// chooseRandomUpstream spreads the fleet over the members. A server waits for a majority to answer before it first chooses, since the
// first to answer tends to be the same member for every server.
func (s *Server) chooseRandomUpstream() {
	s.chooseUpstreamAfter(s.config.Rand.IntN(len(s.store.members)))
}

// chooseUpstreamAfter takes the first member after index at that has answered recently, preferring one with a leader.
func (s *Server) chooseUpstreamAfter(at int) {
	l := &s.store
	for _, needCommit := range []bool{true, false} {
		for i := range l.members {
			if m := l.members[(at+1+i)%len(l.members)]; s.heardRecently(m) && (m.canCommit || !needCommit) {
				l.upstream, l.upstreamSince = m, s.now
				return
			}
		}
	}
}

// propose sends a proposal to the store through the upstream. The proposal may be lost, so callers repeat it.
func (s *Server) propose(p catalog.Proposal) {
	if upstream := s.store.upstream; upstream != nil {
		s.proposeTo(upstream, p)
	}
}

func (s *Server) proposeTo(m *member, p catalog.Proposal) {
	p.Server, p.Incarnation = s.config.Self, s.current.incarnation
	s.send(m.address, &msg.Message{Proposal: &p, Secret: s.current.secret})
}
