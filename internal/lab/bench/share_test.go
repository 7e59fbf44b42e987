package bench

import (
	"slices"
	"testing"
)

func TestSharesAddUpToTheWholeWorkload(t *testing.T) {
	const shares, drawn = 7, 50_000
	var workingSets [][]uint64
	var rate float64
	firstMoments := map[any]bool{}
	for i := range shares {
		w := seeded(1)
		w.Share = Share{i, shares}
		workingSets = append(workingSets, newSchedule(w).workingSets...)
		all := arrivals(w, drawn)
		rate += drawn * requestsPerTransaction / all[drawn-1].at.Seconds()
		firstMoments[all[0].at] = true
	}
	if !slices.EqualFunc(workingSets, newSchedule(seeded(1)).workingSets, slices.Equal) {
		t.Error("the shares' clients are not the whole workload's")
	}
	if !within(rate, seeded(1).Rate, 0.01) {
		t.Errorf("the shares offer %.0f requests a second; want %.0f", rate, seeded(1).Rate)
	}
	if len(firstMoments) != shares {
		t.Error("some shares send in step with each other")
	}
}
