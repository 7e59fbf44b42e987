package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

// The standbys are asked for 40,000 timestamps a second, which is three times what one forwarded request for each could bring.
func TestNobodyStarvesWhenABusyPrimaryIsCutOffFromItsClients(t *testing.T) {
	t.Parallel()
	size := Size{Servers: 3, Groups: 1, Tenants: 200, Clients: 800}
	s := scenario{NewWorld(Setup{Size: size, Seed: 1, Members: 3, Zones: 3, Lease: 250 * ms, Latency: 4 * ms, Sync: ms}), t}
	s.Form()
	s.do(catalog.Operation{Kind: catalog.Pause})
	ask := func(d time.Duration) {
		for end := s.now + d; s.now < end; s.Run(ms) {
			for range 40 {
				i := s.rand.IntN(size.Clients)
				s.Clients[i].Call(ids.TenantID(1+(i+s.rand.IntN(5))%size.Tenants), pick[uint32](s.rand, 1, 7), recoveryLimit)
			}
		}
	}
	ask(500 * ms)
	primary := s.Primary(1)
	s.Cut([]*Machine{primary}, s.Clients)
	ask(1500 * ms)
	s.Run(time.Second)

	s.expect(s.Verdict() == nil, "%v", s.Verdict())
	s.expect(s.Primary(1) == primary, "a primary that answers its standbys has lost its group")
	longest := history.LongestWaits(s.judge.calls).Longest()
	s.expect(longest.Wait() <= time.Second, "a caller waited %v: %v", longest.Wait(), longest)
}
