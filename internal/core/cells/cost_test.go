package cells_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// BenchmarkEmptyingACell is all that one member of each cell applies while 100,000 tenants move.
func BenchmarkEmptyingACell(b *testing.B) {
	const tenants = 100_000
	all := make([]ids.TenantID, tenants)
	for i := range all {
		all[i] = ids.TenantID(i + 1)
	}
	for b.Loop() {
		w := newWorldOf(b, catalog.Initial{Groups: 400, Tenants: tenants + 1000}, []stamp.Timestamp{0, 0}).linkAll()
		from, to := w.cells[0], w.cells[1]
		from.must(offer("b", all...))
		for from.call(to); len(w.mail) > 0; {
			w.deliverAmong(w.cells)
		}
		if to.Owners.Len() != tenants {
			b.Fatalf("%d tenants have moved", to.Owners.Len())
		}
	}
}
