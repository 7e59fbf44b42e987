package trust

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
)

// MaxRanges keeps a client's limits small enough to travel in each of its datagrams.
const MaxRanges = 32

// Tenants is the set of tenants that a client may ask for. Nil means all.
type Tenants []Range

// Range is a range of tenant IDs that includes both ends.
type Range struct{ First, Last ids.TenantID }

// Allow reports whether a tenant is among t.
func (t Tenants) Allow(tenant ids.TenantID) bool {
	return t == nil || slices.ContainsFunc(t, func(r Range) bool { return r.First <= tenant && tenant <= r.Last })
}

// ParseTenants reads a list such as 7,100-199.
func ParseTenants(list string) (t Tenants, _ error) {
	for item := range strings.SplitSeq(list, ",") {
		from, to, ranged := strings.Cut(item, "-")
		if !ranged {
			to = from
		}
		first, firstErr := strconv.ParseUint(from, 10, 64)
		last, lastErr := strconv.ParseUint(to, 10, 64)
		if cmp.Or(firstErr, lastErr) != nil || first == 0 || last < first {
			return nil, fmt.Errorf("%q is neither a tenant nor a range such as 100-199", item)
		}
		t = append(t, Range{ids.TenantID(first), ids.TenantID(last)})
		if len(t) > MaxRanges {
			return nil, fmt.Errorf("a client can be limited to %d tenants or ranges at most", MaxRanges)
		}
	}
	return t, nil
}

func (t Tenants) String() string {
	items := make([]string, len(t))
	for i, r := range t {
		items[i] = fmt.Sprint(r.First)
		if r.Last != r.First {
			items[i] += fmt.Sprint("-", r.Last)
		}
	}
	return strings.Join(items, ",")
}
