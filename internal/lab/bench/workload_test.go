package bench

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"
)

func arrivals(w Workload, n int) []arrival {
	s := newSchedule(w)
	all := make([]arrival, n)
	for i := range all {
		all[i] = s.next()
	}
	return all
}

func seeded(seed uint64) Workload {
	w := NewWorkload(1000, 40_000, 100_000)
	w.Seed = seed
	return w
}

func within(got, want, tolerance float64) bool { return math.Abs(got/want-1) <= tolerance }

func TestTheSeedAloneDecidesTheTraffic(t *testing.T) {
	if !slices.Equal(arrivals(seeded(1), 100), arrivals(seeded(1), 100)) {
		t.Error("one seed gave two schedules")
	}
	if slices.Equal(arrivals(seeded(1), 100), arrivals(seeded(2), 100)) {
		t.Error("two seeds gave one schedule")
	}
}

func TestTransactionsArriveAsAPoissonStreamAtHalfTheRequestRate(t *testing.T) {
	const meanGap = 20 * time.Microsecond
	all := arrivals(seeded(1), 500_000)
	longGaps := 0
	for i := 1; i < len(all); i++ {
		if all[i].at-all[i-1].at > meanGap {
			longGaps++
		}
	}
	if took := all[len(all)-1].at; !within(took.Seconds(), 10, 0.01) {
		t.Errorf("a million requests at 100,000 a second took %v", took)
	}
	if share := float64(longGaps) / float64(len(all)); !within(share, 1/math.E, 0.01) {
		t.Errorf("%.3f of the gaps exceed the mean; exponential gaps give %.3f", share, 1/math.E)
	}
}

func TestSmallWorkingSetsAddUpToZipfTraffic(t *testing.T) {
	w := seeded(1)
	all := arrivals(w, 1_000_000)
	byTenant, ofClient := map[uint64]int{}, map[uint64]bool{}
	for _, a := range all {
		byTenant[a.tenant]++
		if a.client == 0 {
			ofClient[a.tenant] = true
		}
	}
	if len(ofClient) > w.WorkingSet {
		t.Errorf("a client with a working set of %d used %d tenants", w.WorkingSet, len(ofClient))
	}
	const harmonic = 11.174 // 1 + 1/2 + ... + 1/40,000
	counts := slices.Sorted(maps.Values(byTenant))
	for _, rank := range []int{1, 2, 10, 100} {
		got, want := float64(counts[len(counts)-rank]), float64(len(all))/harmonic/float64(rank)
		if !within(got, want, 0.05) {
			t.Errorf("the tenant of rank %d had %.0f transactions; want about %.0f", rank, got, want)
		}
	}
	if byTenant[1] == counts[len(counts)-1] {
		t.Error("tenant 1 is the busiest: ranks were not shuffled")
	}
}
