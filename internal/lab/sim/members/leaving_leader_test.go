package members

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Entries are on their way when the removal first comes, so at each repeat another member may be furthest along. If two were
// told to take over they could split the vote, and each new term waits out the leases again.
func TestLeaderThatIsRemovedHandsOverInOneElectionThoughTheCommandIsRepeated(t *testing.T) {
	for variant := range uint64(12) {
		t.Run("", func(t *testing.T) {
			s := scene.NewScenario(t, func(setup *sim.Setup) {
				setup.Seed += variant << 32
				setup.Members, setup.Latency, setup.Sync = 5, 4*sim.Milli, 5*sim.Milli
			})
			s.Run(500 * sim.Milli)
			leader, term := s.Leader(), s.Catalog().Applied.Term
			for range 40 {
				s.Begin(catalog.Operation{Kind: catalog.Pause})
				s.Run(sim.Milli)
			}
			removal := s.Named(scene.RemoveMember(leader))
			for range 100 {
				s.Begin(removal)
				s.Run(sim.Milli / 4)
			}
			s.Until("a later term has an entry", func() bool { return s.Catalog().Applied.Term > term })
			s.Expect(s.Catalog().Applied.Term == term+1, "that took %d elections", s.Catalog().Applied.Term-term)
			s.Perform(removal)
		})
	}
}
