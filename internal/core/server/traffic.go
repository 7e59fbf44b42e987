package server

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// HoldBounds are the upper bounds of the buckets of Holds.
var HoldBounds = [...]time.Duration{
	time.Millisecond, 5 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, time.Second,
}

// Holds counts the requests that could not be answered at once, by how long they waited.
type Holds struct {
	Count  uint64
	Sum    time.Duration
	Within [len(HoldBounds)]uint64 // Cumulative.
}

// traffic is what the server tells of its work. A request that is served at once, and is not throttled, touches none of it.
type traffic struct {
	holds     Holds
	throttled uint64
	recent    msg.Traffic // Since the last report.

	leased bool          // At the last tick.
	lapsed clock.Instant // When the lease was found to have run out, until it resumes.
}

// Holds returns the counts since the server started.
func (s *Server) Holds() Holds { return s.traffic.holds }

// Throttled counts the throttled requests that it has served since it started.
func (s *Server) Throttled() uint64 { return s.traffic.throttled }

// ended notes the end of a request that was held or refused.
func (t *traffic) ended(p *pending, verdict wire.Verdict, wait time.Duration) {
	if verdict == wire.Refused {
		t.recent.Refused++
	}
	if p.Patient {
		return // No caller waits for it.
	}
	t.recent.LongestParked = max(t.recent.LongestParked, wait)
	t.holds.Count, t.holds.Sum = t.holds.Count+1, t.holds.Sum+wait
	for i, bound := range HoldBounds {
		if wait <= bound {
			t.holds.Within[i]++
		}
	}
}

// noteLapse logs a gap in the lease. If it is revoked meanwhile, the next one ends the gap.
func (s *Server) noteLapse() {
	t, leased := &s.traffic, s.life.holder != nil && s.life.holder.Holds(s.now)
	switch {
	case t.leased && !leased && s.leave == staying:
		t.lapsed = s.now
		s.config.Log.Warn("the lease ran out: no majority of the store renewed it in time", "groups", len(s.life.primaries))
	case leased && t.lapsed != 0:
		s.config.Log.Info("holding a lease again", "after", s.now.Sub(t.lapsed))
		t.lapsed = 0
	}
	t.leased = leased
}
