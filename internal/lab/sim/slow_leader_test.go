package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
)

// Modelled on a run of real processes. The members are short of CPU, and groups keep being handed over between the live
// servers.
func TestFailoverIsInTimeThoughStarvedMembersKeepMovingGroups(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { failOverAmidMoves(t, seed) })
	}
}

func failOverAmidMoves(t *testing.T, seed uint64) {
	s := newScenario(t, withLease(lease.Max), func(setup *Setup) {
		setup.Size, setup.Seed = Size{Servers: 6, Groups: 2000, Tenants: 2000}, setup.Seed+seed
	})
	s.Run(11 * time.Second)
	dead, asker := s.Primary(2), s.NewClient()
	live := where(s.Servers, func(m *Machine) bool { return m != dead })
	var move func()
	move = func() {
		op := catalog.Operation{Kind: catalog.Handover, Server: pick(s.rand, live...).Address}
		for len(op.Groups) < 64 {
			if g := s.Catalog().Groups[ids.GroupID(1+s.rand.IntN(s.setup.Groups))]; g.Primary != dead.Address {
				op.Groups = append(op.Groups, g.ID)
			}
		}
		s.begin(op)
		s.After(300*ms, move)
	}
	dead.PowerOff()
	move()
	each(s.Members, s.keepStalling)
	each(s.Members, func(m *Machine) { m.SlowDisk(tolerableSync) })
	began := s.now
	s.get(asker, 2)
	t.Logf("served after %v", s.now-began)
}

func TestBalancerWaitsForAFailover(t *testing.T) {
	s := newScenario(t, withLease(lease.Max), withGroups(40))
	s.Run(30 * time.Second) // New groups are not moved at first.
	dead, idle := s.Primary(1), s.Primary(2)
	s.do(catalog.Operation{Kind: catalog.Drain, Server: idle.Address})
	s.do(catalog.Operation{Kind: catalog.Undrain, Server: idle.Address})
	s.Run(30 * time.Second)
	dead.PowerOff()
	s.Run(time.Second)
	s.do(catalog.Operation{Kind: catalog.Resume})
	s.until("the failover has begun", func() bool { return s.Catalog().Servers[dead.Address].State != catalog.Live })
	s.expect(s.Catalog().Leads(idle.Address) == 0, "the balancer has moved groups ahead of the failover")
	s.until("the balancer has evened the load", func() bool { return s.Catalog().Leads(idle.Address) >= 10 })
}
