package owners

import (
	"iter"

	"github.com/ledgerline/tso/internal/base/ids"
)

// batch is how many tenants OfEach looks for side by side.
const batch = 32

// OfEach yields some tenants in the order given, each with what Of returns. In a large table a search mostly waits for memory,
// twice. These take each step for several tenants, so that the waits overlap.
func (t Table) OfEach(tenants []ids.TenantID) iter.Seq2[ids.TenantID, ids.GroupID] {
	return func(yield func(ids.TenantID, ids.GroupID) bool) {
		var leaves [batch]leaf
		var nexts [batch]ids.TenantID
		var rows [batch]int
		for from := 0; from < len(tenants); from += batch {
			some := tenants[from:min(from+batch, len(tenants))]
			for i, tenant := range some {
				leaves[i], nexts[i] = t.leafFor(tenant)
			}
			for i, l := range leaves[:len(some)] {
				if l != nil {
					rows[i] = l.rows()
				}
			}
			var guessed [batch]ids.TenantID
			for i, l := range leaves[:len(some)] {
				if l != nil && some[i] >= l.first() {
					rows[i] = l.guess(some[i], nexts[i], rows[i])
					guessed[i] = l.tenant(rows[i])
				}
			}
			for i, tenant := range some {
				var group ids.GroupID
				if tenant != 0 && guessed[i] == tenant {
					group = leaves[i].group(rows[i])
				} else {
					group = leaves[i].groupOf(tenant, nexts[i])
				}
				if !yield(tenant, group) {
					return
				}
			}
		}
	}
}
