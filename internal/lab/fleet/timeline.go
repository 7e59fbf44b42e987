package fleet

import (
	"math"
	"time"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
)

// lagCoarseness is how much less finely lags are kept than waits.
const lagCoarseness = 4

// span is what became of the requests that fell due in some stretch of time, on
// one machine or many. A timeline is a span for each second of the run.
type span struct {
	_           struct{}  `cbor:",toarray"`
	Waits, Lags histogram // An unanswered request counts until its caller gave up.
	Unanswered  int64
	Longest     time.Duration
	Tenant      uint64 // The tenant that waited longest.

	// These are counted in the second when they happened, not the second when their request was due.
	Answers, Messages int64

	Late lateTenants // Meaningful only for a single second.
}

func (s *span) merge(other span, step int) {
	s.Waits.merge(other.Waits, step)
	s.Lags.merge(other.Lags, step*lagCoarseness)
	s.Unanswered += other.Unanswered
	for _, hash := range other.Late {
		s.Late.add(hash)
	}
	s.Answers += other.Answers
	s.Messages += other.Messages
	if other.Longest > s.Longest {
		s.Longest, s.Tenant = other.Longest, other.Tenant
	}
}

func (s span) wait(fraction float64) time.Duration {
	return min(s.Waits.percentile(fraction), s.Longest)
}

// LongestOf returns the median of the longest wait among so many of a window's calls, drawn at random.
func (r *Report) LongestOf(calls int, w Window) time.Duration {
	return sum(r.Timeline[w.From:w.To]).wait(math.Pow(0.5, 1/float64(calls)))
}

func sum(spans []span) (total span) {
	for _, s := range spans {
		total.merge(s, 1)
	}
	return total
}

// newTimeline sorts calls, timed from the run's start, into its seconds.
func newTimeline(calls []history.Call, messages []int64) []span {
	timeline := make([]span, len(messages))
	for i, count := range messages {
		timeline[i].Messages = count
	}
	for _, call := range calls {
		if second := int(call.Received / time.Second); call.Outcome == history.Issued && call.Received >= 0 && second < len(timeline) {
			timeline[second].Answers++
		}
		if call.Due < 0 {
			continue
		}
		// A commit falls due after the end if its start was answered that late.
		second := min(int(call.Due/time.Second), len(timeline)-1)
		s := &timeline[second]
		if call.Wait() > bench.LateAfter {
			s.Late.add(uint32(sampleRank(uint64(second), call.Tenant) >> 32)) // Each second hashes anew, so errors average out.
		}
		s.Waits.record(call.Wait())
		s.Lags.record(call.Sent - call.Due)
		if call.Outcome != history.Issued {
			s.Unanswered++
		}
		if call.Wait() > s.Longest {
			s.Longest, s.Tenant = call.Wait(), call.Tenant
		}
	}
	return timeline
}

// part is the timeline of a bench.Part.
type part struct {
	Name     string
	Timeline []span
}

func newPart(name string, calls []history.Call, seconds int) part {
	timeline := newTimeline(calls, make([]int64, seconds))
	for i := range timeline {
		timeline[i].Lags, timeline[i].Late = histogram{}, nil // No figure shows them, and room in a report is scarce.
	}
	return part{name, timeline}
}

func coarsened(timeline []span, step int) []span {
	coarse := make([]span, len(timeline))
	for i, s := range timeline {
		coarse[i].merge(s, step)
	}
	return coarse
}
