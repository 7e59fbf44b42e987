package owners

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Limits count a table's bytes, so a shortcut must give the very leaf that older builds make.
func TestCopyingAroundNewRowsGivesWhatPackingWould(t *testing.T) {
	random, copied := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		span, groups := uint64(1)<<(8+random.IntN(55)), uint64(1)<<random.IntN(20)
		draw := func(count int) (rows []Row) {
			for range count {
				rows = append(rows, Row{ids.TenantID(1 + random.Uint64N(span)), ids.GroupID(random.Uint64N(groups + 1))})
			}
			return sortByTenant(rows)
		}
		sameTenant := func(a, b Row) bool { return a.Tenant == b.Tenant }
		old := slices.DeleteFunc(slices.CompactFunc(draw(1+random.IntN(maxRows)), sameTenant), func(r Row) bool { return r.Group == 0 })
		if len(old) == 0 {
			continue
		}
		added := draw(1 + random.IntN(4))
		if longer := pack(old).withNew(added); longer != nil {
			copied++
			if !bytes.Equal(longer, pack(sortByTenant(slices.Concat(old, added)))) || !longer.valid(0) {
				t.Fatalf("adding %v to %v gives %v", added, old, longer.unpack(nil))
			}
		}
	}
	if copied < 5000 {
		t.Errorf("only %d leaves were copied", copied)
	}
}
