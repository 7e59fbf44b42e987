package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// hideAllServersButOne cuts eight servers of nine off from all other servers, and from the scenario's clients. Four more
// clients, of the given kind, reach every server and ask for a very busy tenant. Each hidden server that leads its group
// stalls. Once the healthy server has the group it can serve everybody, and so must keep it.
func hideAllServersButOne(t *testing.T, kind client.Config) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers, s.Busy = 9, server.Busy{Rate: 1, Clients: 1} })
	healthy, ordinary := s.At[s.Group(1).Members[2]], slices.Clone(s.Clients)
	for range 4 {
		m := s.NewClient()
		kind.Store, kind.Rand = m.StoreFlag, s.NewRand()
		m.Process.(*sim.ClientShell).Core = client.New(kind)
		var keepAsking func()
		keepAsking = func() {
			m.Call(1, 1, time.Second)
			s.After(s.About(40*sim.Milli), keepAsking)
		}
		keepAsking()
	}
	s.Run(2 * time.Second)
	s.Cut(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != healthy }), slices.Concat(ordinary, s.Servers))
	for began := s.Now(); s.Primary(1) != healthy; s.Run(10 * sim.Milli) {
		s.Expect(s.Now()-began < sim.RecoveryLimit, "the healthy server has not got the group")
		if primary := s.Primary(1); primary != nil && !primary.Paused {
			primary.Pause()
		}
	}
	taken := s.Await(2*sim.RecoveryLimit, func() bool { return s.Primary(1) != healthy })
	s.Expect(!taken, "the group was taken from the one primary that every client reaches")
}

// These clients are configured as a store member's is, in agent.Forwarder.
func TestRequestsThatMembersForwardTakeNoGroupFromTheOneHealthyPrimary(t *testing.T) {
	hideAllServersButOne(t, client.Config{StreamsOnly: true, IgnoresForwarders: true})
}

// A client that was sent to a server, as to a forwarder, has not tried the primary in vain.
func TestHiddenForwarderTakesNoGroupFromTheOneHealthyPrimary(t *testing.T) {
	hideAllServersButOne(t, client.Config{})
}
