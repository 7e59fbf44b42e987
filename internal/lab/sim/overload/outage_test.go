package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Calls pile up for as long as the store is down. The clients' retries once grew with them, and kept the servers down too.
func TestCallsThatWaitedOutALongOutageAreAnsweredSoonAndDeposeNobody(t *testing.T) {
	t.Parallel()
	const callsPerClient, outage = 100, 5 * time.Minute
	size := sim.Size{Servers: 6, Groups: 60, Tenants: 1200, Clients: 20}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: 1, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli, Sync: sim.Milli}), T: t}
	s.Form()
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	callAll := func(timeout time.Duration) (calls []*sim.Call) {
		for i, client := range s.Clients {
			for j := range callsPerClient {
				calls = append(calls, client.Call(ids.TenantID(1+(i*37+j*11)%size.Tenants), 1, timeout))
			}
		}
		return calls
	}
	callAll(sim.RecoveryLimit)
	s.Run(time.Second)
	for _, m := range append(s.Members[:len(s.Members):len(s.Members)], s.Servers...) {
		m.Limit(sim.Capacity{Messages: 2000, Queue: time.Second})
	}

	scene.Each(s.Members, (*sim.Machine).PowerOff)
	s.Run(time.Second)
	calls := callAll(outage + sim.RecoveryLimit)
	s.Run(outage)
	scene.Each(s.Members, (*sim.Machine).Start)
	returned, era := s.Now(), s.Catalog().Era
	s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.AllRegister(s.Catalog().Applied.Revision)
	s.Run(100 * sim.Milli)
	changed := s.Catalog().Changed
	s.Run(sim.RecoveryLimit)

	var last time.Duration
	for _, call := range calls {
		s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		last = max(last, call.Received-returned)
	}
	t.Logf("the last answer came %v after the store's return", last)
	s.Expect(last < 3*time.Second, "the last answer came %v after the store's return", last)
	s.Expect(s.Catalog().Changed == changed, "a server or a group has changed since the restart")
	s.Expect(s.Verdict() == nil, "%v", s.Verdict())
}
