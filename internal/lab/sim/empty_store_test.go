package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

// A client that is told "unknown" gives up. So a new store lets it wait until the operator has restored the backup.
func TestStoreThatAwaitsARestoreCallsNoTenantUnknown(t *testing.T) {
	t.Parallel()
	size := Size{Servers: 2, Groups: 1, Tenants: 2, Clients: 1}
	s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 4, Restored: time.Second, Latency: ms, Sync: ms}), t}
	call := s.Clients[0].Call(2, 1, noTimeout)
	s.until("the store has a leader", func() bool { return s.Leader() != nil })
	s.Run(5 * time.Second)
	s.Form()
	s.until("the call ends", func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}

// Another cluster has taken the other addresses on a wiped member's command line, and answers a second before its own does.
// The store then needs that member.
func TestEmptyMemberJoinsItsOwnClusterThoughAnotherAnswersFirst(t *testing.T) {
	s := newScenario(t)
	kept, taken := s.Members[0], slices.Clone(s.Members[1:])
	each(taken, s.replace)
	strays := s.formStrayCluster(taken)
	s.until("the other cluster has formed", func() bool { return strays[0].member().Ready() == nil })

	others := where(s.Members, func(m *Machine) bool { return m != kept })
	s.After(time.Second, s.Cut([]*Machine{kept}, others))
	kept.SwapDisk(nil)
	kept.Start()
	s.Run(5 * time.Second)
	others[0].PowerOff()
	s.served()
}
