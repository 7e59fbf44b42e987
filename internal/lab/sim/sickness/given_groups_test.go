package sickness

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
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
	f := newFleet(t, 4, light)
	drained, sick := f.Primary(1), f.Standby(1)
	throttled(f, sick)
	f.Run(50 * time.Second) // Its dismissals no longer count against it.
	f.expectNoGroupFrom(catalog.Operation{Kind: catalog.Drain, Server: drained.Address}, sick)
}

func TestRestoreGivesNoGroupToASickServer(t *testing.T) {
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

func TestGroupWhoseStandbysAreBothSickGoesToAnotherServer(t *testing.T) {
	for name, lose := range map[string]func(*fleet, *sim.Machine){
		"a drain": func(f *fleet, m *sim.Machine) { f.Begin(catalog.Operation{Kind: catalog.Drain, Server: m.Address}) },
		"a stop":  func(_ *fleet, m *sim.Machine) { m.Terminate() },
		"a crash": func(_ *fleet, m *sim.Machine) { m.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 6, light)
			f.Perform(catalog.Operation{Kind: catalog.Pause}) // So they stay its standbys.
			primary, sick := f.Primary(1), []*sim.Machine{f.Standby(1), f.At[f.Group(1).Members[2]]}
			scene.Each(sick, func(m *sim.Machine) { f.stallBriefly(m) })
			f.Run(50 * time.Second)
			leads := func() bool { return f.Catalog().Leads(sick[0].Address)+f.Catalog().Leads(sick[1].Address) > 0 }
			f.Expect(!leads(), "%v have kept their groups", sick)
			began := f.Now()
			lose(f, primary)
			f.Expect(!f.Await(2*time.Second, leads), givenAGroup)
			f.Expect(f.Catalog().Leads(primary.Address) == 0, "%v has kept its groups", primary)
			f.expectNoneOver(longestWait, began, f.Now())
		})
	}
}
