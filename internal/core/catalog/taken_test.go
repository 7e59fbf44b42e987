package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestTakenCoversEveryGroupAndSharesOnlyTheSecondFurthest(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		var all Taken
		var highest [4]stamp.Timestamp
		for range 1 + r.IntN(3) {
			var part Taken
			for range r.IntN(5) {
				i, value := r.IntN(len(highest)), floorMargin+stamp.Timestamp(1+r.IntN(9))
				part.Note(&view.Group{ID: ids.GroupID(i + 1)}, value)
				highest[i] = max(highest[i], value)
			}
			all.Merge(part)
		}
		second := slices.Sorted(slices.Values(highest[:]))[len(highest)-2]
		for i, value := range highest {
			if got := all.in(ids.GroupID(i + 1)); got != max(value, second) {
				t.Fatalf("%+v gives group %d the value %d, after %v", all, i+1, got, highest)
			}
		}
	}
}

// killKnowing is kill for a server of which a majority knows what it took.
func (s *fixture) killKnowing(address ids.Address, taken Taken) {
	s.suspect(address)
	dismissal := s.dismissal([]ids.Address{address})
	dismissal.Taken = map[ids.Incarnation]Taken{s.Servers[address].Incarnation: taken}
	s.commit(Command{Dismissed: dismissal})
}

func TestFailoverCarriesTheClosingCeiling(t *testing.T) {
	const ceiling, ahead = dawn + Lead + burst, dawn + stamp.Second // The first is group 1's.
	for name, try := range map[string]struct {
		version version.Cluster
		taken   Taken
		want    stamp.Timestamp
	}{
		"nothing was taken":     {version.Newest, Taken{}, dawn + timeMargin},
		"it was the furthest":   {version.Newest, Taken{1, ahead, dawn}, ahead},
		"another was":           {version.Newest, Taken{3, ahead, dawn}, dawn + timeMargin},
		"it may have been next": {version.Newest, Taken{3, ceiling, ahead}, ahead},
		"beyond the ceiling":    {version.Newest, Taken{1, stamp.Max, 0}, ceiling},
		"before the upgrade":    {version.ClosingCeilings - 1, Taken{}, ceiling},
	} {
		s := smallAt(t, try.version)
		s.killKnowing("s1", try.taken)
		if got := s.Groups[1].Floor; got != try.want {
			t.Errorf("%s: the successor starts above %d; want %d", name, got, try.want)
		}
	}
}

func TestFailoverCoversTheValuesThatARenewalLeavesOut(t *testing.T) {
	for _, count := range []stamp.Timestamp{1, floorMargin, floorMargin + 1} {
		s := small(t)
		s.do(advance(9, dawn+stamp.Second))
		var taken Taken
		last := s.Groups[1].Floor + count
		taken.Note(s.Groups[1], last)
		s.killKnowing("s1", taken)
		if floor := s.Groups[1].Floor; floor < last {
			t.Errorf("after %d values, the successor would repeat %d", count, last-floor)
		}
	}
}
