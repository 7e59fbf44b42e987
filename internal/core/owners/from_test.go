package owners

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestFromBeginsAtAnyTenantAndStopsWhenAsked(t *testing.T) {
	var rows []Row
	for tenant := ids.TenantID(10); tenant <= 300_000; tenant += 10 {
		rows = append(rows, Row{tenant, ids.GroupID(tenant + 1)})
	}
	table := Table{}.With(rows)
	for _, first := range []ids.TenantID{0, 10, 11, 2560, 2561, 99_999, 299_000, 300_000, 300_001} {
		next := max(10, (first+9)/10*10)
		want := min(next+10_000, 300_010)
		for tenant, group := range table.From(first) {
			if tenant != next || group != ids.GroupID(tenant+1) {
				t.Fatalf("From(%d) yielded tenant %d in group %d; want tenant %d", first, tenant, group, next)
			}
			next += 10
			if next == want {
				break
			}
		}
		if next != want {
			t.Errorf("From(%d) ended before tenant %d", first, next)
		}
	}
}
