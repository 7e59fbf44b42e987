package highwater

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestCallThatEndsLateLowersNoMark(t *testing.T) {
	var marks Marks
	marks.Put(1, Mark{}, Mark{Value: 20})
	marks.Put(1, Mark{}, Mark{Value: 10})
	if got := marks.Get(1).Value; got != 20 {
		t.Errorf("the mark is %d; want 20", got)
	}
}

func TestMemoryIsBoundedAndHoldsTheTenantsThatWereServedLast(t *testing.T) {
	const documented = 250_000
	var marks Marks
	for tenant := range ids.TenantID(5 * documented) {
		marks.Put(tenant, Mark{}, Mark{Value: 1})
		if tenant >= documented && marks.Get(tenant-documented).Value != 1 {
			t.Fatalf("tenant %d was forgotten by the time of tenant %d", tenant-documented, tenant)
		}
	}
	if held := len(marks.newer) + len(marks.older); held > 530_000 {
		t.Errorf("%d marks are held", held)
	}
}
