package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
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
			size := Size{Servers: servers, Groups: servers, Tenants: servers, Clients: 10}
			s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 4, Zones: 3, Latency: 50 * us, Sync: ms}), t}
			s.Form()
			s.Run(time.Second)
			calls := make([]*Call, servers)
			keepBusy := func(d time.Duration, check func(*Machine)) {
				for end := s.now + d; s.now < end; s.Run(200 * us) {
					for i, call := range calls {
						if call == nil || call.Ended {
							s.expect(call == nil || call.Outcome == history.Issued, "not served: %v", call)
							calls[i] = s.Clients[i%len(s.Clients)].Call(ids.TenantID(1+i), 1, recoveryLimit)
							check(s.Primary(ids.TenantID(1 + i)))
						}
					}
				}
			}
			keepBusy(time.Second, func(*Machine) {})

			changed, renewals := s.Catalog().Changed, map[*Machine]int{}
			for _, member := range s.Members {
				member.Limit(Capacity{Messages: capacity, Queue: 10 * ms, Arrivals: true})
				s.Disturb(s.Servers, []*Machine{member}, Noise{Only: func(m *msg.Message) bool {
					if m != nil && m.Renew != nil {
						renewals[member]++
					}
					return false
				}})
			}
			keepBusy(length, func(m *Machine) {
				s.expect(m.process.(*timestampServer).Ready(m.clock()) == nil, "%v has lost its lease", m)
			})
			s.expect(s.Catalog().Changed == changed, "a server or a group has changed")
			for _, member := range s.Members {
				rate := renewals[member] / int(length/time.Second)
				s.expect(rate <= bound, "%v got %d renewals a second", member, rate)
				s.expect(rate > bound*3/4, "%v got only %d renewals a second, so the scenario has missed its point", member, rate)
			}
			s.expect(s.Verdict() == nil, "%v", s.Verdict())
		})
	}
}
