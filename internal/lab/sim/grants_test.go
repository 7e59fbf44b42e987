package sim

import (
	"testing"
	"time"
)

func TestLeasesOutlastAStallOfEveryMembersCore(t *testing.T) {
	s := newScenario(t, func(setup *Setup) { setup.Lease, setup.Confirmed = 100*ms, true })
	s.Run(time.Second)
	each(s.Members, (*Machine).Stall)
	s.After(500*ms, func() { each(s.Members, (*Machine).Resume) })
	s.undisturbed(2*time.Second, 50*ms)
}
