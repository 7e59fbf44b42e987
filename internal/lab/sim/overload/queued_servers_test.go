package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// queueAt delays all that reaches some servers, except for their grants.
func queueAt(s scene.Scenario, servers []*sim.Machine, wait time.Duration) (drain func()) {
	return s.Disturb(s.Others(), servers, sim.Noise{Lag: wait, Only: func(m *msg.Message) bool { return m == nil || !m.AboutLease() }})
}

func TestServersThatAllHaveQueuesDoNotClaimEachOthersGroups(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(12))
	s.Run(2 * time.Second)
	s.After(3*time.Second, queueAt(s, s.Servers, 600*sim.Milli))
	s.Run(5 * time.Second)
	for _, m := range s.Servers {
		s.Expect(s.Catalog().Servers[m.Address].Flaps == 0, "%v was taken for failed", m)
	}
}

func TestFirstServerToRegisterAfterARestartDoesNotGetEveryGroup(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(12))
	first := s.Servers[0]
	before := s.Catalog().Leads(first.Address)
	drain := queueAt(s, s.Servers[1:], 500*sim.Milli)
	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members, (*sim.Machine).Start)
	gained := s.Await(5*time.Second, func() bool { return s.Catalog().Leads(first.Address) > before })
	s.Expect(!gained, "it led %d groups, and now leads %d", before, s.Catalog().Leads(first.Address))
	drain()
	s.Served()
}
