package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Two histories in one era would give different entries the same positions, and
// a server that had followed the first would take its view for one of the second.
func TestEraOfALostHistoryIsNotUsedAgain(t *testing.T) {
	s := newScenario(t, withMembers(6))
	each(s.Servers, (*Machine).PowerOff) // They would remember the lost entries.
	var backups [][]byte
	each(s.Members, func(m *Machine) { backups = append(backups, m.Backup()) })
	restart := func() ids.Era {
		before := s.Members[0].member().Catalog().Era
		s.until("the store has restarted", func() bool { return s.Members[0].member().Catalog().Era != before })
		return s.Members[0].member().Catalog().Era
	}

	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.Run(450 * ms)
	for i, m := range s.Members { // They go in one after another, and each takes the next era.
		m.Pause()
		s.After(time.Duration(4+i)*55*ms, m.Resume)
	}
	lost := restart()

	for i, m := range s.Members {
		m.SwapDisk(backups[i])
	}
	each(s.Members, (*Machine).Start)
	era := restart()
	s.expect(era > lost, "era %d follows era %d", era, lost)
	each(s.Servers, (*Machine).Start)
	s.served()
}

func TestServerThatSawLostEntriesIsGivenTheNewErasView(t *testing.T) {
	s := newScenario(t)
	s.withholdMarks() // Or the store would halt for the lost move.
	var backups [][]byte
	each(s.Members, func(m *Machine) { backups = append(backups, m.Backup()) })
	s.do(move(2, 1))
	s.Run(100 * ms)
	survivor, fresh, era := s.Servers[0], s.Servers[1], s.Catalog().Era
	survivor.Pause()
	each(s.Others(survivor), (*Machine).PowerOff)
	s.Run(10 * ms) // A message still in flight would reveal the lost entries too.
	for i, m := range s.Members {
		m.SwapDisk(backups[i])
	}
	each(s.Members, (*Machine).Start)
	fresh.Start() // It asks for a whole view while the members have only the old disks' to give.
	s.until("the store has restarted", func() bool { return s.Catalog().Era != era })
	s.Run(time.Second)
	survivor.Resume()
	s.until("it has registered again", func() bool { return s.Catalog().Servers[survivor.Address].State == catalog.Live })
}

// The store restarts from A and the pair under fast clocks, and then from C and old disks of the pair under right ones. The only
// server that is left has run since the first restart. In the control it is restarted.
func TestServerThatRanInALostEraServesInTheNext(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) { newStory(t).serveAfterALostEra(fault) })
}
