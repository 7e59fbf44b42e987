package restarts

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Any two majorities of four share two members, so a store of four must both serve within 10 s and lose nothing.

func TestFourMembersLoseNothingToOneOldDiskUnderAnyClocks(t *testing.T) {
	for name, clocks := range map[string]func(scene.Story){
		"right":    func(scene.Story) {},
		"all slow": func(s scene.Story) { scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(-sim.Day) }) },
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t)
			disk := s.B.Backup()
			s.C.PowerOff()
			s.Perform(scene.Create(99))
			scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(time.Hour) })
			s.Judge.WallsAhead = 3 * sim.Day
			op := s.Advance(2, 2*sim.Day)
			op.Force = true
			s.Perform(op)
			s.Run(time.Minute)
			before := s.Get(s.Clients[0], 2)
			scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })

			s.Blackout()
			s.B.SwapDisk(disk)
			clocks(s)
			s.PowerOn(s.Bare...)
			s.ExpectServed(s.Clients[0], 99)
			s.ExpectServed(s.Clients[0], 2)
			s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
		})
	}
}

func TestFourMembersRestartThoughTheyCannotTellTheTime(t *testing.T) {
	s := scene.NewStory(t)
	server := s.Standby(2)
	s.Blackout()
	s.B.SetWall(-sim.Day)
	scene.Each(append([]*sim.Machine{server}, s.Bare...), (*sim.Machine).Start)
	s.ExpectServed(s.Clients[0], 2)
}
