package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
)

var frozenSeeds = flag.Uint64("frozen.seeds", 20, "how many timings to try")

// One member freezes with both its clocks, at any moment of a restart, and what was sent to it arrives at any moment after
// it wakes. The others serve meanwhile. Then one of them dies, and the other's disk goes back to about the time of the freeze.
func TestMemberThatFreezesAtAnyMomentOfARestartSendsNothingBack(t *testing.T) {
	for seed := range *frozenSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, func(setup *Setup) { setup.Seed += seed })
			frozen, reverted, lost := s.Leader(), together{s.followers()[0], s.followers()[2]}, s.followers()[1]
			copies := [][][]byte{reverted.Backup()}
			lost.PowerOff()
			s.Run(time.Second)
			each(s.Members, (*Machine).PowerOff)
			each(reverted.and(frozen), (*Machine).Start)
			s.After(s.between(ms, 4*time.Second), lost.Start)
			if s.chance(0.5) {
				s.Await(4*time.Second, frozen.member().Leading)
			}
			s.Run(s.between(100*us, 3500*ms))

			others, held := s.Others(frozen), 0
			few := func(m *msg.Message) bool { held++; return m != nil && held < 60 }
			release := s.Disturb(others, []*Machine{frozen}, Noise{Stall: true, Only: few})
			s.Run(s.between(100*us, 100*ms))
			heal := s.cutOff(frozen)
			frozen.Freeze()
			frozenAt := s.now
			copies = append(copies, reverted.Backup())
			s.Run(25 * time.Second)
			s.served()

			each(slices.Concat(reverted.and(lost), s.Servers), (*Machine).PowerOff)
			reverted.SwapDisk(pick(s.rand, copies...))
			reverted.Start()
			s.Run(s.between(ms, 5*time.Second))
			frozen.SetWall(frozenAt - s.now)
			heal()
			frozen.Resume()
			s.After(s.between(ms, 3*time.Second), func() { each(s.Servers, (*Machine).Start) })
			if s.chance(0.5) {
				s.Await(4*time.Second, frozen.member().Leading)
			}
			s.After(s.between(100*us, 2*time.Second), release)
			s.Run(8 * time.Second)
			lost.Start() // A late message may have told of its entries, and the others then wait for it.
			s.served()
		})
	}
}
