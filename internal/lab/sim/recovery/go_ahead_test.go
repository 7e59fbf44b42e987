package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A go-ahead can be late, or wait in the queue behind an entry that is under way. Its command may die meanwhile.
func TestLeaderProposesNoRestoreAfterItsGoAheadHasExpired(t *testing.T) {
	s := scene.NewStory(t, func(setup *sim.Setup) { setup.Restored = time.Hour })
	leader, op := s.Leader(), s.InitOperation()
	leader.Perform(func(now clock.Instant) {
		op.GoAheadUntil = now
		err := leader.Member().Submit(now, 1<<40, op)
		s.Expect(errors.Is(err, store.ErrGoAheadExpired), "a late go-ahead got %v", err)
		op.GoAheadUntil = now.Add(time.Microsecond)
	})
	var proposed bool
	s.Submit(catalog.Operation{Kind: catalog.Stage}, func(catalog.Outcome) {})
	s.Submit(op, func(o catalog.Outcome) { proposed = o.Err == nil })
	s.Run(5 * time.Second)
	s.Expect(!proposed, "the restore left the queue after its go-ahead had expired")
}
