package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

// The store restarts from A and the pair under fast clocks, and then from C and the pair's old disks under right ones. A brings the
// lost era back at a moment when the others cannot tell that their own works. Later a primary dies.
func TestLostEraThatReturnsAtABadMomentStopsNoFailover(t *testing.T) {
	for name, badMoment := range map[string]func(story){
		"before the era is open": func(s story) {
			s.unjudged(recoveryLimit, func() bool { return slices.ContainsFunc(s.bare, func(m *Machine) bool { return m.member().Leading() }) })
		},
		"while the others are parted": func(s story) {
			s.unjudged(10*time.Second, nil)
			s.After(2*time.Second, s.Cut(s.pair, []*Machine{s.c}))
			s.unjudged(time.Second, nil)
		},
	} {
		t.Run(name, func(t *testing.T) { newStory(t).bringBackALostEra(func() {}, badMoment) })
	}
}

// In the lost era the operator removes C, which is down. That change cannot settle, since C does not save it.
func TestRemovalInALostEraStopsNoFailover(t *testing.T) {
	for seed := range uint64(12) { // It matters only under some timings.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStory(t, func(s *Setup) { s.Seed += seed })
			removeC := func() {
				s.begin(removeMember(s.c))
				s.until("it is removed", func() bool { return len(s.a.member().Members()) == 3 })
				s.Run(time.Second)
			}
			s.bringBackALostEra(removeC, func(s story) { s.unjudged(10*time.Second, nil) })
		})
	}
}

func (s story) bringBackALostEra(inLostEra func(), beforeItReturns func(story)) {
	s.blackout()
	disk := s.pair.Backup()
	each(s.machines, func(m *Machine) { m.SetWall(time.Minute) })
	s.powerOn(s.pair.and(s.a)...)
	s.Run(5 * time.Second)
	inLostEra()
	s.blackout()
	each(s.machines, func(m *Machine) { m.SetWall(0) })
	s.pair.SwapDisk(disk)
	s.powerOn(s.pair.and(s.c)...)
	beforeItReturns(s)
	s.a.Start()
	s.unjudged(20*time.Second, nil) // The judge would take the lost era for the real one.

	s.at[s.pair[0].member().Catalog().GroupOf(2).Primary].PowerOff()
	call := s.Clients[0].Call(2, 1, recoveryLimit)
	s.unjudged(2*recoveryLimit, func() bool { return call.Ended })
	s.expect(call.Outcome == history.Issued, "not served in time: %v", call.Call)
}
