package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Release 0.2.0 lets a log hold 16,000 such commands. This build would have compacted them away.
func TestLongestLogOfAnEarlierReleaseIsReplayedInTime(t *testing.T) {
	knownbug.OnlyOnRequest(t) // O173. A quick machine passes.
	s := formed(t, "a", "b", "c")
	s.apply = s.Apply
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 1, Tenants: 230_000}})
	began := time.Now()
	for tenant := range ids.TenantID(16_000) {
		s.ask(create(1, 1<<40+tenant))
	}
	if took := time.Since(began); took > 10*time.Second || s.GroupOf(1<<40+15_999) == nil {
		t.Errorf("the commands took %v, and the last put its tenant in %v", took, s.GroupOf(1<<40+15_999))
	}
}
