package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// Members take their room by these bounds, and the leader refuses commands by them. Large, scattered IDs take the most bytes.
func TestNoSnapshotOutgrowsItsBounds(t *testing.T) {
	s, random := small(t), rand.New(rand.NewPCG(1, 2))
	for round := range uint64(3) {
		var tenants []ids.TenantID
		for range 2000 {
			tenants = append(tenants, ids.TenantID(1<<40+random.Uint64N(1<<52)))
		}
		slices.Sort(tenants)
		for i, op := range []Operation{
			create(2, tenants...), create(2, tenants...), move(3, tenants...), remove(tenants[:1000]...),
			{Kind: Advance, Tenants: tenants[1000:], To: dawn + hour}, {Kind: Limit, Tenants: tenants[1000:], Rates: view.Rates{Requests: 1e6, Values: 1e9}},
		} {
			op.ID = 1000 + 10*round + uint64(i)
			foreseen := s.SnapshotBound() + op.GrowthBound()
			s.do(op)
			if size, bound := len(s.Snapshot()), s.SnapshotBound(); size > min(bound, foreseen) || bound > 3*size {
				t.Errorf("after a %s, the snapshot has %d bytes; its bound was %d beforehand, and is %d", op.Kind, size, foreseen, bound)
			}
		}
	}
}
