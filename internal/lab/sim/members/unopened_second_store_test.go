package members

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A second store has committed the first entry of its restart, and meets the real store before it has opened its era.
// The real members follow it into that era, where the member with the old disk has committed what their leader lacks.
func TestMemberLeavesASecondStoreThatHasYetToOpenItsEra(t *testing.T) {
	const hiccup = 800 * sim.Milli
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Seed += seed })
			dead, reverted := s.Followers()[0], scene.Together{s.Followers()[1], s.Followers()[2]}
			snapshot := reverted.Backup()
			dead.PowerOff()
			s.Perform(scene.RemoveDead(dead))
			added := s.NewMember()
			s.Perform(scene.AddMember(added))
			for range 2 { // So that the real store can spare the two.
				s.Perform(scene.AddMember(s.NewMember()))
			}
			s.ConfirmACreateAndAnAdvance()

			heal := s.CutOff(reverted.And(dead)...)
			s.Run(time.Second)
			reverted.SwapDisk(snapshot)
			dead.Retired = false
			scene.Each(reverted.And(dead), (*sim.Machine).Start)
			s.Until("the second store has committed an entry", func() bool { return reverted[0].Process.(*sim.Member).Catalog().Restarting() })
			s.Run(300 * sim.Milli)
			reconnect := s.CutOff(added)
			s.Run(hiccup / 2)
			heal()
			s.Run(hiccup / 2)
			reconnect()
			before := s.Events
			s.Run(5 * time.Second)
			s.Expect(s.Events-before < 100_000, "5 s took %d events; the usual number is 17,000", s.Events-before)
			s.Served()
			s.Until("the member has caught up", func() bool { return reverted[0].Process.(*sim.Member).Catalog().Era == s.Catalog().Era })
		})
	}
}
