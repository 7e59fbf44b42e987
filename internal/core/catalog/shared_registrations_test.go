package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestServersThatRegisterInOneEntryEachTakeBackTheirGroupsInEveryView(t *testing.T) {
	for v, shares := range map[version.Cluster]bool{version.Fifth: false, version.SharedRegistrations: true} {
		s := smallAt(t, v)
		s.newEra()
		followed := view.New()
		followed.Follow(s.Whole())
		registration := func(address ids.Address, incarnation ids.Incarnation) Proposal {
			return Proposal{Server: address, Incarnation: incarnation, Register: &Register{Seen: s.Changed, Lease: time.Second, Build: s.build}}
		}
		result := s.commit(Command{Proposal: new(registration("s1", 901)), Sharers: []Proposal{
			registration("s2", 902), registration("s2", 903), registration("s3", 901), {Server: "s1", Incarnation: 901, Leave: true},
		}})
		followed.Follow(result.Delta)
		want := map[ids.GroupID]ids.Address{1: "s1"}
		if shares {
			want[2] = "s2"
		}
		for id, g := range s.Groups {
			if seen := followed.Groups[id]; g.Primary != want[id] || seen.Primary != g.Primary || seen.Floor != g.Floor || seen.Epoch != g.Epoch {
				t.Errorf("at version %d, group %d is %s, and in a view %s", v, id, show(g), show(seen))
			}
		}
		if registered := s.Incarnation("s2", 902) != nil; registered != shares {
			t.Errorf("at version %d, the first incarnation at s2 has registered: %t", v, registered)
		}
	}
}
