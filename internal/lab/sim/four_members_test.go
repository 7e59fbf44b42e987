package sim

import (
	"testing"
	"time"
)

// Any two majorities of four share two members, so a store of four must both serve within 10 s and lose nothing.

func TestFourMembersLoseNothingToOneOldDiskUnderAnyClocks(t *testing.T) {
	for name, clocks := range map[string]func(story){
		"right":    func(story) {},
		"all slow": func(s story) { each(s.machines, func(m *Machine) { m.SetWall(-day) }) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			disk := s.b.Backup()
			s.c.PowerOff()
			s.do(create(99))
			each(s.machines, func(m *Machine) { m.SetWall(time.Hour) })
			s.judge.wallsAhead = 3 * day
			op := s.advance(2, 2*day)
			op.Force = true
			s.do(op)
			s.Run(time.Minute)
			before := s.get(s.Clients[0], 2)
			each(s.machines, func(m *Machine) { m.SetWall(0) })

			s.blackout()
			s.b.SwapDisk(disk)
			clocks(s)
			s.powerOn(s.bare...)
			s.expectServed(s.Clients[0], 99)
			s.expectServed(s.Clients[0], 2)
			s.expectAbove(before, s.ask(s.Clients[0], 2))
		})
	}
}

func TestFourMembersRestartThoughTheyCannotTellTheTime(t *testing.T) {
	s := newStory(t)
	server := s.standby(2)
	s.blackout()
	s.b.SetWall(-day)
	each(append([]*Machine{server}, s.bare...), (*Machine).Start)
	s.expectServed(s.Clients[0], 2)
}
