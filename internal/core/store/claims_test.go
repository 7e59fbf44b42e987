package store

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// The first claimant's view is stuck, or it has stopped claiming, so it would never take its turn.
func TestClaimantThatCannotTakeItsTurnHoldsUpTheNextOnlyForAWhile(t *testing.T) {
	const epoch ids.Epoch = 5
	for _, keepsClaiming := range []bool{true, false} {
		began := clock.Instant(time.Hour)
		m, line := &Member{now: began}, &claimLine{epoch: epoch}
		line.join(m.now, "first", epoch-1)
		for slices.ContainsFunc(line.join(m.now, "next", epoch), m.stillClaims) && m.now.Sub(began) < time.Minute {
			m.now = m.now.Add(100 * time.Millisecond)
			if keepsClaiming {
				line.join(m.now, "first", epoch-1)
			}
		}
		if waited := m.now.Sub(began); waited < claimGap || waited > turnLimit+claimGap {
			t.Errorf("behind a claimant that keeps claiming (%t), the next waited %v", keepsClaiming, waited)
		}
	}
}
