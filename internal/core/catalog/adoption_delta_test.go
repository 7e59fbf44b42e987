package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestAdoptionReachesEveryViewWithoutTheGroupsRecords(t *testing.T) {
	for v, records := range map[version.Cluster]int{version.Fifth: 3, version.BriefAdoptions: 0} {
		s := smallAt(t, v)
		s.newEra()
		s.register("s1", "")
		followed := view.New()
		followed.Follow(s.Whole())
		d := s.commit(Command{Adopt: &struct{}{}}).Delta
		if !followed.Follow(d) || len(d.Groups) != records {
			t.Fatalf("at version %d, the delta is %s", v, show(d))
		}
		for id, g := range s.Groups {
			seen := followed.Groups[id]
			if seen.Primary != "s1" || seen.Floor != g.Floor || seen.Epoch != g.Epoch || !slices.Equal(seen.Members, g.Members) {
				t.Errorf("at version %d, group %d is %s, and in a view %s", v, id, show(g), show(seen))
			}
		}
		if again := s.commit(Command{Adopt: &struct{}{}}).Delta; again != nil {
			t.Errorf("at version %d, with no group vacant the delta is %s", v, show(again))
		}
	}
}
