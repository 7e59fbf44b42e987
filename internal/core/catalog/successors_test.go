package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// afterStorm has twelve servers with twenty groups each. Every server has failed lately, and s1 longest ago.
func afterStorm(t *testing.T) (s *fixture, servers []ids.Address) {
	s = formed(t, zoned(4, 4, 4)...)
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 240, Tenants: 240}})
	for _, server := range s.ServersWhere(nil) {
		servers = append(servers, server.Address)
		s.recordFlap(server, 1)
		s.wait(stamp.Second)
	}
	return s, servers
}

func (s *fixture) failOverWith(cmd Command, dead ...ids.Address) {
	s.suspect(dead...)
	cmd.Dismissed = s.dismissal(dead)
	s.commit(cmd)
}

func TestHealthiestServerDoesNotInheritEveryGroup(t *testing.T) {
	for name, busy := range map[string]bool{"the others have failed since": false, "the others are overloaded": true} {
		t.Run(name, func(t *testing.T) {
			s, servers := afterStorm(t)
			var cmd Command
			if busy {
				cmd.Degraded = s.dismissal(servers[1:]).Incarnations
				cmd.Busy = slices.Clone(cmd.Degraded)
			}
			s.failOverWith(cmd, servers[9:]...)
			for _, server := range servers {
				if led := s.Leads(server); led > 34 {
					t.Errorf("%s leads %d groups, and its share is 27", server, led)
				}
			}
		})
	}
}

// The others may be dead, or on bad links. A group that went to one would wait out another failover, and perhaps many.
func TestFullServerIsABetterSuccessorThanOneThatServesNothing(t *testing.T) {
	s, servers := afterStorm(t)
	s.failOverWith(Command{Degraded: s.dismissal(servers[1:]).Incarnations}, servers[9:]...)
	if led := s.Leads(servers[0]); led != 80 {
		t.Errorf("the only healthy server leads %d groups; want its own 20 and all 60 others", led)
	}
}

func TestDrainedServerInheritsNothingWhileAnotherMemberIsHealthy(t *testing.T) {
	s := formed(t, zoned(1, 1, 1)...)
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 90, Tenants: 90}})
	s.do(Operation{Kind: Drain, Server: "s1"})
	s.kill("s2")
	if led := s.Leads("s1"); led != 0 {
		t.Errorf("the drained server leads %d groups", led)
	}
	s.kill("s3")
	if led := s.Leads("s1"); led != 90 {
		t.Errorf("the drained server is the last, and leads %d groups of 90", led)
	}
}
