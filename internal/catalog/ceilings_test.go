package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/stamp"
)

func TestLostEntriesCannotOutrunTheRestartThatFollowsThem(t *testing.T) {
	for name, step := range map[string]func(s *story, i int){
		"a tenant is moved to and fro": func(s *story, i int) { s.do(move(GroupID(2-i%2), 1)) },
		"a group counts faster than the clock": func(s *story, _ int) {
			s.from("s1", Petition{Raise: []Raise{{Group: 1, Epoch: s.Groups[1].Epoch, Ceiling: stamp.Max}}})
		},
		"the store keeps restarting": func(s *story, i int) {
			if i%200 == 0 {
				s.newEra(i%400 == 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(t)
			oldDisk := s.Snapshot()
			for i := range 4000 {
				s.wait(3 * stamp.Millisecond)
				step(s, i)
			}
			past := s.Horizon.Highest

			s.Catalog, _ = Load(oldDisk)
			s.newEra(false)
			for _, g := range s.Groups {
				if g.Floor < past {
					t.Fatalf("group %d restarts %d ms below what was lost", g.ID, past.Past(g.Floor)/stamp.Millisecond)
				}
			}
		})
	}
}

func TestCountingGoesOnAfterEveryClockIsSetBack(t *testing.T) {
	s := small(t)
	s.now -= 24 * hour
	for range 10 {
		before := s.Groups[1].Ceiling
		s.wait(stamp.Second)
		s.from("s1", Petition{Raise: []Raise{{Group: 1, Epoch: s.Groups[1].Epoch, Ceiling: before + stamp.Second}}})
		if s.Groups[1].Ceiling != before+stamp.Second {
			t.Fatal("a group that counts no faster than the clock was held back")
		}
	}
}
