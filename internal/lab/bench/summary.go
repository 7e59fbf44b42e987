package bench

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

// summary is the exact distribution of some calls' waits. An unanswered call is
// in it too, with the time until its caller gave up.
type summary struct {
	waits      []time.Duration // Sorted.
	lags       []time.Duration // Sorted; the generator's own part of each wait.
	unanswered int
}

func summarize(calls []history.Call) summary {
	s := summary{waits: make([]time.Duration, len(calls)), lags: make([]time.Duration, len(calls))}
	for i, call := range calls {
		s.waits[i], s.lags[i] = call.Wait(), call.Sent-call.Due
		if call.Outcome != history.Issued {
			s.unanswered++
		}
	}
	slices.Sort(s.waits)
	slices.Sort(s.lags)
	return s
}

// percentile returns the least value that a fraction of sorted is at or below.
func percentile(sorted []time.Duration, fraction float64) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(math.Ceil(fraction*float64(len(sorted))))-1]
}
