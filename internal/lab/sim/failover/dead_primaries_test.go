package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestStatusNamesNoPrimaryOnceEveryServerIsDead(t *testing.T) {
	s := scene.NewScenario(t)
	scene.Each(s.Servers, (*sim.Machine).Kill)
	s.Run(5 * time.Second)
	for _, g := range s.Leader().Member().Status(s.Leader().Perform).Groups {
		s.Expect(g.Primary == "", "group %d is said to have the primary %s", g.ID, g.Primary)
	}
}

// The last server reaches only the leader. So it has no lease, and cannot take the others' groups.
func TestStatusNamesNoDeadPrimaryThoughTheLeaderHearsAServerThatCannotServe(t *testing.T) {
	s := scene.NewScenario(t)
	s.Cut(s.Followers(), s.Servers[:1])
	scene.Each(s.Servers[1:], (*sim.Machine).Kill)
	s.Run(5 * time.Second)
	for _, g := range s.Leader().Member().Status(s.Leader().Perform).Groups {
		s.Expect(g.Primary == "" || s.At[g.Primary].Running(), "group %d is said to have the primary %s", g.ID, g.Primary)
	}
}

// The other members are a majority, so the servers keep their leases.
func TestStatusNamesThePrimariesThoughTheLeaderHearsNoServer(t *testing.T) {
	s := scene.NewScenario(t)
	s.Cut([]*sim.Machine{s.Leader()}, s.Servers)
	s.Run(5 * time.Second)
	s.Served()
	for _, g := range s.Leader().Member().Status(s.Leader().Perform).Groups {
		s.Expect(g.Primary != "", "group %d is served, and is said to have no primary", g.ID)
	}
}
