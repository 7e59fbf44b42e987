package owners

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// toggled removes those of some tenants that a list has, and adds the others.
func toggled(list, some []ids.TenantID) []ids.TenantID {
	list = slices.Clone(list)
	for _, tenant := range some {
		at, found := slices.BinarySearch(list, tenant)
		if found {
			list = slices.Delete(list, at, at+1)
		} else {
			list = slices.Insert(list, at, tenant)
		}
	}
	return list
}

func TestChangedListMatchesASliceAndLeavesItsEarlierFormAlone(t *testing.T) {
	r, spaced := rand.New(rand.NewPCG(1, 2)), Spaced(5000, 2, 10*partLength+1)
	for _, list := range []List{spaced, ListOf(spaced.Slice())} {
		want := list.Slice()
		for step := range 6 * partLength {
			some := []ids.TenantID{ids.TenantID(1 + step)} // The first part keeps growing, and the last keep vanishing.
			if last := want[len(want)-1]; last > some[0] {
				some = append(some, ids.TenantID(5000+r.IntN(5000)), last)
			}
			some = slices.Compact(slices.Sorted(slices.Values(some)))
			earlier, wanted := list, want
			list, want = list.Changed(some, toggled), toggled(want, some)
			at := r.IntN(len(want))
			if !slices.Equal(list.Slice(), want) || !slices.Equal(earlier.Slice(), wanted) || list.Len() != len(want) || list.At(at) != want[at] || !list.Has(want[at]) {
				t.Fatalf("the list, or its earlier form, is wrong after change %d, of %v", step, some)
			}
		}
	}
}

func TestSmallChangeOfALongListCopiesLittle(t *testing.T) {
	list, copied := Spaced(1, 2, 250_000), 0
	for tenant := range ids.TenantID(2000) {
		list = list.Changed([]ids.TenantID{1<<40 + tenant}, func(stretch, share []ids.TenantID) []ids.TenantID {
			copied = max(copied, len(stretch))
			return toggled(stretch, share)
		})
	}
	if copied >= 2*partLength {
		t.Errorf("one change copied %d tenants", copied)
	}
}
