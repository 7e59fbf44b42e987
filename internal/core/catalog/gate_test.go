package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestCatalogThatDoesNotKnowItsTenantsSaysSo(t *testing.T) {
	const present, coming, absent = 2, 50, 51
	empty, withholding, arriving := formed(t, ""), small(t), small(t)
	withholding.Cells.Withholding = true
	arriving.Cells.Due.Put([]ids.TenantID{coming}, 1)
	for name, state := range map[string]struct {
		*fixture
		knows map[ids.TenantID]bool // Zero stands for all.
	}{
		"serving":     {small(t), map[ids.TenantID]bool{0: true, present: true, coming: true, absent: true}},
		"empty":       {empty, nil},
		"withholding": {withholding, nil},
		"arriving":    {arriving, map[ids.TenantID]bool{present: true, absent: true}},
	} {
		for _, tenant := range []ids.TenantID{0, present, coming, absent} {
			if err := state.CheckKnows(tenant); (err == nil) != state.knows[tenant] || err != nil && err.Final() {
				t.Errorf("%s, asked about tenant %d: %+v", name, tenant, err)
			}
		}
		if err := state.CheckMayJudge(create(0, absent)); (err == nil) != state.knows[absent] {
			t.Errorf("%s, asked to create a tenant: %+v", name, err)
		}
		for _, kind := range []Kind{Init, Stage, Restore, AddCell, RemoveCell, AddMember, Drain, RevokeKeys, Finalize} {
			if err := state.CheckMayJudge(Operation{Kind: kind}); err != nil {
				t.Errorf("%s, asked for %s: %v", name, kind, err)
			}
		}
	}
}
