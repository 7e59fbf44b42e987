package detector

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// The first claimant's view is stuck, or it has stopped claiming, so it would never take its turn.
func TestClaimantThatCannotTakeItsTurnHoldsUpTheNextOnlyForAWhile(t *testing.T) {
	const epoch ids.Epoch = 5
	for _, keepsClaiming := range []bool{true, false} {
		began := clock.Instant(time.Hour)
		j, line := New(0).At(began, catalog.New()), &claimLine{epoch: epoch}
		line.join(j.now, "first", epoch-1)
		for slices.ContainsFunc(line.join(j.now, "next", epoch), func(c claimant) bool { return c.stillClaims(j.now, 0) }) && j.now.Sub(began) < time.Minute {
			j.now = j.now.Add(100 * time.Millisecond)
			if keepsClaiming {
				line.join(j.now, "first", epoch-1)
			}
		}
		if waited := j.now.Sub(began); waited < claimGap || waited > turnLimit+claimGap {
			t.Errorf("behind a claimant that keeps claiming (%t), the next waited %v", keepsClaiming, waited)
		}
	}
}
