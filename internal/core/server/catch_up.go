package server

import (
	"maps"
	"slices"
)

// A server that was cut off from the store gets its lease back before it gets new ceilings. The old ones are as far
// behind real time as the cut was long. So the server catches up: it asks for new ceilings at once, and a group whose
// ceiling real time has passed makes its requests wait for them.

// catchUpLimit is how long requests wait for new ceilings. Late timestamps are better than none, if the store cannot save.
const catchUpLimit = raiseInterval / 2

// beginCatchUp is called when a lease returns after a long lapse.
func (s *Server) beginCatchUp() {
	if s.current.catchUpSince == 0 && s.behind() && s.storeCanCommit() {
		s.current.catchUpSince = s.now
		s.raiseNow()
	}
}

// continueCatchUp repeats the raise, until it is answered or the time is up.
func (s *Server) continueCatchUp() {
	switch since := s.current.catchUpSince; {
	case since == 0:
	case !s.behind() || !since.Within(catchUpLimit, s.now):
		s.current.catchUpSince = 0
		s.retryBlocked()
	case !s.current.lastRaise.Within(proposalInterval, s.now):
		s.raiseNow()
	}
}

// behind reports whether real time has passed the ceiling of any group that this server leads.
func (s *Server) behind() bool {
	realTime := s.realTime()
	return slices.ContainsFunc(slices.Collect(maps.Values(s.current.primaries)), func(p *primary) bool { return p.Behind(realTime) })
}

func (s *Server) storeCanCommit() bool {
	return slices.ContainsFunc(s.store.members, func(m *member) bool { return m.canCommit && s.heardRecently(m) })
}
