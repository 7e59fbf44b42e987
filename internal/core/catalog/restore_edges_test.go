package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// docs/migration.md, of a delete's bound: "If you lose it, repeat the command; the new bound may be higher, and is as safe."
func TestStoreThatAwaitsARestoreGivesNoBoundThatIsTooLow(t *testing.T) {
	old := small(t)
	issued := old.least(1) + 1
	next := old.successor()
	next.newEra()
	if next.outcome(next.ask(remove(1))).Err != nil {
		return
	}
	if bound := next.BoundOfDeleted([]ids.TenantID{1}); bound < issued {
		t.Errorf("the delete was confirmed, with a bound %d s below a timestamp of the tenant", (issued-bound)/stamp.Second)
	}
}

// Promise 6, although neither Init nor Restore lists the tenants that it makes.
func TestLateDeleteUndoesNoInitOrRestore(t *testing.T) {
	for _, op := range []Operation{{Kind: Init, Initial: Initial{Groups: 4, Tenants: 12}, ID: 2}, {Kind: Restore, Backup: small(t).backup(), ID: 2}} {
		s := formed(t, "", "")
		late := remove(1)
		late.ID, late.Basis = 1, new(s.Applied)
		s.do(op)
		s.insist(late)
		if s.Owners.Of(1) == 0 {
			t.Errorf("a delete from before the %s has removed a tenant that it made", op.Kind)
		}
	}
}
