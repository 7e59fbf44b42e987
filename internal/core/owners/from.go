package owners

import (
	"iter"

	"github.com/ledgerline/tso/internal/base/ids"
)

// From is like All, but begins at a tenant, and reads only the leaves that it yields from.
func (t Table) From(first ids.TenantID) iter.Seq2[ids.TenantID, ids.GroupID] {
	return func(yield func(ids.TenantID, ids.GroupID) bool) { t.root.yieldFrom(first, yield) }
}

func (n node) yieldFrom(first ids.TenantID, yield func(ids.TenantID, ids.GroupID) bool) (more bool) {
	if b := n.branch; b != nil {
		for _, child := range b.children[b.childFor(first):b.count] {
			if !child.yieldFrom(first, yield) {
				return false
			}
		}
		return true
	}
	for row := 0; n.leaf != nil && row < n.leaf.rows(); row++ {
		if tenant := n.leaf.tenant(row); tenant >= first && !yield(tenant, n.leaf.group(row)) {
			return false
		}
	}
	return true
}
