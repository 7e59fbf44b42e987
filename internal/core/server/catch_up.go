package server

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// No value may pass its ceiling, so values fall behind real time when raises are late: the store is slow to save, or
// changes its leader, or this server was cut off from it. The server then catches up. It asks for new ceilings at once, and
// a group whose values would lag by more than maxLag makes its requests wait for them.

// catchUpLimit is how long requests wait for new ceilings. After that the store counts as unable to save, and late
// timestamps are better than none. A longer wait would leave too little of the 10 s for a failover that may follow.
const catchUpLimit = raiseTimeout

// catchUp lasts from when a request finds its group lagging, until no group lags.
type catchUp struct {
	since  clock.Instant // Zero while there is none.
	futile bool          // The store has saved a raise that it took up since then, so waiting brings no later ceilings.
}

func (s *Server) lags(p *primary) bool { return p.Lag(s.realTime()) > stamp.Span(maxLag) }

// beginCatchUp is called whenever a request finds its group lagging.
func (s *Server) beginCatchUp() {
	if s.current.catchUp.since == 0 {
		s.current.catchUp.since = s.now
		s.raiseNow()
	}
}

// catchingUp reports whether the requests of a lagging group must wait.
func (s *Server) catchingUp() bool {
	return !s.current.catchUp.futile && s.current.catchUp.since.Within(catchUpLimit, s.now)
}

// continueCatchUp repeats the raise, which may have been lost. Each repeat waits twice as long, to spare a slow store.
func (s *Server) continueCatchUp() {
	switch since, last := s.current.catchUp.since, s.current.lastRaise; {
	case since == 0:
	case !s.anyGroupLags():
		s.current.catchUp = catchUp{}
	case s.catchingUp() && !last.Within(max(proposalInterval, last.Sub(since)), s.now):
		s.raiseNow()
	}
}

// noteRaised is called when the store has saved a raise. A group that lags even after a fresh raise goes by a later time than
// the store's.
func (s *Server) noteRaised(raised *msg.Raised) {
	stillLags := func(saved catalog.Raise) bool { p := s.current.primaries[saved.Group]; return p != nil && s.lags(p) }
	switch c := &s.current.catchUp; {
	case c.since == 0:
	case !s.anyGroupLags():
		*c = catchUp{}
	case raised.Age <= min(s.now.Sub(c.since), raiseInterval) && slices.ContainsFunc(raised.Ceilings, stillLags):
		c.futile = true
	}
}

func (s *Server) anyGroupLags() bool {
	for _, p := range s.current.primaries {
		if s.lags(p) {
			return true
		}
	}
	return false
}
