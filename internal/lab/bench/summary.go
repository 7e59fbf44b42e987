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

// LateAfter is the wait beyond which a call counts as late.
const LateAfter = 100 * time.Millisecond

// lateTenantSeconds counts, for each second since begin, the tenants with a late call that was due in it, and adds them up.
func lateTenantSeconds(calls []history.Call, begin time.Duration) int {
	late := map[[2]uint64]bool{}
	for _, call := range calls {
		if call.Wait() > LateAfter {
			late[[2]uint64{call.Tenant, uint64((call.Due - begin) / time.Second)}] = true
		}
	}
	return len(late)
}

// Part is some of a run's calls, whose waits are also given on their own.
type Part struct {
	Name  string // The prefix of its figures.
	Calls []history.Call
}

// SplitCalls returns the calls for the `busiest` most popular tenants, the calls for the other tenants, and the
// thin echo's calls. It reorders calls.
func (w Workload) SplitCalls(calls []history.Call, busiest int, thinCalls []history.Call) (parts []Part) {
	if busiest > 0 {
		ranked, _ := w.rank()
		isBusy := map[uint64]bool{}
		for _, tenant := range ranked[:min(busiest, len(ranked))] {
			isBusy[tenant] = true
		}
		busyCalls := 0
		for i, call := range calls {
			if isBusy[call.Tenant] {
				calls[i], calls[busyCalls] = calls[busyCalls], call
				busyCalls++
			}
		}
		parts = []Part{{"busiest", calls[:busyCalls]}, {"rest", calls[busyCalls:]}}
	}
	if len(thinCalls) > 0 {
		parts = append(parts, Part{"thin", thinCalls})
	}
	return parts
}

// percentile returns the least value that a fraction of sorted is at or below.
func percentile(sorted []time.Duration, fraction float64) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(math.Ceil(fraction*float64(len(sorted))))-1]
}
