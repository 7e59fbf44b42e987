package server

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// Confirmed requests start rounds of their own, this far apart at least. The gap
	// grows with the fleet, so that no store member gets over 10,000 renewals a second.
	minRoundGap       = time.Millisecond
	roundGapPerServer = 100 * time.Microsecond

	// firstViewTimeout allows for the source having to connect first.
	firstViewTimeout = time.Second
	maxSeeds         = 16
)

// storeLink is a server's dealings with the store. It renews with every member,
// and takes its deltas from one, the source, which also carries its proposals.
type storeLink struct {
	members []*member // Once there is a view, its Peers in order.
	source  *member
	chosen  clock.Instant

	renewed     clock.Instant
	hurry       bool          // A confirmed request waits for a round that has not begun.
	isolated    bool          // The last round asked for no grants.
	behindSince clock.Instant // Since when a member has known of a change that we lack.
	committed   ids.Position

	// The store's time, and when we heard it. Timestamps follow that, and never our own wall clock.
	time   stamp.Timestamp
	timeAt clock.Instant

	foreign, warned clock.Instant
}

type member struct {
	address ids.Address
	heard   clock.Instant
	led     bool
	transit time.Duration // See wire.Grant.

	clockQuery *msg.Origin // To be answered at the next tick, which brings a fresh reading of the wall clock.
}

func (l *storeLink) member(address ids.Address) *member {
	for _, m := range l.members {
		if m.address == address {
			return m
		}
	}
	return nil
}

func (l *storeLink) setMembers(addresses []ids.Address) {
	var members []*member
	for _, address := range addresses {
		m := l.member(address)
		if m == nil {
			m = &member{address: address}
		}
		members = append(members, m)
	}
	if l.members = members; !slices.Contains(members, l.source) {
		l.source = nil
	}
}

func (s *Server) realTime() stamp.Timestamp {
	if s.store.time == 0 {
		return 0
	}
	return s.store.time + stamp.Span(s.now.Sub(s.store.timeAt))
}

func (s *Server) answerClockQueries(wall stamp.Timestamp) {
	for _, m := range s.store.members {
		if m.clockQuery != nil {
			s.send(m.address, &msg.Message{ClockAnswer: &msg.ClockAnswer{Incarnation: s.life.incarnation, Query: *m.clockQuery, Wall: wall}})
			m.clockQuery = nil
		}
	}
}

func (s *Server) interval() time.Duration {
	if s.life.holder == nil {
		return lease.Interval(lease.Min) * 2 // Often enough to count as steady under any lease.
	}
	return lease.Interval(s.life.holder.Length())
}

func (s *Server) roundGap() time.Duration {
	return max(minRoundGap, time.Duration(len(s.view.Servers))*roundGapPerServer)
}

// hurried reports whether a round should begin ahead of the routine. None does while the
// last is unanswered: a store that is slow would only get slower, until leases lapsed.
func (s *Server) hurried() bool {
	h := s.life.holder
	return s.store.hurry && h != nil && h.Confirmed(h.Next()-1)
}

func (s *Server) renewIfHurried() {
	if s.hurried() && !s.store.renewed.Within(s.roundGap(), s.now) {
		s.renew()
	}
}

func (s *Server) renew() {
	s.store.renewed, s.store.hurry, s.store.isolated = s.now, false, !s.hearsMajority()
	renew := msg.Renew{
		Incarnation: s.life.incarnation, View: s.view.Changed, Committed: s.store.committed,
		Ready: s.well(), Isolated: s.store.isolated, Stopped: s.life.stopped,
	}
	if h := s.life.holder; h != nil {
		renew.Nonce, renew.Completed = lease.Nonce(s.config.Rand.Uint64()), h.Completed()
		renew.Round = h.Begin(s.now, renew.Nonce)
	}
	for _, m := range s.store.members {
		renew.Follow = m == s.store.source
		s.send(m.address, &msg.Message{Renew: new(renew)})
	}
}

// well reports whether we could serve. A lease must not outlive the ability to use it.
func (s *Server) well() bool {
	switch {
	case s.leave != staying || s.life.stopped:
		return false
	case s.life.holder == nil:
		return s.hearsMajority()
	}
	// Under a long lease, complain early enough to be believed by the time that it ends.
	renewing := s.life.holder.Holds(s.now.Add(max(s.life.holder.Length()-unconfirmedLimit, 0)))
	return renewing && (s.life.owedSince == 0 || s.life.owedSince.Within(raiseTimeout, s.now))
}

func (s *Server) granted(from ids.Address, grant *msg.Grant) {
	m := s.store.member(from)
	if m == nil && s.view.Cluster == 0 && len(s.store.members) < maxSeeds {
		m = &member{address: from} // We were given another of its names.
		s.store.members = append(s.store.members, m)
	}
	if m == nil || grant.Incarnation != s.life.incarnation {
		return
	}
	if grant.Completed != 0 {
		s.reincarnateIfRestored(grant.Completed)
		return
	}
	m.heard, m.led, m.transit = s.now, grant.CanCommit, grant.Transit
	if grant.Revoking {
		s.stop() // There is no way back, and our successors are waiting.
	}
	if grant.Time != 0 {
		s.store.time, s.store.timeAt = min(grant.Time, stamp.Max), s.now
	}
	s.store.committed = ids.Later(s.store.committed, grant.Changed)
	if s.store.behindSince == 0 && s.view.Changed.Before(grant.Changed) {
		s.store.behindSince = s.now
	}
	if s.store.source == nil {
		s.nextSource()
		s.renew()
	}
	if h := s.life.holder; h != nil {
		lapsed := !h.Holds(s.now)
		if h.Granted(slices.Index(s.store.members, m), grant.Round, grant.Nonce) {
			s.reconsider(&s.held.unconfirmed)
			if lapsed {
				s.unblock()
			}
		}
	}
	if s.store.isolated && s.hearsMajority() {
		s.renew()
	}
}

// reincarnateIfRestored is told of a round that this incarnation has reported as completed. If the server
// does not remember that, it has been restored from a snapshot, and has also forgotten values that it issued.
// It then starts again as a new process would, so that its groups continue above their saved ceilings.
func (s *Server) reincarnateIfRestored(completed lease.Round) {
	if s.life.holder == nil || !s.life.holder.Confirmed(completed) {
		s.config.Log.Warn("this server's memory has gone back in time, as after a restore from a snapshot; registering anew",
			"groups_lost", len(s.life.primaries))
		s.reincarnate()
	}
}

// audible allows for two lost rounds.
func (s *Server) audible(m *member) bool { return m.heard.Within(3*s.interval(), s.now) }

func (s *Server) hearsMajority() bool {
	heard := 0
	for _, m := range s.store.members {
		if s.audible(m) {
			heard++
		}
	}
	return heard >= lease.Majority(len(s.store.members))
}

// checkSource leaves a source that is silent, cut off from its leader, or not passing things on.
func (s *Server) checkSource() {
	l := &s.store
	if l.source == nil {
		return
	}
	if !slices.ContainsFunc(l.members, func(m *member) bool { return m.led && s.audible(m) }) {
		s.life.owedSince = 0 // Not our fault.
	}
	// Leaving a source in the middle of a large delta would only have every member send it.
	// Its grants may be waiting behind that delta, so any member's word on the size will do.
	var transit time.Duration
	for _, m := range l.members {
		transit = max(transit, m.transit)
	}
	if l.behindSince != 0 && max(l.behindSince, l.chosen).Within(transit, s.now) {
		return
	}
	patience := s.interval() + transit
	if s.view.Cluster == 0 {
		patience = max(patience, firstViewTimeout)
	}
	overdue := func(since clock.Instant, limit time.Duration) bool {
		return since != 0 && !max(since, l.chosen).Within(limit, s.now)
	}
	if !s.audible(l.source) || !l.source.led || overdue(l.behindSince, patience) || overdue(s.life.owedSince, raiseInterval) {
		s.nextSource()
	}
}

func (s *Server) nextSource() { s.sourceAfter(slices.Index(s.store.members, s.store.source)) }

// drawSource spreads the fleet over the members. A first source is whichever answered first, and that is the same for all.
func (s *Server) drawSource() { s.sourceAfter(s.config.Rand.IntN(len(s.store.members))) }

// sourceAfter takes the next member in turn that is any use.
func (s *Server) sourceAfter(at int) {
	l := &s.store
	for _, wantLed := range []bool{true, false} {
		for i := range l.members {
			if m := l.members[(at+1+i)%len(l.members)]; s.audible(m) && (m.led || !wantLed) {
				l.source, l.chosen = m, s.now
				return
			}
		}
	}
}

func (s *Server) proposal(p catalog.Proposal) {
	if source := s.store.source; source != nil {
		p.Server, p.Incarnation = s.config.Self, s.life.incarnation
		s.send(source.address, &msg.Message{Proposal: &p})
	}
}

func (s *Server) foreign(from ids.Address, message *msg.Message) {
	if s.store.member(from) == nil {
		return
	}
	s.store.foreign = s.now
	if s.store.warned.TryReset(10*time.Second, s.now) {
		s.config.Log.Error("the store belongs to another cluster; restart this server if it should join that one",
			"member", from, "its_cluster", message.Cluster, "our_cluster", s.view.Cluster)
	}
}
