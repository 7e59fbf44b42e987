package server

import (
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
)

// No value may pass its ceiling, so values fall behind real time when raises are late: the store is slow to save, or
// changes its leader, or this server was cut off from it. The server then catches up. It asks for new ceilings at once, and
// a group whose values would lag by more than bearableLag makes its requests wait for them.

// catchUpLimit is how long requests wait for new ceilings. After that the store counts as unable to save, and late
// timestamps are better than none. A longer wait would leave too little of the 10 s for a failover that may follow.
const catchUpLimit = raiseTimeout

// bearableLag is the second that is promised, less a margin for the error in this server's time.
const bearableLag = 850 * time.Millisecond

func (s *Server) lags(p *primary) bool { return p.Lag(s.realTime()) > stamp.Span(bearableLag) }

// lagToTell returns the lag that goes with a request's values. No client can work it out, since none knows its tenant's offset.
func (p *pending) lagToTell(lag stamp.Timestamp) stamp.Timestamp {
	if lag > stamp.Span(maxLag) && p.readsHints() {
		return lag
	}
	return 0
}

// beginCatchUp is called whenever a request finds its group lagging. The catch-up lasts until no group lags.
func (s *Server) beginCatchUp() {
	if s.current.catchUpSince == 0 {
		s.current.catchUpSince = s.now
		s.raiseNow()
	}
}

// catchingUp reports whether the requests of a lagging group must wait.
func (s *Server) catchingUp() bool {
	return !s.store.outrun && (s.current.catchUpSince.Within(catchUpLimit, s.now) || s.current.resumed.Within(resumedLimit, s.now))
}

// resumedLimit is how long requests wait once more, when a store that could not save shows that it can. A raise then takes two
// saves. The wait comes once in each catchUpLimit at most, so a store that keeps relapsing holds no caller up for longer.
const resumedLimit = raiseInterval

// noteStoreResumed is called at each sign that the store may have begun to save again.
func (s *Server) noteStoreResumed() {
	c := &s.current
	if c.catchUpSince != 0 && !s.catchingUp() && !s.store.outrun && c.resumed.TryReset(catchUpLimit, s.now) {
		s.raiseNow()
	}
}

// continueCatchUp repeats the raise, which may have been lost. Each repeat waits twice as long, to spare a slow store.
func (s *Server) continueCatchUp() {
	switch since, last := s.current.catchUpSince, s.current.lastRaise; {
	case since == 0:
	case !s.anyGroupLags():
		s.current.catchUpSince = 0
	case s.catchingUp() && !last.Within(max(proposalInterval, last.Sub(max(since, s.current.resumed))), s.now):
		s.raiseNow()
	}
}

// noteRaised is called when the store has saved a raise. If one of its groups lags even so, and neither the entry nor the answer was
// slow, then this server goes by a later time than the store's, and no wait would help.
func (s *Server) noteRaised(raised *msg.Raised, lags bool) {
	paused := !s.current.lastRaise.Within(2*raiseInterval, s.now) // The answer may have waited in this server's socket.
	age := s.now.Sub(raised.Asked)
	if raised.Asked == 0 { // Age compares two members' wall clocks, which may disagree. But no raise is older than its server's registration.
		age = min(raised.Age, s.now.Sub(s.current.registered))
	}
	fresh := age <= raiseInterval && raised.Round >= s.current.lastRaiseRound && !paused
	s.store.outrun = lags && (fresh || s.store.outrun)
	if lags {
		s.noteStoreResumed()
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
