package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// TestAnyLogKeepsEveryRule checks that such a delta leads to the same view as complete records.
func TestAFailoversDeltaIsShortOnceEveryServerCanReadIt(t *testing.T) {
	for v, short := range map[version.Cluster]bool{version.Successions - 1: false, version.Successions: true} {
		s := formedAt(t, v, "a", "b", "c")
		s.do(Operation{Kind: Init, Initial: Initial{Groups: 300, Tenants: 300}})
		d := s.from("s1", Proposal{Leave: true}).Delta
		if size := len(codec.Encode(d)); len(d.ChangedGroups()) != 100 || (size < 1500) != short || (d.Successions != nil) != short {
			t.Errorf("at version %d, a delta of %d bytes has %d groups, in %d successions", v, size, len(d.ChangedGroups()), len(d.Successions))
		}
	}
}

func TestAFailoverInALargeFleetNamesFewAddresses(t *testing.T) {
	s := formed(t, slices.Repeat([]string{"a", "b", "c"}, 30)...)
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 1800, Tenants: 1800}})
	followed, d := view.New(), new(view.Delta)
	followed.Follow(s.Whole())
	encoded := codec.Encode(s.from("s1", Proposal{Leave: true}).Delta)
	if err := codec.Decode(encoded, d); err != nil || !followed.Follow(d) || len(d.ChangedGroups()) != 20 || len(d.Successions) > 5 {
		t.Fatalf("a delta of %d groups has %d successions: %v", len(d.ChangedGroups()), len(d.Successions), err)
	}
	for id, g := range s.Groups {
		if got := followed.Groups[id]; got.Primary != g.Primary || got.Epoch != g.Epoch || !slices.Equal(got.Members, g.Members) {
			t.Errorf("the view has %+v; want %+v", got, g)
		}
	}
}
