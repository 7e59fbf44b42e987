package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestLeasesOutlastAStallOfEveryMembersCore(t *testing.T) {
	s := newScenario(t, withLease(100*ms))
	s.Run(time.Second)
	each(s.Members, (*Machine).Stall)
	s.After(500*ms, func() { each(s.Members, (*Machine).Resume) })
	s.undisturbed(2*time.Second, 50*ms)
}

// Only the grant paths know of the grants that were made during the stall, and the members must wait those out too.
func TestPrimaryThatIsCutOffAsEveryMembersCoreEndsAStallIsWaitedOut(t *testing.T) {
	for _, length := range []time.Duration{250 * ms, 3 * time.Second} {
		// The cut falls at many points between two renewals, and the stall lasts a little beyond it.
		for i := range time.Duration(12) {
			phase, stallAfterCut := length*i/72, []time.Duration{0, 50 * ms, 150 * ms}[i%3]
			t.Run(fmt.Sprint(length, " ", phase, " ", stallAfterCut), func(t *testing.T) {
				s := newOrderScenario(t, withLease(length))
				s.Run(2 * time.Second)
				primary := s.Primary(1)
				s.get(s.Clients[0], 1)
				each(s.Members, (*Machine).Stall)
				s.Run(length + length/2 + phase)
				s.cutOff(primary, s.Clients[0])
				s.Run(stallAfterCut)
				each(s.Members, (*Machine).Resume)
				for end := s.now + 2*length; s.now < end; s.Run(ms) {
					s.Clients[0].Call(1, 1, 100*ms)
					s.Clients[1].Call(1, 1, 100*ms)
					s.expectNoOverlap(1, primary)
				}
			})
		}
	}
}
