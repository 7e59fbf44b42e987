package sickness

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A tenant's wait outlasts a caller that gives up, so its next call begins late. That call must still go to the primary:
// the survivors have all had a queue, and so only keep the copies that they get.
func TestCallersThatGiveUpAsAZoneIsKilledAreServedAtTheirNextCalls(t *testing.T) {
	f := newFleet(t, 6, 0.2, func(s *sim.Setup) { s.Members = 6 })
	f.firstDeadline = 60 * sim.Milli
	inLostZone := func(m *sim.Machine) bool { return m.Index%f.Setup.Zones == 1 }
	began := f.Now()
	scene.Each(sim.Where(slices.Concat(f.Servers, f.Members), inLostZone), (*sim.Machine).Kill)
	f.Run(500 * sim.Milli) // Most clients have the news by then.
	for _, m := range sim.Where(f.Servers, (*sim.Machine).Running) {
		m.AddWork(70 * sim.Milli)
	}
	f.Run(time.Second)
	f.expectNoneOver(200*sim.Milli, began, f.Now())
}

// callTwice makes a call with a deadline. If that passes, it makes another, and only that one is judged.
func (f *fleet) callTwice(client *sim.Machine, tenant ids.TenantID) {
	client.Call(tenant, 1, f.firstDeadline).Then = func(first *sim.Call) {
		if first.Outcome == history.GaveUp {
			f.After(sim.Milli, func() { f.calls = append(f.calls, client.Call(tenant, 1, sim.RecoveryLimit)) })
		}
	}
}
