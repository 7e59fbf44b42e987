package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
)

// Each client asks each server twice a second, so calls have little to share, and each server's port is over 80% busy.
// A doubled load once left the ports full for good: retries and copies crowded out the grants, servers without
// leases answered nobody, and that brought more retries. A port with a short queue shows loss but hardly any delay.
func TestOverloadOfManyQuietClientsEndsWithItsCause(t *testing.T) {
	const callsPerClient, tenantsPerClient, packetsPerServer = 12, 10, 850
	for _, queuedPackets := range []time.Duration{8, 42} {
		t.Run(fmt.Sprintf("a queue of %d packets", queuedPackets), func(t *testing.T) {
			t.Parallel()
			size := Size{Servers: 6, Groups: 120, Tenants: 2400, Clients: 300}
			s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 3, Zones: 3, Lease: 250 * ms, Latency: ms / 10, Sync: ms}), t}
			s.Form()
			var tenants []ids.TenantID
			for range size.Clients * tenantsPerClient {
				tenants = append(tenants, ids.TenantID(1+s.rand.IntN(size.Tenants)))
			}
			offer := func(d time.Duration, load int) (calls []*Call) {
				gap := float64(time.Second) / float64(load*callsPerClient*size.Clients)
				for end := s.now + d; s.now < end; s.Run(time.Duration(s.rand.ExpFloat64() * gap)) {
					i := s.rand.IntN(len(tenants))
					calls = append(calls, s.Clients[i/tenantsPerClient].Call(tenants[i], 1, recoveryLimit))
				}
				return calls
			}
			offer(6*time.Second, 1) // The clients learn their routes.
			queue := queuedPackets * time.Second / packetsPerServer
			for _, m := range s.Servers {
				m.Limit(Capacity{Messages: packetsPerServer, Queue: queue, Arrivals: true})
			}

			during := offer(10*time.Second, 2)
			after := offer(recoveryLimit, 1)
			last := offer(2*time.Second, 1)
			s.Run(recoveryLimit)

			for _, call := range slices.Concat(during, after, last) {
				s.expect(call.Outcome == history.Issued, "not served within the promise: %v", call.Call)
			}
			held := where(last, func(call *Call) bool { return call.Wait() >= queue })
			s.expect(len(held) < len(last)/4, "%d of %d calls still meet a full queue", len(held), len(last))
			s.expect(s.Verdict() == nil, "%v", s.Verdict())
		})
	}
}
