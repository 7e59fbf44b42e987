package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/trail"
)

func TestFounderStaysUnknownThroughLaterRestoresOnlyIfItWas(t *testing.T) {
	for _, unknown := range []bool{false, true} {
		s := small(t)
		b := s.backup()
		if unknown { // As after a restore below version 4.
			b.RestoredFrom = trail.BackupID{Cluster: 9, At: ids.Position{Term: 1}}
		}
		for generation := range 3 {
			s = s.restoredAfter(b)
			if s.FounderUnknown() != unknown {
				t.Errorf("in generation %d, FounderUnknown is %v", generation, !unknown)
			}
			b = s.backup()
		}
	}
}
