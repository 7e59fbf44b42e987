package sim

import (
	"testing"
	"time"
)

func TestStatusNamesNoPrimaryOnceEveryServerIsDead(t *testing.T) {
	s := newScenario(t)
	each(s.Servers, (*Machine).Kill)
	s.Run(5 * time.Second)
	for _, g := range s.Leader().member().Status(s.Leader().do).Groups {
		s.expect(g.Primary == "", "group %d is said to have the primary %s", g.ID, g.Primary)
	}
}
