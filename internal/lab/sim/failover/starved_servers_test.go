package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A server that is short of CPU looks healthy while it leads nothing, and then has more room than any other.
func TestServerThatKeepsFailingInheritsNoGroupsThoughTheOthersAreFull(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(198), func(s *sim.Setup) { s.Servers = 6 })
	starved := s.Servers[:2]
	stall := func(m *sim.Machine) {
		incarnation := s.Catalog().Servers[m.Address].Incarnation
		m.Pause()
		s.Until("it is dismissed", func() bool { return s.Catalog().Servers[m.Address].State == view.Dismissed })
		m.Resume()
		s.Until("it registers again", func() bool { return s.Catalog().Servers[m.Address].Incarnation != incarnation })
	}
	for range 3 {
		s.Run(3 * time.Second)
		stall(starved[0])
	}
	s.Run(3 * time.Second)
	stall(starved[1])
	inherited := s.Catalog().Leads(starved[0].Address)
	s.Expect(inherited == 0, "it has inherited %d groups", inherited)
}

// A failover takes several round trips, so at this distance it costs far more than the stall does.
func TestFarPrimaryIsNotDismissedForAStallShorterThanItsRoundTrip(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(30*sim.Milli))
	s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: 600 * sim.Milli})
	s.Run(2 * sim.RecoveryLimit)
	primary, epoch := s.Primary(1), s.Group(1).Epoch
	primary.Pause()
	s.After(200*sim.Milli, primary.Resume)
	s.Run(sim.RecoveryLimit)
	s.Expect(s.Group(1).Epoch == epoch, "the group has changed its primary")
	primary.PowerOff()
	s.Get(s.NewClient(), 1)
}
