package leaders

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Modelled on a run of real processes. The members are short of CPU, and groups keep being handed over between the live
// servers.
func TestFailoverIsInTimeThoughStarvedMembersKeepMovingGroups(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { failOverAmidMoves(t, seed) })
	}
}

func failOverAmidMoves(t *testing.T, seed uint64) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max), func(setup *sim.Setup) {
		setup.Size, setup.Seed = sim.Size{Servers: 6, Groups: 2000, Tenants: 2000}, setup.Seed+seed
	})
	s.Run(11 * time.Second)
	dead, asker := s.Primary(2), s.NewClient()
	live := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != dead })
	var move func()
	move = func() {
		op := catalog.Operation{Kind: catalog.Handover, Server: sim.Pick(s.Rand, live...).Address}
		for len(op.Groups) < 64 {
			if g := s.Catalog().Groups[ids.GroupID(1+s.Rand.IntN(s.Setup.Groups))]; g.Primary != dead.Address {
				op.Groups = append(op.Groups, g.ID)
			}
		}
		s.Begin(op)
		s.After(300*sim.Milli, move)
	}
	dead.PowerOff()
	move()
	scene.Each(s.Members, s.KeepStalling)
	scene.Each(s.Members, func(m *sim.Machine) { m.SlowDisk(sim.TolerableSync) })
	began := s.Now()
	s.Get(asker, 2)
	t.Logf("served after %v", s.Now()-began)
}

func TestBalancerWaitsForAFailover(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max), scene.WithGroups(40))
	s.Run(30 * time.Second) // New groups are not moved at first.
	dead, idle := s.Primary(1), s.Primary(2)
	s.Perform(catalog.Operation{Kind: catalog.Drain, Server: idle.Address})
	s.Perform(catalog.Operation{Kind: catalog.Undrain, Server: idle.Address})
	s.Run(30 * time.Second)
	dead.PowerOff()
	s.Run(time.Second)
	s.Perform(catalog.Operation{Kind: catalog.Resume})
	s.Until("the failover has begun", func() bool { return s.Catalog().Servers[dead.Address].State != view.Live })
	s.Expect(s.Catalog().Leads(idle.Address) == 0, "the balancer has moved groups ahead of the failover")
	s.Until("the balancer has evened the load", func() bool { return s.Catalog().Leads(idle.Address) >= 10 })
}
