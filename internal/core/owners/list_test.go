package owners

import (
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
