package failover

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A long lease rides out stalls, but a new process at the primary's address shows that the old one has not merely stalled.
func TestPrimaryThatIsRestartedDoesNotCostALongLease(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max))
	primary, began := s.Primary(2), s.Now()
	s.Expect(scene.LeaseOf(primary) == lease.Max, "the primary has a lease of %v", scene.LeaseOf(primary))
	primary.Kill()
	primary.Start()
	s.Get(s.Clients[0], 2)
	s.Expect(s.Now()-began < lease.TroubleCap, "service took %v", s.Now()-began)
}
