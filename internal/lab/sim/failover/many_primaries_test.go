package failover

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The clients have no call at any living server, so no reply tells them of the failover. They once spent every token on the dead.
func TestClientThatWaitsOnlyForManyDeadPrimariesSoonFindsTheirSuccessors(t *testing.T) {
	t.Parallel()
	for _, servers := range []int{30, 120} {
		t.Run(fmt.Sprint(servers, " servers"), func(t *testing.T) {
			t.Parallel()
			size := sim.Size{Servers: servers, Groups: 2 * servers, Tenants: 2 * servers, Clients: 10}
			s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: 400 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
			s.Form()
			s.Served()
			s.Run(3 * time.Second)
			lost := map[*sim.Machine]ids.TenantID{}
			for tenant := range ids.TenantID(size.Tenants) {
				if primary := s.Primary(tenant + 1); primary.Index%3 == 0 {
					lost[primary] = tenant + 1
				}
			}
			var calls []*sim.Call
			for _, m := range sim.Where(s.Servers, func(m *sim.Machine) bool { return lost[m] != 0 }) {
				m.PowerOff()
				for _, client := range s.Clients {
					calls = append(calls, client.Call(lost[m], 1, sim.RecoveryLimit))
				}
			}
			s.Until("all have successors", func() bool {
				return len(sim.Where(s.Servers, func(m *sim.Machine) bool { return lost[m] != 0 && s.Catalog().Leads(m.Address) > 0 })) == 0
			})
			replaced := s.Now()
			s.Run(sim.RecoveryLimit)
			var last time.Duration
			for _, call := range calls {
				s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
				last = max(last, call.Received)
			}
			t.Logf("the last call ended %v after the failover", last-replaced)
			s.Expect(last-replaced < 300*sim.Milli, "the last call ended %v after the failover", last-replaced)
		})
	}
}
