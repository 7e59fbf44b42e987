package owners

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestAListHasItsTenantsAndNoOthers(t *testing.T) {
	want := []ids.TenantID{3, 8, 13}
	for _, list := range []List{Spaced(3, 5, 3), ListOf(want)} {
		for tenant := range ids.TenantID(20) {
			if list.Has(tenant) != slices.Contains(want, tenant) || (List{}).Has(tenant) {
				t.Errorf("%+v, or the empty list, is wrong about tenant %d", list, tenant)
			}
		}
	}
}

func TestListsHaveTheGroupsOfAnyID(t *testing.T) {
	rows := []Row{{1, 1}, {2, maxDenseID - 1}, {3, maxDenseID}, {4, math.MaxUint64}, {5, maxDenseID}, {9, maxDenseID}, {10, 1}}
	want := map[ids.GroupID][]ids.TenantID{1: {1, 10}, maxDenseID - 1: {2}, maxDenseID: {3, 5, 9}, math.MaxUint64: {4}}
	lists := Table{}.With(rows).Lists(len(want))
	if !maps.EqualFunc(lists, want, func(l List, tenants []ids.TenantID) bool { return slices.Equal(l.Slice(), tenants) }) {
		t.Errorf("the lists are %v; want %v", lists, want)
	}
}

func TestLeafWithoutRowsIsRefusedIfItWrapsAround(t *testing.T) {
	for l, want := range map[*leaf]bool{
		new(header(5, 1, 3, 0, 0, 1)): true, new(header(4, 1, 3, 0, 0, 1)): false, new(header(5, 0, 3, 0, 0, 1)): false,
		new(header(math.MaxUint64, 1, 3, 0, 0, 1)): false, new(header(5, math.MaxUint64, 3, 0, 0, 1)): false,
	} {
		if l.valid(4) != want {
			t.Errorf("%v is valid: %t", l.unpack(nil), !want)
		}
	}
}
