package tso

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// leastStep is more than passes between the readings of two clocks, unless the thread is preempted. That costs one round trip.
const leastStep = time.Millisecond

// wallSteps notices when the wall clock has been stepped forward. Slewing moves both clocks alike, and so is no step.
type wallSteps struct{ last atomic.Pointer[wallLead] }

// wallLead is how far the wall clock is ahead of package clock's.
type wallLead struct {
	lead    time.Duration
	stepped clock.Instant // When a forward step was last noticed.
}

// noticeLatest returns a moment after the last forward step since its first call, or zero.
func (s *wallSteps) noticeLatest() clock.Instant {
	for {
		last := s.last.Load()
		now := clock.Now()
		lead := time.Duration(time.Now().UnixNano() - int64(now))
		if last != nil && (lead-last.lead).Abs() < leastStep {
			return last.stepped
		}
		next := &wallLead{lead: lead}
		if last != nil {
			next.stepped = last.stepped
			if lead > last.lead {
				next.stepped = clock.Now()
			}
		}
		if s.last.CompareAndSwap(last, next) {
			return next.stepped
		}
	}
}
