package restarts

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Two histories in one era would give different entries the same positions, and
// a server that had followed the first would take its view for one of the second.
func TestEraOfALostHistoryIsNotUsedAgain(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6))
	scene.Each(s.Servers, (*sim.Machine).PowerOff) // They would remember the lost entries.
	var backups [][]byte
	scene.Each(s.Members, func(m *sim.Machine) { backups = append(backups, m.Backup()) })
	restart := func() ids.Era {
		before := s.Members[0].Member().Catalog().Era
		s.Until("the store has restarted", func() bool { return s.Members[0].Member().Catalog().Era != before })
		return s.Members[0].Member().Catalog().Era
	}

	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Run(450 * sim.Milli)
	for i, m := range s.Members { // They go in one after another, and each takes the next era.
		m.Pause()
		s.After(time.Duration(4+i)*55*sim.Milli, m.Resume)
	}
	lost := restart()

	for i, m := range s.Members {
		m.SwapDisk(backups[i])
	}
	scene.Each(s.Members, (*sim.Machine).Start)
	era := restart()
	s.Expect(era > lost, "era %d follows era %d", era, lost)
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Served()
}

func TestServerThatSawLostEntriesIsGivenTheNewErasView(t *testing.T) {
	s := scene.NewScenario(t)
	s.WithholdMarks() // Or the store would halt for the lost move.
	var backups [][]byte
	scene.Each(s.Members, func(m *sim.Machine) { backups = append(backups, m.Backup()) })
	s.Perform(scene.Move(2, 1))
	s.Run(100 * sim.Milli)
	survivor, fresh, era := s.Servers[0], s.Servers[1], s.Catalog().Era
	survivor.Pause()
	scene.Each(s.Others(survivor), (*sim.Machine).PowerOff)
	s.Run(10 * sim.Milli) // A message still in flight would reveal the lost entries too.
	for i, m := range s.Members {
		m.SwapDisk(backups[i])
	}
	scene.Each(s.Members, (*sim.Machine).Start)
	fresh.Start() // It asks for a whole view while the members have only the old disks' to give.
	s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.Run(time.Second)
	survivor.Resume()
	s.Until("it has registered again", func() bool { return s.Catalog().Servers[survivor.Address].State == view.Live })
}

// The store restarts from A and the pair under fast clocks, and then from C and old disks of the pair under right ones. The only
// server that is left has run since the first restart. In the control it is restarted.
func TestServerThatRanInALostEraServesInTheNext(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) { scene.NewStory(t).ServeAfterALostEra(fault) })
}
