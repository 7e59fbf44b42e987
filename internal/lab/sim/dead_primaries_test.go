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

// The last server reaches only the leader. So it has no lease, and cannot take the others' groups.
func TestStatusNamesNoDeadPrimaryThoughTheLeaderHearsAServerThatCannotServe(t *testing.T) {
	s := newScenario(t)
	s.Cut(s.followers(), s.Servers[:1])
	each(s.Servers[1:], (*Machine).Kill)
	s.Run(5 * time.Second)
	for _, g := range s.Leader().member().Status(s.Leader().do).Groups {
		s.expect(g.Primary == "" || s.at[g.Primary].running(), "group %d is said to have the primary %s", g.ID, g.Primary)
	}
}

// The other members are a majority, so the servers keep their leases.
func TestStatusNamesThePrimariesThoughTheLeaderHearsNoServer(t *testing.T) {
	s := newScenario(t)
	s.Cut([]*Machine{s.Leader()}, s.Servers)
	s.Run(5 * time.Second)
	s.served()
	for _, g := range s.Leader().member().Status(s.Leader().do).Groups {
		s.expect(g.Primary != "", "group %d is served, and is said to have no primary", g.ID)
	}
}
