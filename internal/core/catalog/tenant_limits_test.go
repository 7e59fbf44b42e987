package catalog

import (
	"maps"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

func limit(rates view.Rates, tenants ...ids.TenantID) Operation {
	return Operation{Kind: Limit, Tenants: tenants, Rates: rates}
}

func TestLimitLastsUntilItIsRemovedOrItsTenantIsDeleted(t *testing.T) {
	s, rates := small(t), view.Rates{Requests: 10, Values: 500}
	followed := view.New()
	followed.Follow(s.Whole())
	s.apply = func(at ids.Position, cmd *Command) Result {
		result := s.applyAndVerify(at, cmd)
		if result.Delta != nil {
			followed.Follow(result.Delta)
		}
		return result
	}
	s.refuses(limit(rates, 99), "there is no tenant 99")
	s.do(limit(rates, 1, 2, 3, 4))
	s.do(move(2, 1))
	s.do(merge(3, 2))
	s.do(limit(view.Rates{}, 3))
	s.do(remove(4))
	s.do(create(0, 4))
	s.newEra()

	backup, _ := s.Backup()
	for name, got := range map[string]map[ids.TenantID]view.Rates{
		"the catalog": s.Limits, "a server's view": followed.Limits,
		"a snapshot": assert.Must(Load(s.Snapshot())).Limits, "a restored cluster": Restored(t, backup).Limits,
	} {
		if want := (map[ids.TenantID]view.Rates{1: rates, 2: rates}); !maps.Equal(got, want) {
			t.Errorf("%s has the limits %v; want %v", name, got, want)
		}
	}
}
