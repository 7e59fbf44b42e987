package server

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A machine can be restored from a snapshot of its memory, even while its original runs, so two clones of an allocator
// may exist. Two rules keep them from giving one value to two requests:
//
//  1. A request's values are taken before the round that confirms them begins (see issue). So a snapshot that holds the
//     round also says whose the values are.
//  2. The values leave only once that round is exclusive: a majority has accepted a link that was drawn for it, or later
//     (see lease.Chain). Only one clone can have a round that began after the snapshot become exclusive.
//
// The second rule needs majorities that share a member who remembers. So a member that has restarted counts only once
// the others have vouched for this clone, and the members may change only one at a time.
//
// The store gives a tenant a new issuer when the old one says that it has seen a seal, or leaves. Another clone may have
// done neither, so a server says so only once a round that it began afterwards is exclusive.

// maxViews bounds the record of views while no round becomes exclusive.
const maxViews = 8

// roundsView is the first round to begin under a view.
type roundsView struct {
	round lease.Round
	view  ids.Position
}

// noteView records the view under which a round begins.
func (s *Server) noteView(round lease.Round) {
	c, last := &s.current, s.current.fenced
	if len(c.views) > 0 {
		last = c.views[len(c.views)-1].view
	}
	if last != s.view.Changed {
		c.views = append(c.views[:min(len(c.views), maxViews-1)], roundsView{round, s.view.Changed})
	}
}

// followExclusive tells the store of the seals, or the departure, that a newly exclusive round has made safe to tell of.
func (s *Server) followExclusive() {
	c, before := &s.current, s.current.fenced
	for len(c.views) > 0 && c.views[0].round <= c.exclusive {
		c.fenced, c.views = c.views[0].view, c.views[1:]
	}
	if c.fenced != before && s.hasSealAfter(before) {
		c.closing.fencedAt = s.now
		s.confirmSeals()
		s.renew()
	}
	s.depart()
}

func (s *Server) hasSealAfter(position ids.Position) bool {
	for id := range s.current.sealed {
		if s.view.Groups[id].Seal.Revision > position.Revision {
			return true
		}
	}
	return false
}

// history is what one member has accepted of this incarnation's rounds.
type history struct {
	chain    lease.Chain
	accepted lease.Round // The round of the last link that it accepted while it counted.

	// A member that has started since the incarnation registered may have forgotten another clone's link. It counts once
	// a round that began after its start is exclusive without it.
	start      ids.Nonce
	countsFrom lease.Round
	startHeard clock.Instant
	relapsed   bool // Rounds were granted during its previous start too, and none became exclusive.
}

// noteLink takes in the link that a grant repeats, and returns whether a later round is now exclusive.
func (s *Server) noteLink(m *member, grant *msg.Grant) (advanced bool) {
	h, c := &m.history, &s.current
	if grant.Start != 0 && grant.Start != h.start {
		if grant.Round < h.countsFrom {
			return false // It may be a late grant from an earlier start. A later start will grant a later round too.
		}
		h.relapsed = c.exclusive < h.countsFrom && c.holder.Confirmed(h.countsFrom)
		h.start, h.countsFrom, h.startHeard = grant.Start, c.holder.Next(), s.now
	}
	round := h.chain.NoteAccepted(grant.Link)
	if grant.Start != 0 && c.exclusive < h.countsFrom {
		return false
	}
	h.accepted = max(h.accepted, round)

	accepted := make([]lease.Round, 0, view.MaxMembers)
	for _, voter := range s.store.voters() {
		accepted = append(accepted, voter.history.accepted)
	}
	before := c.exclusive
	//plant:lease-of-one arg2 = max($, slices.Max(accepted))
	c.exclusive = max(before, quorum.Highest(accepted))
	return c.exclusive > before
}

// vouchedStart returns the start of a member that has restarted, once that member counts again. Otherwise it returns zero.
func (s *Server) vouchedStart(m *member) ids.Nonce {
	//plant:taken-known-at-once cond = true
	if s.current.exclusive >= m.history.countsFrom {
		//plant:taken-never-learned value = 0
		return m.history.start
	}
	return 0
}

// forkInterval is how seldom one member may cost a server its groups, while the store works without that member. Until
// then the member grants the server nothing, and cannot judge it.
const forkInterval = 20 * lease.Max

// handleFork starts afresh, because a member has accepted a link that this server lacks. Either may be the clone, and a new
// incarnation mends both cases. But two clones of the member that both run would say so again at once, to every server.
func (s *Server) handleFork(m *member) {
	voters, working := s.store.voters(), 0
	for _, other := range voters {
		if other != m && s.memberCanCommit(other) {
			working++
		}
	}
	if s.store.quorum().ReachedBy(working) && m.forked.Within(forkInterval, s.now) {
		return
	}
	m.forked = s.now
	s.config.Log.Warn("another copy of this server's memory has renewed its lease, or a member was restored from a snapshot; registering anew",
		"member", m.address, "groups_lost", len(s.current.primaries))
	s.reincarnate()
	s.showMark() // If every member was restored, the store should halt before a server with no mark is given groups.
}

// relapseWait is how long the members that count have to make a round exclusive, if they failed to during a member's previous start.
const relapseWait = lease.AdaptiveCap / 2

// reincarnateIfForgotten starts afresh if a majority grants this incarnation's rounds, but only with a member that does not
// count. No round can then become exclusive. The members that grant will all see the new incarnation register.
// While the store cannot commit, it could not register, so the server waits for the members that count.
func (s *Server) reincarnateIfForgotten() {
	c := &s.current
	stuck := func(m *member) bool {
		h, patience := &m.history, s.roundLimit()
		if h.relapsed { // A member that keeps restarting may never run for so long.
			patience = min(patience, relapseWait+2*c.holder.RoundTrip())
		}
		return c.exclusive < h.countsFrom && c.holder.Confirmed(h.countsFrom) && s.heardRecently(m) && !h.startHeard.Within(patience, s.now)
	}
	if c.holder != nil && c.holder.Granting(s.now) && s.storeCanCommit() && slices.ContainsFunc(s.store.voters(), stuck) {
		s.config.Log.Warn("too few of the store's members remember this server's renewals; registering anew", "groups_lost", len(c.primaries))
		s.reincarnate()
	}
}

// outrunByMembers reports whether the view's members are too far from the last that accepted an exclusive round. Their
// majority might then share no member with another clone's.
func (s *Server) outrunByMembers() bool {
	c, changes := &s.current, s.view.Membership.Changes
	return changes > c.changes+1 || changes > c.changes && c.exclusive < c.changedAt
}
