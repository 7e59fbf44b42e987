package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A client that is told "unknown" gives up. So a new store lets it wait until the operator has restored the backup.
func TestStoreThatAwaitsARestoreCallsNoTenantUnknown(t *testing.T) {
	t.Parallel()
	size := sim.Size{Servers: 2, Groups: 1, Tenants: 2, Clients: 1}
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Restored: time.Second, Latency: sim.Milli, Sync: sim.Milli}), T: t}
	call := s.Clients[0].Call(2, 1, sim.NoTimeout)
	s.Until("the store has a leader", func() bool { return s.Leader() != nil })
	s.Run(5 * time.Second)
	// Another rule turns away clients that lack the cluster's ID, and another needs a server.
	named := s.AddMachine("named", sim.StartClient)
	named.ClusterFlag = s.Leader().Member().Cluster()
	named.Start()
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	s.Run(10 * time.Second)
	namedCall := named.Call(2, 1, sim.NoTimeout)
	s.Run(5 * time.Second)
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Form()
	s.Until("the calls end", func() bool { return call.Ended && namedCall.Ended })
	s.Expect(call.Outcome == history.Issued && namedCall.Outcome == history.Issued, "not served: %v, %v", call.Call, namedCall.Call)
}

// Another cluster has taken the other addresses on a wiped member's command line, and answers a second before its own does.
// The store then needs that member.
func TestEmptyMemberJoinsItsOwnClusterThoughAnotherAnswersFirst(t *testing.T) {
	s := scene.NewScenario(t)
	kept, taken := s.Members[0], slices.Clone(s.Members[1:])
	scene.Each(taken, s.Replace)
	strays := s.FormStrayCluster(taken)
	s.Until("the other cluster has formed", func() bool { return strays[0].Member().Ready() == nil })

	others := sim.Where(s.Members, func(m *sim.Machine) bool { return m != kept })
	s.After(time.Second, s.Cut([]*sim.Machine{kept}, others))
	kept.SwapDisk(nil)
	kept.Start()
	s.Run(5 * time.Second)
	others[0].PowerOff()
	s.Served()
}
