package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

// The store restarts from A and B under fast clocks, and then from C and an old disk of B under right ones. A brings the
// lost era back at a moment when B and C cannot tell that their own works. Later a primary dies.
func TestLostEraThatReturnsAtABadMomentStopsNoFailover(t *testing.T) {
	for name, badMoment := range map[string]func(story){
		"before the era is open": func(s story) {
			s.unjudged(recoveryLimit, func() bool { return s.b.member().Leading() || s.c.member().Leading() })
		},
		"while the others are parted": func(s story) {
			s.unjudged(10*time.Second, nil)
			s.After(2*time.Second, s.Cut([]*Machine{s.b}, []*Machine{s.c}))
			s.unjudged(time.Second, nil)
		},
	} {
		t.Run(name, func(t *testing.T) { newStory(t, trusting(3)).bringBackALostEra(func() {}, badMoment) })
	}
}

// In the lost era the operator removes C, which is down. That change cannot settle, since C does not save it.
func TestRemovalInALostEraStopsNoFailover(t *testing.T) {
	for seed := range uint64(12) { // It matters only under some timings.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStory(t, trusting(3), func(s *Setup) { s.Seed += seed })
			removeC := func() {
				s.begin(removeMember(s.c))
				s.until("it is removed", func() bool { return len(s.a.member().Members()) == 2 })
				s.Run(time.Second)
			}
			s.bringBackALostEra(removeC, func(s story) { s.unjudged(10*time.Second, nil) })
		})
	}
}

func (s story) bringBackALostEra(inLostEra func(), beforeItReturns func(story)) {
	s.blackout()
	disk := s.b.Backup()
	each(s.machines, func(m *Machine) { m.SetWall(time.Minute) })
	s.powerOn(s.a, s.b)
	s.Run(5 * time.Second)
	inLostEra()
	s.blackout()
	each(s.machines, func(m *Machine) { m.SetWall(0) })
	s.b.SwapDisk(disk)
	s.powerOn(s.b, s.c)
	beforeItReturns(s)
	s.a.Start()
	s.unjudged(20*time.Second, nil) // The judge would take the lost era for the real one.

	s.at[s.b.member().Catalog().GroupOf(2).Primary].PowerOff()
	call := s.Clients[0].Call(2, 1, recoveryLimit)
	s.unjudged(2*recoveryLimit, func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "not served in time: %v", call.Call)
}
