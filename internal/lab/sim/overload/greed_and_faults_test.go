package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestGreedyTenantsPutNoGroupAheadThoughItKeepsChangingHands(t *testing.T) {
	s := scene.NewGreedScenario(t, 21)
	for tenant := ids.TenantID(3); tenant <= 21; tenant++ {
		s.Clients[0].Flood(tenant, 4*time.Second, s.GreedyPrimary)
	}
	for range 60 {
		s.Perform(scene.Handover(1, s.Standby(scene.Neighbour)))
		s.Run(50 * sim.Milli)
	}
	_, distance := watchNeighbour(s, 100*sim.Milli)
	s.Expect(distance < sim.NearRealTime, "the neighbour was %v ahead", distance)
}

// Each repeat of a request whose reply is lost asks for the whole backlog.
func TestTenantAtHalfOfItsLimitIsServedSoonAfterAOneWayCut(t *testing.T) {
	for _, count := range []uint32{1, 100} {
		t.Run(fmt.Sprintf("%d values a call", count), func(t *testing.T) { askThroughAOneWayCut(t, count) })
	}
}

func askThroughAOneWayCut(t *testing.T, count uint32) {
	s := scene.NewGreedScenario(t, 2)
	s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{1}, Rates: view.Rates{Values: 20 * count}})
	client := s.Clients[0]
	s.Get(client, 1)
	s.After(40*time.Second, s.Disturb(s.Others(client), []*sim.Machine{client}, sim.Noise{Loss: 1}))
	var calls []*sim.Call
	for range 700 {
		calls = append(calls, client.Call(1, count, time.Minute))
		s.Run(100 * sim.Milli)
	}
	for _, call := range calls[400:600] {
		s.Expect(call.Outcome == history.Issued && call.Wait() < sim.RecoveryLimit, "a call after the cut has not been served in time: %v", call.Call)
	}
}
