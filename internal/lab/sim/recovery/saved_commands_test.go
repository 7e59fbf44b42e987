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

func TestCommandIsConfirmedOnlyOnceMostServersHaveSavedIt(t *testing.T) {
	loseMarks := func(s scene.Story) (heal func()) {
		return s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.NextMark != nil }})
	}
	for name, confirm := range map[string]func(scene.Story){
		"a creation": func(s scene.Story) { s.Perform(scene.Create(99)) },
		"a deletion": func(s scene.Story) { s.Perform(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{3}}) },
		"a pause":    func(s scene.Story) { s.Perform(catalog.Operation{Kind: catalog.Pause}) },
		"a repeat, while marks are lost": func(s scene.Story) {
			s.After(300*sim.Milli, loseMarks(s))
			create := s.Named(scene.Create(99))
			s.Begin(create)
			s.Run(50 * sim.Milli)
			s.Perform(create)
		},
		"once the servers can save again": func(s scene.Story) {
			heal := loseMarks(s)
			s.Perform(scene.Create(98))
			heal()
			s.Run(2 * time.Second)
			s.Perform(scene.Create(99))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s scene.Story) {
				s.Run(sim.MaxLead)
				confirm(s)
				command := s.Catalog().Trail.Command
				scene.Each(s.Servers, (*sim.Machine).PowerOff)
				saved := sim.Where(s.Servers, func(m *sim.Machine) bool { return m.SavedMark().Command == command })
				s.Expect(2*len(saved) > len(s.Servers), "only %v have a mark of the command in their files", saved)
			})
		})
	}
}

func TestOldDisksCallNoTenantUnknownThoughPowerFailsJustAsItIsCreated(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		s.Run(sim.MaxLead)
		members := scene.Together(s.Members)
		disks := members.Backup()
		s.Perform(scene.Create(99))
		s.Blackout()
		members.SwapDisk(disks)
		s.PowerOn(members...)
		expectHalted(s, proved)
	})
}

func TestServersThatCannotSaveHoldUpOnlyTheFirstCommand(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	scene.Each(s.Servers, (*sim.Machine).HangFile)
	began := s.Now()
	for i := range 100 {
		s.Confirmed(scene.Create(ids.TenantID(100 + i)))
	}
	s.Expect(s.Now()-began < sim.RecoveryLimit, "100 commands took %v", s.Now()-began)
}
