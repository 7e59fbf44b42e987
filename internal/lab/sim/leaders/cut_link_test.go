package leaders

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// cutFromLeader returns a primary that every member but the leader hears.
func cutFromLeader(t *testing.T) (scene.Scenario, *sim.Machine) {
	s := scene.NewScenario(t, scene.WithMembers(6), func(s *sim.Setup) { s.CompactBytes = 0 })
	s.Run(time.Second)
	server := s.Primary(2)
	s.Cut([]*sim.Machine{server}, []*sim.Machine{s.Leader()})
	s.Run(8 * time.Second)
	s.Expect(s.Primary(2) == server, "the server has lost its group")
	return s, server
}

func TestLongListWaitsForNoFailoverThatOnlyTheLeaderWants(t *testing.T) {
	s, _ := cutFromLeader(t)
	before, create := s.Catalog().Owners.Len(), createRandom(s, 100_000)
	s.Begin(create)
	s.Run(3 * time.Second)
	s.Expect(s.Catalog().Owners.Len() == before+len(create.Tenants), "only %d tenants are listed", len(s.Catalog().List.Tenants))
}

func TestStatusCallsNoServerDownThatOnlyTheLeaderDoesNotHear(t *testing.T) {
	s, server := cutFromLeader(t)
	var status report.Status
	for range 100 {
		s.Run(100 * sim.Milli)
		status = s.Leader().Member().Status(s.Leader().Perform)
		s.Expect(len(status.AtRisk(report.NoPrimary)) == 0, "the status says %q", status.Problems)
	}
	named := func(problem string) bool {
		return strings.HasPrefix(problem, "Not heard by") && strings.Contains(problem, string(server.Address))
	}
	s.Expect(slices.ContainsFunc(status.Problems, named), "the status does not name the cut link: %q", status.Problems)
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	s.Run(8 * time.Second)
	status = s.Leader().Member().Status(s.Leader().Perform)
	s.Expect(!slices.ContainsFunc(status.Problems, named), "a dead server is said to be heard: %q", status.Problems)
}
