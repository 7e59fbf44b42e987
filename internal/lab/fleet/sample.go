package fleet

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// A tenant is "touched" by a fault if one of its calls was slow. Its calls are kept from beforeFault before the
	// slow call to afterFault after it, because a deposed primary may wake well after service has resumed.
	beforeFault = time.Second
	afterFault  = 2 * time.Second

	// faultsPart is how much of the room goes to touched tenants, if they need it.
	faultsPart = 2.0 / 3
	// No tenant may take more than 1/fairParts of the room, or the busiest tenant would take it all.
	fairParts = 3
	// maxSkipped is how many tenants may fail to fit before the sample ends.
	maxSkipped = 64
)

// Coverage says which of a generator's calls its report holds, and which it leaves out.
type Coverage struct {
	// Every tenant whose sampleRank is below Cutoff has all its calls in the report, unless it is in Skipped.
	Cutoff  uint64
	Skipped []uint64
	// Touched counts stretches around a tenant's slow calls, and LeftOut those that did not fit.
	Touched, LeftOut int
}

// sampleRank is a tenant's pseudo-random priority for room in a report, the lowest first. It is the same on all
// machines, since order can be checked only if several machines keep the same tenant's calls.
func sampleRank(seed, tenant uint64) uint64 { return rand.NewPCG(seed, tenant).Uint64() }

// excerpt is some consecutive calls of one tenant.
type excerpt struct {
	calls    []history.Call
	rank     uint64
	from, to time.Duration // Only around a fault.
	turn     int           // Its place among the excerpts of the same fault.
}

func (e excerpt) tenant() uint64 { return e.calls[0].Tenant }

// sampler chooses the calls that are worth carrying to where reports are merged.
type sampler struct {
	whole, touched []excerpt // Excerpts of whole tenants, and of stretches around faults, each in order of priority.
}

// newSampler reorders calls. A fault has touched a call that was slow or unanswered.
func newSampler(calls []history.Call, seed uint64, slow time.Duration) (s sampler) {
	slices.SortFunc(calls, func(a, b history.Call) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Due, b.Due))
	})
	for len(calls) > 0 {
		n := 1
		for n < len(calls) && calls[n].Tenant == calls[0].Tenant {
			n++
		}
		whole := excerpt{calls: calls[:n], rank: sampleRank(seed, calls[0].Tenant)}
		s.whole, s.touched, calls = append(s.whole, whole), append(s.touched, whole.aroundFaults(slow)...), calls[n:]
	}
	slices.SortFunc(s.whole, byRank)
	takeTurns(s.touched)
	return s
}

func byRank(a, b excerpt) int { return cmp.Compare(a.rank, b.rank) }

// aroundFaults returns the stretches around slow calls. No two of them overlap.
func (e excerpt) aroundFaults(slow time.Duration) (stretches []excerpt) {
	for _, call := range e.calls {
		if call.Received < 0 || call.Outcome == history.Issued && call.Wait() < slow {
			continue
		}
		from, to := call.Due-beforeFault, call.Received+afterFault
		if last := len(stretches) - 1; last >= 0 && from <= stretches[last].to {
			stretches[last].to = max(stretches[last].to, to)
		} else {
			stretches = append(stretches, excerpt{rank: e.rank, from: from, to: to})
		}
	}
	for i, stretch := range stretches {
		stretches[i].calls = e.calls[e.firstDue(stretch.from):e.firstDue(stretch.to)]
	}
	return stretches
}

func (e excerpt) firstDue(from time.Duration) int {
	i, _ := slices.BinarySearchFunc(e.calls, from, func(c history.Call, t time.Duration) int { return cmp.Compare(c.Due, t) })
	return i
}

// takeTurns interleaves the excerpts of different faults, so that a large fault such as a lost zone cannot crowd
// out a small one. Excerpts that overlap in time are attributed to the same fault.
func takeTurns(touched []excerpt) {
	slices.SortFunc(touched, func(a, b excerpt) int { return cmp.Compare(a.from, b.from) })
	for rest := touched; len(rest) > 0; {
		n, end := 1, rest[0].to
		for ; n < len(rest) && rest[n].from <= end; n++ {
			end = max(end, rest[n].to)
		}
		slices.SortFunc(rest[:n], byRank)
		for i := range n {
			rest[i].turn = i
		}
		rest = rest[n:]
	}
	slices.SortStableFunc(touched, func(a, b excerpt) int { return cmp.Compare(a.turn, b.turn) })
}

// choice is the calls chosen so far, by tenant.
type choice struct {
	kept map[uint64][]history.Call
	room int
	fair int // The most that one excerpt may take.
}

// choose returns at most room calls, tenant by tenant, none of them twice.
func (s sampler) choose(room int) (calls []history.Call, coverage Coverage) {
	forFaults := int(float64(room) * faultsPart)
	c := choice{kept: map[uint64][]history.Call{}, room: forFaults, fair: room / fairParts}
	for _, e := range s.touched {
		if c.tryReserve(len(e.calls)) {
			c.kept[e.tenant()] = append(c.kept[e.tenant()], e.calls...)
		}
	}
	c.room += room - forFaults
	coverage.Cutoff, coverage.Skipped = c.addWhole(s.whole)
	coverage.Touched = len(s.touched)
	for _, e := range s.touched {
		if !slices.Contains(c.kept[e.tenant()], e.calls[0]) {
			coverage.LeftOut++
		}
	}
	for _, e := range s.whole {
		calls = append(calls, c.kept[e.tenant()]...)
	}
	return calls, coverage
}

func (c *choice) addWhole(tenants []excerpt) (cutoff uint64, skipped []uint64) {
	for _, e := range tenants {
		switch {
		case len(skipped) == maxSkipped:
			return e.rank, skipped
		case c.tryReserve(len(e.calls) - len(c.kept[e.tenant()])):
			c.kept[e.tenant()] = e.calls
		default:
			skipped = append(skipped, e.tenant())
		}
	}
	return math.MaxUint64, skipped
}

func (c *choice) tryReserve(calls int) bool {
	if calls > min(c.room, c.fair) {
		return false
	}
	c.room -= calls
	return true
}
