package sickness

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

const givenAGroup = "a sick server was given a group"

// expectNoGroupFrom demands that a command gives no group to a server that the status calls sick.
func (f *fleet) expectNoGroupFrom(op catalog.Operation, sick *sim.Machine) {
	f.T.Helper()
	f.expectNamed(sick, time.Second)
	leads := func() bool { return f.Catalog().Leads(sick.Address) > 0 }
	f.Expect(!leads(), "%v has kept its groups", sick)
	f.Begin(op)
	f.Expect(!f.Await(2*time.Second, leads), givenAGroup)
}

func TestDrainGivesNoGroupToASickServer(t *testing.T) {
	if knownbug.Expect(t, givenAGroup) {
		return
	}
	f := newFleet(t, 4, light)
	drained, sick := f.Primary(1), f.Standby(1)
	throttled(f, sick)
	f.Run(50 * time.Second) // Its dismissals no longer count against it.
	f.expectNoGroupFrom(catalog.Operation{Kind: catalog.Drain, Server: drained.Address}, sick)
}

func TestRestoreGivesNoGroupToASickServer(t *testing.T) {
	if knownbug.Expect(t, givenAGroup) {
		return
	}
	w := sim.NewWorld(sim.Setup{
		Size: sim.Size{Servers: 5, Groups: 50, Tenants: 50},
		Seed: *scene.ScenarioSeed, Members: 4, Latency: sim.Milli / 2, Sync: sim.Milli, Restored: time.Second,
	})
	f := &fleet{Scenario: scene.Scenario{World: w, T: t}}
	f.Run(5 * time.Second)
	sick := f.Servers[0]
	f.Stutter(70*sim.Milli, 100*sim.Milli, sick)
	f.Run(5 * time.Second)
	f.expectNoGroupFrom(f.InitOperation(), sick)
}
