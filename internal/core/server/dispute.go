package server

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/lease"
)

// In a store of three a round needs only two grants. If their times differ by more than their paths explain, either the
// later member's clock races or the earlier one's has just been frozen. This server's own clock cannot decide, because
// it may have been frozen on the same host. So the server takes neither time, and holds its answers, until one of these
// ends the dispute:
//
//   - The third member grants the round, and the odd one out is outvoted.
//   - The two agree again. Either fault only spoils a member's readings of the other clocks, which heartbeats renew.
//   - disputeLimit passes. The later time is then taken, with no more waiting, until a round shows no such gap.
//
// A dispute only delays answers. It has no part in the lease, or in the order of timestamps.

// disputeLimit is how long a dispute may hold answers. The first round to end after that releases them. The longest
// adaptive lease spans several of the members' heartbeats, and is well within the remoteLimit that a request may wait.
const disputeLimit = lease.AdaptiveCap

// disputePace spaces the early rounds of a dispute. A near third member answers sooner, and so makes them needless.
const disputePace = disputeLimit / 50

// dispute is a run of rounds whose two grants disagree on the time. The zero dispute is none.
type dispute struct {
	round lease.Round   // The first of them.
	began clock.Instant // When that round got its majority.
	open  bool          // Answers are held.
}

// noteDispute records whether the grants of a round leave the time in dispute.
func (s *Server) noteDispute(round lease.Round, disputed bool) {
	d := &s.current.dispute
	if !disputed {
		*d = dispute{}
		return
	}
	if d.round == 0 {
		d.round, d.began = round, s.now
	}
	d.open = d.began.Within(disputeLimit, s.now)
}

// trySettleDispute counts the times again after a grant that completed no round, and returns whether that ended a dispute.
// A grant that comes after the limit may be so old that it would side with a frozen clock.
func (s *Server) trySettleDispute() bool {
	d := &s.current.dispute
	if !d.open || !d.began.Within(disputeLimit, s.now) {
		return false
	}
	s.takeTime(d.round)
	return !d.open
}
