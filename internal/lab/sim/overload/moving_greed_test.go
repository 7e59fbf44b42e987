package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestGreedyTenantsThatKeepMovingLeaveTheirNeighboursNearRealTime(t *testing.T) {
	const groups = 40
	s := scene.NewStory(t, scene.WithGroups(groups))
	var greedy []ids.TenantID
	for tenant := range ids.TenantID(24) {
		greedy = append(greedy, 100+tenant)
	}
	s.Perform(scene.Create(greedy...))
	s.Perform(scene.Move(1, greedy...))
	s.Run(sim.MaxLead) // A new cluster starts ahead of real time.
	var take func(tenant ids.TenantID)
	take = func(tenant ids.TenantID) {
		s.Clients[0].Call(tenant, stamp.MaxCount, sim.RecoveryLimit).Then = func(*sim.Call) { s.After(1, func() { take(tenant) }) }
	}
	for _, tenant := range greedy {
		for range 8 {
			take(tenant)
		}
	}
	for move := range ids.GroupID(200) {
		s.Perform(scene.Move(1+(move+1)%groups, greedy...))
		s.Run(10 * sim.Milli)
		neighbour := ids.TenantID(s.Group(greedy[0]).ID) // Each group began with the tenant of its own number.
		lead := s.Get(s.Clients[1], neighbour).Time().Sub(sim.Origin) - s.Now()
		s.Expect(lead <= 300*time.Millisecond+sim.MaxStep, "a quiet tenant is %v ahead", lead)
	}
}
