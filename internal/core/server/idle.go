package server

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Nobody waits for an idle server's failover. So it asks for the longest lease, and rests between its rounds while it has nothing
// else to do. Each renewal announces the rest that follows it. No answer relies on a lease, so a request is served from a rest as from
// any other moment. When somebody does wait, members rouse the server: see rest.go in package detector. spec/rests.pml models this.
//
// Trouble ends a rest early, but in a large fleet only after its least part. Most trouble is then shared, as when the store is slow or
// has just restarted, and more renewals, marks and registrations would add to it. All of those are sent at ticks, and so keep one pace.

const (
	// idleAfter is how long after its last request a server is idle.
	idleAfter = 10 * time.Second
	// Sentinels is how many servers never rest. A member suspects a server only while it hears others, and judges it by them. So some
	// must be heard all the time, though as many may fail as a group can lose.
	Sentinels = ids.GroupSize
)

// rest is the state of an incarnation's rests.
type rest struct {
	round     lease.Round   // The latest round of renewals,
	idle      bool          // whether it said that the server is idle,
	announced time.Duration // the rest that it announced,
	least     time.Duration // and how much of that no trouble ends.
	expected  bool          // A majority has heard of a rest since the last round without one, and so bears a lost round.
	leftStep  bool          // See leaveStep.
	spotCheck clock.Instant // A random moment in the rest, at which the server looks whether it is running: see tickDue.

	awaited ids.Incarnation // For the next round: see msg.Idleness.

	sentinel   bool
	sentinelAt uint64 // The value of Server.views for which that holds.
}

// Idle reports whether nobody has asked this server lately, and its lease is long enough for any event to be a little late.
func (s *Server) Idle() bool {
	return !s.lastAsked.Within(s.config.IdleAfter, s.now) && s.pacingLease() >= lease.AdaptiveCap
}

// rouse makes an idle server's next routine round due at once. Unless a request comes, it is idle again within a tenth of the usual time.
// That is drawn at random, or servers that are roused together would rest in step, and members be slow to see that a zone is silent.
func (s *Server) rouse() {
	r := &s.current.rest
	if !r.idle {
		return
	}
	r.idle, s.ticked = false, 0
	if !s.lastAsked.Within(s.config.IdleAfter, s.now) {
		s.lastAsked = s.now.Add(s.config.IdleAfter/10 - s.config.IdleAfter - time.Duration(s.config.Rand.Int64N(int64(s.config.IdleAfter/30))))
	}
}

// noteAwaited has the next round tell the members that a client waits for a primary.
func (s *Server) noteAwaited(primary ids.Incarnation) {
	s.current.rest.awaited = primary
	s.rouse()
}

// noteTurnsToStandbys does the same for the primaries that the forwarder has found late. It may have no other standby to tell.
func (s *Server) noteTurnsToStandbys(requests []wire.Request) {
	for i := range requests {
		if requests[i].Mode != wire.Standby {
			continue
		}
		if g := s.view.Groups[requests[i].Group]; g != nil && g.Primary != "" {
			s.noteAwaited(s.view.Servers[g.Primary].Incarnation)
		}
	}
}

// announceIdleness completes the renewal of a round that is about to begin.
func (s *Server) announceIdleness(renew *msg.Renew) {
	c := &s.current
	idleness := msg.Idleness{Awaited: c.rest.awaited, Rest: c.rest.least}
	if c.holder == nil {
		c.rest.announced, c.rest.expected = idleness.Rest, idleness.Rest != 0
		renew.HasIdleness, renew.Idleness = idleness.Rest != 0 && s.hasUsableView(), idleness
		return
	}
	if c.fixed != 0 {
		c.rest.announced = 0
		return
	}
	if !s.lastAsked.Within(s.config.IdleAfter, s.now) {
		idleness.Roused = s.estimator.Length(s.now, min(c.holder.Delay(s.now), s.now.Sub(c.registered)), 1)
		// A new server may be about to get its first requests. But a large fleet that starts has no CPU to spare for that.
		isNew := c.registered.Within(s.config.IdleAfter, s.now) && len(s.view.Servers) < lease.GatherFrom
		if !isNew && s.hasNothingToDo() && !s.isSentinel() {
			idleness.Rest = max(idleness.Rest, s.drawRest())
		}
		if idleness.Rest != 0 {
			idleness.Passed = s.skipToRealTime()
		}
		if idleness.Rest != 0 && c.rest.least == 0 {
			c.rest.spotCheck = s.now.Add(time.Duration(s.config.Rand.Int64N(int64(idleness.Rest + s.interval()))))
		}
	}
	c.rest.round, c.rest.idle, c.rest.announced, c.rest.awaited = c.holder.Next(), idleness.Roused != 0, idleness.Rest, 0
	c.rest.expected = c.rest.expected && c.rest.least != 0
	renew.HasIdleness, renew.Idleness = idleness != msg.Idleness{}, idleness
}

// drawRest returns the length of the next rest. The first has a random one. A delta wakes all servers at once, and they would otherwise
// stay in step, so that their rounds met a queue each time.
func (s *Server) drawRest() time.Duration {
	if s.current.rest.announced != 0 {
		return lease.Rest
	}
	return lease.Rest - time.Duration(s.config.Rand.Int64N(int64(lease.Rest)))
}

// leaveStep gives the server's ticks a random phase, once its fleet is so large that even a first rest is the longest. Servers
// that start together would otherwise stay in step.
func (s *Server) leaveStep() {
	if r := &s.current.rest; !r.leftStep && r.least != 0 && lease.LeastRest(s.fleet()) == lease.Rest {
		r.leftStep, s.ticked = true, max(s.now.Add(-time.Duration(s.config.Rand.Int64N(int64(lease.Rest+s.interval())))), 1)
	}
}

// leastRest returns the rest that is sure to follow a round which begins now, unless somebody comes to wait for this server.
func (s *Server) leastRest() time.Duration {
	c := &s.current
	switch {
	case c.holder != nil && (s.isAwaited() || c.fixed != 0 || s.isSentinel()):
		return 0
	case s.unregisteredSince == 0 || s.isAwaited(): // Until it has registered, more renewals would not help its callers.
		return lease.LeastRest(s.fleet())
	}
	// A new process with no file cannot tell how many others are starting with it. It goes by how long the store has kept it waiting,
	// beyond the time in which a new store forms and sends a view.
	return max(lease.LeastRest(s.fleet()), min(s.now.Sub(s.unregisteredSince)-firstViewTimeout, lease.Rest))
}

// isAwaited reports whether a caller or an operator may be waiting for this server.
func (s *Server) isAwaited() bool {
	c := &s.current
	return s.lastAsked.Within(s.config.IdleAfter, s.now) || len(s.census.watched) > 0 || s.leave != staying || c.stopped || len(c.sealed) > 0
}

// restAfter returns the rest that the server has announced with a round. If another has begun since, only the least rest is sure.
func (r *rest) restAfter(round lease.Round) time.Duration {
	if round != r.round {
		return r.least
	}
	return r.announced
}

// restTaken returns by how much the next routine round is put off. Whatever gives the server work thus ends the rest, or all but its
// least part. So does a lost grant, since its member may not have heard of the rest.
func (s *Server) restTaken() time.Duration {
	c := &s.current
	lost := func(m *member) bool { return s.heardRecently(m) && !m.window.Granted(c.rest.round) }
	switch {
	case c.rest.announced == 0:
		return 0
	case c.holder == nil:
		return min(c.rest.least, s.leastRest())
	case s.isAwaited() || !c.rest.expected:
		return 0
	case c.exclusive < c.rest.round:
		return c.rest.least
	case slices.ContainsFunc(s.store.members, s.awaitsRound):
		return 0 // The last round has been granted, so the store sets the pace.
	case !s.hasNothingToDo() || slices.ContainsFunc(s.store.members, lost):
		return c.rest.least
	}
	return c.rest.announced
}

// awaitsRound reports whether a member has started again, and counts only after another round.
func (s *Server) awaitsRound(m *member) bool { return s.current.exclusive < m.history.countsFrom }

// nextRest is called before each round of renewals. It returns the most by which a rest has put that round off.
func (s *Server) nextRest() time.Duration {
	c := &s.current
	c.rest.least = s.leastRest()
	s.leaveStep()
	if c.rest.announced == 0 && c.rest.least == 0 {
		return 0
	}
	sure := c.rest.least
	if c.holder != nil {
		if !c.rest.expected {
			sure = 0
		}
		c.holder.NextRest(s.now, sure)
	}
	for _, m := range s.store.members {
		m.rest = lease.AddRest(m.rest, s.now.Sub(m.heard), sure)
	}
	return c.rest.announced
}

// takeSharedRaise takes the ceiling that a grant brings a resting server. While those keep coming, its own routine raise is never due.
//
// Any other server gets one only because its own raises are overdue. It goes on asking, and counts those as unanswered.
func (s *Server) takeSharedRaise(grant *msg.Grant) {
	c := &s.current
	if grant.Blanket == 0 || c.holder == nil || !c.saved.Before(grant.BlanketAt) {
		return
	}
	raised := &msg.Raised{Incarnation: grant.Incarnation, Position: grant.BlanketAt, Blanket: grant.Blanket}
	switch {
	case c.rest.announced != 0:
		c.lastRaise = s.now
		s.handleRaised(raised)
	case c.unasked.Before(raised.Position) && ids.EraOf(raised.Position.Term) == ids.EraOf(s.view.Changed.Term):
		c.unasked = raised.Position
		s.liftCeilings(raised)
		s.retryBlocked()
	}
}

// hasNothingToDo reports whether nobody asks this server, and it awaits nothing from the store, nor the store from it.
func (s *Server) hasNothingToDo() bool {
	c, l := &s.current, &s.store
	storeWorks := l.upstream != nil && l.upstream.canCommit && s.heardRecently(l.upstream) && l.untimedSince == 0 && c.unansweredSince == 0
	upToDate := l.behindSince == 0 && !c.fenced.Before(s.marks.changed) && s.markWait() == markInterval // Nobody awaits word of a brief.
	recollects := len(s.view.Groups) == 0 && len(s.config.Memories) > 0
	return !s.isAwaited() && storeWorks && upToDate && !recollects && !slices.ContainsFunc(l.members, s.awaitsRound)
}

// isSentinel reports whether this server is among the available ones with the lowest incarnations, which are random.
func (s *Server) isSentinel() bool {
	r := &s.current.rest
	if r.sentinelAt != s.views {
		lower := 0
		for _, other := range s.view.Servers {
			if other.Available() && other.Incarnation < s.current.incarnation {
				lower++
			}
		}
		r.sentinel, r.sentinelAt = lower < Sentinels, s.views
	}
	return r.sentinel
}
