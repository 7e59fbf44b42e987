package restarts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The store restarts from A and the pair under fast clocks, and then from C and the pair's old disks under right ones. A brings the
// lost era back at a moment when the others cannot tell that their own works. Later a primary dies.
func TestLostEraThatReturnsAtABadMomentStopsNoFailover(t *testing.T) {
	for name, badMoment := range map[string]func(scene.Story){
		"before the era is open": func(s scene.Story) {
			s.Unjudged(sim.RecoveryLimit, func() bool {
				return slices.ContainsFunc(s.Bare, func(m *sim.Machine) bool { return m.Member().Leading() })
			})
		},
		"while the others are parted": func(s scene.Story) {
			s.Unjudged(10*time.Second, nil)
			s.After(2*time.Second, s.Cut(s.Pair, []*sim.Machine{s.C}))
			s.Unjudged(time.Second, nil)
		},
	} {
		t.Run(name, func(t *testing.T) { bringBackALostEra(scene.NewStory(t), func() {}, badMoment) })
	}
}

// In the lost era the operator removes C, which is down. That change cannot settle, since C does not save it.
func TestRemovalInALostEraStopsNoFailover(t *testing.T) {
	for seed := range uint64(12) { // It matters only under some timings.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewStory(t, func(s *sim.Setup) { s.Seed += seed })
			removeC := func() {
				s.Begin(scene.RemoveMember(s.C))
				s.Until("it is removed", func() bool { return len(s.A.Member().Members()) == 3 })
				s.Run(time.Second)
			}
			bringBackALostEra(s, removeC, func(s scene.Story) { s.Unjudged(10*time.Second, nil) })
		})
	}
}

func bringBackALostEra(s scene.Story, inLostEra func(), beforeItReturns func(scene.Story)) {
	s.Blackout()
	disk := s.Pair.Backup()
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(time.Minute) })
	s.PowerOn(s.Pair.And(s.A)...)
	s.Run(5 * time.Second)
	inLostEra()
	s.Blackout()
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
	s.Pair.SwapDisk(disk)
	s.PowerOn(s.Pair.And(s.C)...)
	beforeItReturns(s)
	s.A.Start()
	s.Unjudged(20*time.Second, nil) // The judge would take the lost era for the real one.

	s.At[s.Pair[0].Member().Catalog().GroupOf(2).Primary].PowerOff()
	call := s.Clients[0].Call(2, 1, sim.RecoveryLimit)
	s.Unjudged(2*sim.RecoveryLimit, func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Issued, "not served in time: %v", call.Call)
}
