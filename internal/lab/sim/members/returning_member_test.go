package members

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The process keeps running, and so remembers the last link that it accepted of each server.
func TestNobodyNoticesARemovedMemberBeingAddedAgain(t *testing.T) {
	for name, leave := range map[string]func(scene.Scenario) *sim.Machine{
		"a member":   scene.Scenario.Follower,
		"a newcomer": scene.Scenario.HalfAdd,
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			s.Run(time.Second)
			m := leave(s)
			before := s.Catalog().Applied.Revision
			s.Perform(scene.RemoveMember(m))
			s.Run(time.Second)
			s.Perform(scene.AddMember(m))
			s.Run(2 * time.Second)
			for _, server := range s.Catalog().ServersWhere(nil) {
				s.Expect(server.Revision <= before, "%s has registered anew", server.Address)
			}
		})
	}
}
