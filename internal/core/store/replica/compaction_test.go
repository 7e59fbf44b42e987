package replica

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Nothing in these entries says how long they take.
func TestLogIsCompactedOnceItsEntriesHaveTakenASecond(t *testing.T) {
	s := newStore(t)
	slow, quick := s.running[addresses[0]], s.running[addresses[1]]
	for p, perEntry := range map[*process]time.Duration{slow: 100 * time.Millisecond, quick: time.Millisecond} {
		var now clock.Instant
		p.log.Clock = func() clock.Instant { now = now.Add(perEntry); return now }
	}
	toReplay := func(p *process) int { return int(p.catalog.Applied.Revision - p.log.SnapshotRevision()) }
	for range 100 {
		for _, address := range addresses {
			s.running[address].propose(catalog.Command{})
		}
		s.step()
	}
	if toReplay(slow) > 15 || toReplay(quick) < 90 {
		t.Errorf("a restart would replay %d slow entries, or %d quick ones", toReplay(slow), toReplay(quick))
	}
}
