package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Nothing fails here, and no server is worse than another. Commands change the catalog, which each hears of late.
func TestServersThatAreAllFarFromTheStoreAreNotRevokedInTurn(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It fails under about half of the seeds, the default among them.
	s := newScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 3 })
	withBalancer(s)
	s.disturbBoth(s.Servers, s.Members, Noise{Lag: 1200 * ms})
	s.Run(20 * time.Second)
	before := s.Catalog().History.Count
	for range 10 {
		s.begin(s.advance(1, time.Second))
		s.Run(6100 * ms)
	}
	revoked := 0
	for _, event := range s.Catalog().History.Events() {
		if event.Number > before && event.Failover != nil && strings.Contains(event.Reason, "far worse than the others") {
			revoked++
		}
	}
	s.expect(revoked == 0, "equally far servers were revoked as worse than the others %d times", revoked)
	s.servedThroughout(s.NewClient(), time.Minute)
}
