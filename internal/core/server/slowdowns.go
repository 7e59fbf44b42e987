package server

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/slowdown"
	"github.com/ledgerline/tso/internal/core/wire"
)

// slowdowns is what has held this server's callers up since its last report. See package slowdown.
type slowdowns struct {
	byCause [len(slowdown.Causes)]slowdown.Record
	stalled time.Duration // The longest stall since the last tick. Requests may have waited unread for as long.

	// Clients repeat their requests, and ask standbys, whatever holds them up. For a reportInterval after trouble of the server's own,
	// or with the store, that is put down to the same cause, and not to the network or to a primary.
	own   slowdown.Cause
	ownAt clock.Instant
}

// noteIfSlow takes in a request that has been answered after wire.SlowWait, was throttled, or came late.
func (s *Server) noteIfSlow(p *pending, refusal wire.Reason) {
	wait, g := s.now.Sub(p.arrived), s.groupOf(p)
	if g == nil {
		return
	}
	cause, found := s.causeOf(p, refusal, wait)
	if !found {
		return
	}
	server := s.config.Self
	if d := &s.traffic.slowdowns; cause == slowdown.SilentPrimary || cause == slowdown.LateRequests {
		if d.ownAt.Within(reportInterval, s.now) {
			cause = d.own
		} else if g.Primary != "" {
			server = g.Primary
		}
	} else if cause == slowdown.StoreStall || cause == slowdown.SlowServer {
		d.own, d.ownAt = cause, s.now
	}
	if wait < wire.SlowWait {
		wait = 0 // The caller has waited elsewhere, for a time that no server knows.
	}
	r := s.extendSlowdown(cause, wait)
	r.AddTenant(p.Tenant)
	r.AddServer(server)
}

func (s *Server) causeOf(p *pending, refusal wire.Reason, wait time.Duration) (_ slowdown.Cause, found bool) {
	awaited := p.reason
	if awaited == wire.Confirming && p.blocked != 0 && p.taken.at.Within(wait/2, s.now) {
		awaited = p.blocked // Every request ends by waiting for a round.
	}
	switch {
	case refusal.Throttling() && p.call != nil: // The primary has noted it.
		return 0, false
	case refusal == wire.OverLimit:
		return slowdown.OverLimit, true
	case refusal == wire.OverShare:
		return slowdown.OverShare, true
	case refusal == wire.Overloaded:
		return slowdown.SlowServer, true
	case wait < s.slowWait() && !p.Late:
		return 0, false
	case s.hasStalled():
		return slowdown.SlowServer, true
	case !s.expectsRound():
		return slowdown.StoreStall, true
	case wait < s.slowWait():
		return slowdown.LateRequests, true
	case awaited == wire.Forwarding && s.standingOf(p.Tenant).primary == nil:
		return slowdown.SilentPrimary, true
	case awaited == wire.Forwarding || awaited == wire.NoPrimary || awaited == wire.Sealed || awaited == wire.Suspended:
		return slowdown.NoPrimary, true
	}
	return slowdown.StoreStall, true
}

func (s *Server) hasStalled() bool { return s.traffic.stalls.Stalled(s.now) >= wire.SlowWait/2 }

// slowWait allows for two rounds, since a store that is far away has not stalled.
func (s *Server) slowWait() time.Duration { return wire.SlowWait + 2*s.traffic.queue.quickest }

// noteOwnTrouble runs at each tick. It finds what the waits of parked requests cannot show: a lapse of the lease while nobody
// asks, and requests that wait before they are read.
func (s *Server) noteOwnTrouble() {
	t := &s.traffic
	unread := max(t.queue.sojourn, t.slowdowns.stalled)
	t.slowdowns.stalled = 0
	if unread >= wire.SlowWait && len(s.current.primaries) > 0 {
		r := s.noteOwn(slowdown.SlowServer, unread)
		for _, p := range s.current.primariesInOrder() {
			r.AddGroup(p.group)
		}
	} else if t.lapsed != 0 && !t.lapsed.Within(s.slowWait(), s.now) && !s.hasStalled() {
		s.noteOwn(slowdown.StoreStall, 0)
	}
}

func (s *Server) noteOwn(cause slowdown.Cause, wait time.Duration) *slowdown.Record {
	s.traffic.slowdowns.own, s.traffic.slowdowns.ownAt = cause, s.now
	r := s.extendSlowdown(cause, wait)
	r.AddServer(s.config.Self)
	return r
}

func (s *Server) extendSlowdown(cause slowdown.Cause, wait time.Duration) *slowdown.Record {
	r := &s.traffic.slowdowns.byCause[cause]
	r.Cause = cause
	r.Extend(s.realTime(), wait)
	return r
}

// takeSlowdowns returns the records for a load report. They wait while the server has no lease, since the store may hear nothing.
func (s *Server) takeSlowdowns() (records []slowdown.Record) {
	if !s.current.holder.Holds(s.now) {
		return nil
	}
	for _, r := range s.traffic.slowdowns.byCause {
		if r.From != 0 {
			records = append(records, r)
		}
	}
	clear(s.traffic.slowdowns.byCause[:])
	return records
}
