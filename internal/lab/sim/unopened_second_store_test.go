package sim

import (
	"fmt"
	"testing"
	"time"
)

// A second store has committed the first entry of its restart, and meets the real store before it has opened its era.
// The real members follow it into that era, where the member with the old disk has committed what their leader lacks.
func TestMemberLeavesASecondStoreThatHasYetToOpenItsEra(t *testing.T) {
	const hiccup = 800 * ms
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, func(s *Setup) { s.Seed += seed })
			dead, reverted := s.followers()[0], together{s.followers()[1], s.followers()[2]}
			snapshot := reverted.Backup()
			dead.PowerOff()
			s.do(removeDead(dead))
			added := s.NewMember()
			s.do(addMember(added))
			for range 2 { // So that the real store can spare the two.
				s.do(addMember(s.NewMember()))
			}
			s.confirmACreateAndAnAdvance()

			heal := s.cutOff(reverted.and(dead)...)
			s.Run(time.Second)
			reverted.SwapDisk(snapshot)
			dead.retired = false
			each(reverted.and(dead), (*Machine).Start)
			s.until("the second store has committed an entry", func() bool { return reverted[0].process.(*member).Catalog().Restarting() })
			s.Run(300 * ms)
			reconnect := s.cutOff(added)
			s.Run(hiccup / 2)
			heal()
			s.Run(hiccup / 2)
			reconnect()
			before := s.events
			s.Run(5 * time.Second)
			s.expect(s.events-before < 100_000, "5 s took %d events; the usual number is 17,000", s.events-before)
			s.served()
			s.until("the member has caught up", func() bool { return reverted[0].process.(*member).Catalog().Era == s.Catalog().Era })
		})
	}
}
