package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Every server always has a request waiting, and the store is near, so only the servers' own pace limits their rounds.
// Each member can answer 50,000 renewals a second, which is about half of what a real one can.
func TestBusyFleetKeepsItsLeasesAndItsShareOfRenewals(t *testing.T) {
	const capacity, bound, length = 50_000, 42_000, 2 * time.Second
	t.Parallel()
	for _, servers := range []int{60, 600} {
		t.Run(fmt.Sprint(servers, " servers"), func(t *testing.T) {
			if servers > 60 && testing.Short() {
				t.Skip("a long test")
			}
			t.Parallel()
			size := sim.Size{Servers: servers, Groups: servers, Tenants: servers, Clients: 10}
			s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Latency: 50 * sim.Us, Sync: sim.Milli}), T: t}
			s.Form()
			s.Run(time.Second)
			calls := make([]*sim.Call, servers)
			keepBusy := func(d time.Duration, check func(*sim.Machine)) {
				for end := s.Now() + d; s.Now() < end; s.Run(200 * sim.Us) {
					for i, call := range calls {
						if call == nil || call.Ended {
							s.Expect(call == nil || call.Outcome == history.Issued, "not served: %v", call)
							calls[i] = s.Clients[i%len(s.Clients)].Call(ids.TenantID(1+i), 1, sim.RecoveryLimit)
							check(s.Primary(ids.TenantID(1 + i)))
						}
					}
				}
			}
			keepBusy(time.Second, func(*sim.Machine) {})

			changed, renewals := s.Catalog().Changed, map[*sim.Machine]int{}
			for _, member := range s.Members {
				member.Limit(sim.Capacity{Messages: capacity, Queue: 10 * sim.Milli, Arrivals: true})
				s.Disturb(s.Servers, []*sim.Machine{member}, sim.Noise{Only: func(m *msg.Message) bool {
					if m != nil && m.Renew != nil {
						renewals[member]++
					}
					return false
				}})
			}
			keepBusy(length, func(m *sim.Machine) {
				s.Expect(m.Process.(*sim.TimestampServer).Ready(m.Clock()) == nil, "%v has lost its lease", m)
			})
			s.Expect(s.Catalog().Changed == changed, "a server or a group has changed")
			for _, member := range s.Members {
				rate := renewals[member] / int(length/time.Second)
				s.Expect(rate <= bound, "%v got %d renewals a second", member, rate)
				s.Expect(rate > bound*3/4, "%v got only %d renewals a second, so the scenario has missed its point", member, rate)
			}
			s.Expect(s.Verdict() == nil, "%v", s.Verdict())
		})
	}
}
