package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The client asks for its whole backlog in one request. Each debt makes a larger backlog, and so a longer debt.
func TestBurstOverALimitDoesNotStopItsTenantForLong(t *testing.T) {
	if knownbug.Expect(t, `the tenant got nothing for 10 s`) {
		return
	}
	s := scene.NewScenario(t)
	s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{1}, Rates: catalog.Rates{Values: 100}})
	served := s.Now()
	for end := s.Now() + 40*time.Second; s.Now() < end; s.Run(2500 * sim.Us) {
		s.Clients[0].Call(1, 1, sim.RecoveryLimit).Then = func(call *sim.Call) {
			if call.Outcome == history.Issued {
				served = s.Now()
			}
		}
		s.Expect(s.Now()-served < sim.RecoveryLimit, "the tenant got nothing for 10 s")
	}
}
