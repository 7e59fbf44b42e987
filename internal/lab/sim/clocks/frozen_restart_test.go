package clocks

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

var frozenSeeds = flag.Uint64("frozen.seeds", 20, "how many timings to try")

// One member freezes with both its clocks, at any moment of a restart, and what was sent to it arrives at any moment after
// it wakes. The others serve meanwhile. Then one of them dies, and the other's disk goes back to about the time of the freeze.
func TestMemberThatFreezesAtAnyMomentOfARestartSendsNothingBack(t *testing.T) {
	for seed := range *frozenSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Seed += seed })
			frozen, reverted, lost := s.Leader(), scene.Together{s.Followers()[0], s.Followers()[2]}, s.Followers()[1]
			copies := [][][]byte{reverted.Backup()}
			lost.PowerOff()
			s.Run(time.Second)
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			scene.Each(reverted.And(frozen), (*sim.Machine).Start)
			s.After(s.Between(sim.Milli, 4*time.Second), lost.Start)
			if s.Chance(0.5) {
				s.Await(4*time.Second, frozen.Member().Leading)
			}
			s.Run(s.Between(100*sim.Us, 3500*sim.Milli))

			others, held := s.Others(frozen), 0
			few := func(m *msg.Message) bool { held++; return m != nil && held < 60 }
			release := s.Disturb(others, []*sim.Machine{frozen}, sim.Noise{Stall: true, Only: few})
			s.Run(s.Between(100*sim.Us, 100*sim.Milli))
			heal := s.CutOff(frozen)
			frozen.Freeze()
			frozenAt := s.Now()
			copies = append(copies, reverted.Backup())
			s.Run(25 * time.Second)
			s.Served()

			scene.Each(slices.Concat(reverted.And(lost), s.Servers), (*sim.Machine).PowerOff)
			reverted.SwapDisk(sim.Pick(s.Rand, copies...))
			reverted.Start()
			s.Run(s.Between(sim.Milli, 5*time.Second))
			frozen.SetWall(frozenAt - s.Now())
			heal()
			frozen.Resume()
			s.After(s.Between(sim.Milli, 3*time.Second), func() { scene.Each(s.Servers, (*sim.Machine).Start) })
			if s.Chance(0.5) {
				s.Await(4*time.Second, frozen.Member().Leading)
			}
			s.After(s.Between(100*sim.Us, 2*time.Second), release)
			s.Run(8 * time.Second)
			lost.Start() // A late message may have told of its entries, and the others then wait for it.
			s.Served()
		})
	}
}
