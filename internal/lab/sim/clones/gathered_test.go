package clones

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Both clones make an offer before either's next routine round. Under the odd seeds the original has been answered by then.
func TestClonesWhoseRoundsAreGatheredRepeatNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithGathering, scene.WithLease(lease.Max), func(s *sim.Setup) { s.Seed += seed })
			old, process, first, second := restorablePrimary(s)
			s.GathererOf(first, 2)
			s.Run(5 * sim.Milli)
			process.taken = old.Clock()
			process.kernel.Seed(s.Rand.Uint64(), 0)
			old.Process = &twins{process, &sim.TimestampServer{Machine: old, Server: process.snapshot}, second, s.Now()}

			one := first.Call(2, 4096, sim.RecoveryLimit)
			s.Run(time.Duration(seed%2) * 3 * sim.Milli)
			other := second.Call(2, 4096, sim.RecoveryLimit)
			s.Run(time.Second)
			s.Until("a call ends", func() bool { return one.Ended || other.Ended })
		})
	}
}
