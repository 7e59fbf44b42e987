package gathering

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestFleetSpreadsOverTheMembersNearIt(t *testing.T) {
	const servers = 48
	s := scene.NewScenario(t, func(s *sim.Setup) {
		s.Size, s.Lanes, s.Latency = sim.Size{Servers: servers, Groups: servers, Tenants: servers, Clients: 1}, lease.MaxLanes, 50*sim.Us
	})
	client, shares := s.NewClient(), map[*sim.Machine]int{}
	for tenant := range ids.TenantID(servers) {
		shares[s.GathererOf(client, 1+tenant)]++
	}
	for member, share := range shares {
		s.Expect(share < servers*3/4, "member %d gathers for %d of %d tenants' primaries", member.Index, share, servers)
	}
}

// Renewals would cost the members six times as much, just when they are short of CPU.
func TestServerGathersOnOnceEveryGathererHasBeenLate(t *testing.T) {
	s := scene.NewScenario(t, scene.WithGathering, func(s *sim.Setup) { s.Latency = 50 * sim.Us })
	client := s.NewClient()
	s.GathererOf(client, 2)
	heal := s.Disturb(s.Members, s.Members, sim.Noise{Lag: sim.Milli, Only: gathered})
	for end := s.Now() + time.Second/2; s.Now() < end; s.Run(3 * sim.Milli) {
		s.Get(client, 2)
	}
	heal()
	healed := s.Now()
	s.GathererOf(client, 2)
	s.Expect(s.Now()-healed < 100*sim.Milli, "the next offer came after %v", s.Now()-healed)
}
