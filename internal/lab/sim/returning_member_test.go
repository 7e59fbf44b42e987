package sim

import (
	"testing"
	"time"
)

// The process keeps running, and so remembers the last link that it accepted of each server.
func TestNobodyNoticesARemovedMemberBeingAddedAgain(t *testing.T) {
	for name, leave := range map[string]func(scenario) *Machine{
		"a member":   scenario.follower,
		"a newcomer": scenario.halfAdd,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.Run(time.Second)
			m := leave(s)
			before := s.Catalog().Applied.Revision
			s.do(removeMember(m))
			s.Run(time.Second)
			s.do(addMember(m))
			s.Run(2 * time.Second)
			for _, server := range s.Catalog().ServersWhere(nil) {
				s.expect(server.Revision <= before, "%s has registered anew", server.Address)
			}
		})
	}
}
