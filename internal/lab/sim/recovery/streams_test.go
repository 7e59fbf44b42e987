package recovery

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// inLargeFleet begins a story with far more servers than a committee has.
func inLargeFleet(t *testing.T) scene.Story {
	return scene.NewStory(t, withFiles, func(s *sim.Setup) { s.Servers = 30 })
}

// createInTurn creates some tenants, each once the last is confirmed.
func createInTurn(s scene.Story, first, count int) {
	for i := range count {
		s.Perform(scene.Create(ids.TenantID(first + i)))
	}
}

// savers returns the servers whose files have a command, or a later one.
func savers(s scene.Story, command ids.Revision) []*sim.Machine {
	return sim.Where(s.Servers, func(m *sim.Machine) bool { return m.SavedMark().Command.Revision >= command })
}

func TestEachCommandOfAStreamIsInFiveFilesAndOneOfTheLastSecondInMost(t *testing.T) {
	s := inLargeFleet(t)
	confirmed := map[ids.Revision]time.Duration{}
	for i := range 200 {
		createInTurn(s, 100+i, 1)
		last := s.Catalog().Trail.Command.Revision
		confirmed[last] = s.Now()
		zones, recent := map[int]bool{}, last
		for _, m := range savers(s, last) {
			zones[m.Index%3] = true
		}
		s.Expect(len(savers(s, last)) >= 5 && len(zones) > 1, "only %v have command %d in their files", savers(s, last), i)
		for command, at := range confirmed {
			if s.Now()-at <= time.Second {
				recent = min(recent, command)
			}
		}
		s.Expect(2*len(savers(s, recent)) > len(s.Servers), "only %v have any command of the last second", savers(s, recent))
		s.Run(10 * sim.Milli)
	}
}

func TestMostServersSaveACommandThatIsNoPartOfAStream(t *testing.T) {
	for name, confirm := range map[string]func(scene.Story){
		"after a lull": func(s scene.Story) {
			s.Run(2 * time.Second)
			createInTurn(s, 99, 1)
		},
		"of another kind": func(s scene.Story) { s.Perform(catalog.Operation{Kind: catalog.Resume}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := inLargeFleet(t)
			createInTurn(s, 100, 10)
			confirm(s)
			saved := savers(s, s.Catalog().Trail.Command.Revision)
			s.Expect(2*len(saved) > len(s.Servers), "only %v have the command in their files", saved)
		})
	}
}

func TestDisksFromTheMiddleOfAStreamUndoNoCommand(t *testing.T) {
	s := inLargeFleet(t)
	members := scene.Together(s.Members)
	createInTurn(s, 100, 10)
	disks := members.Backup()
	createInTurn(s, 99, 1)
	s.Blackout()
	members.SwapDisk(disks)
	s.PowerOn(members...)
	expectHalted(s, proved)
}

func TestStreamOfCommandsAsksFewServersToSave(t *testing.T) {
	s, asked := inLargeFleet(t), 0
	s.Disturb(s.Members, s.Servers, sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.SaveMark != nil {
			asked++
		}
		return false
	}})
	createInTurn(s, 100, 100)
	s.Expect(asked < 100*len(s.Servers)/2, "100 commands asked for %d saves", asked)
}

func TestMostServersStandInForACommitteeThatCannotSave(t *testing.T) {
	s := inLargeFleet(t)
	createInTurn(s, 100, 10)
	scene.Each(savers(s, s.Catalog().Trail.Command.Revision), (*sim.Machine).HangFile)
	for i := range 10 {
		createInTurn(s, 200+i, 1)
		saved := savers(s, s.Catalog().Trail.Command.Revision)
		s.Expect(len(saved) >= 5, "only %v have command %d in their files", saved, i)
	}
}
