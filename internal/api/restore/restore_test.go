package restore

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/store"
)

func TestAdviceAllowsForWhatALaterRestoreAdds(t *testing.T) {
	const quarter = stamp.Max / 4
	for _, c := range []struct {
		after, leastOffset stamp.Timestamp
		warns              bool
	}{
		{3 * quarter, 0, false},
		{2 * quarter, quarter, false},
		{3 * quarter, quarter, true},
		{stamp.Max - stamp.Second, 0, true},
		{5 * quarter, stamp.Max + 1, true},
	} {
		if advice := adviceAfter(Advances{Any: c.after}, c.leastOffset, true); strings.Contains(advice, "keep this file") != c.warns {
			t.Errorf("with a least offset of %d, the advice is: %s", c.leastOffset, advice)
		}
	}
}

func TestRestoreLooksForTheOldClusterAsOftenAsItsMembersWill(t *testing.T) {
	if admin.LookInterval != store.SupersedeInterval {
		t.Errorf("it looks every %v; want %v", admin.LookInterval, store.SupersedeInterval)
	}
}
