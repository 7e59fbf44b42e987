package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

// Calls pile up for as long as the store is down. The clients' retries once grew with them, and kept the servers down too.
func TestCallsThatWaitedOutALongOutageAreAnsweredSoonAndDeposeNobody(t *testing.T) {
	t.Parallel()
	const callsPerClient, outage = 100, 5 * time.Minute
	size := Size{Servers: 6, Groups: 60, Tenants: 1200, Clients: 20}
	s := scenario{NewWorld(Setup{Size: size, Seed: 1, Members: 4, Zones: 3, Lease: 250 * ms, Latency: ms, Sync: ms}), t}
	s.Form()
	s.do(catalog.Operation{Kind: catalog.Pause})
	callAll := func(timeout time.Duration) (calls []*Call) {
		for i, client := range s.Clients {
			for j := range callsPerClient {
				calls = append(calls, client.Call(ids.TenantID(1+(i*37+j*11)%size.Tenants), 1, timeout))
			}
		}
		return calls
	}
	callAll(recoveryLimit)
	s.Run(time.Second)
	for _, m := range append(s.Members[:len(s.Members):len(s.Members)], s.Servers...) {
		m.Limit(Capacity{Messages: 2000, Queue: time.Second})
	}

	each(s.Members, (*Machine).PowerOff)
	s.Run(time.Second)
	calls := callAll(outage + recoveryLimit)
	s.Run(outage)
	each(s.Members, (*Machine).Start)
	returned, era := s.now, s.Catalog().Era
	s.until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.allRegister(s.Catalog().Applied.Revision)
	s.Run(100 * ms)
	changed := s.Catalog().Changed
	s.Run(recoveryLimit)

	var last time.Duration
	for _, call := range calls {
		s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		last = max(last, call.Received-returned)
	}
	t.Logf("the last answer came %v after the store's return", last)
	s.expect(last < 3*time.Second, "the last answer came %v after the store's return", last)
	s.expect(s.Catalog().Changed == changed, "a server or a group has changed since the restart")
	s.expect(s.Verdict() == nil, "%v", s.Verdict())
}
