package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/owners"
)

// BenchmarkLoad times what a member does with its snapshot before it can take part in a restart.
func BenchmarkLoad(b *testing.B) {
	initial := func(groups, tenants uint64) *Catalog {
		s := formed(b, "a", "b", "c", "a", "b", "c", "a", "b", "c")
		s.apply = s.Apply
		s.do(Operation{Kind: Init, Initial: Initial{Groups: groups, Tenants: tenants}})
		return s.Catalog
	}
	load := func(b *testing.B, snapshot []byte) {
		for b.Loop() {
			assert.Must(Load(snapshot))
		}
		b.ReportMetric(float64(len(snapshot))/1e6, "MB")
	}
	b.Run("100,000 groups", func(b *testing.B) { load(b, initial(100_000, 20_000_000).Snapshot()) })
	b.Run("10 million random IDs", func(b *testing.B) {
		c, rows := initial(20_000, 20_000), make([]owners.Row, 10_000_000)
		for i := range rows {
			rows[i] = owners.Row{Tenant: ids.TenantID(rand.Uint64() | 1), Group: ids.GroupID(1 + rand.IntN(20_000))}
		}
		c.Owners = c.Owners.With(rows)
		load(b, c.Snapshot())
	})
}
