package sim

import (
	"slices"
	"testing"
	"time"
)

// To the standby's upstream, the primary looks dead. The other members still hear it, so no failover will come.
func TestMemberThatHasJustLostAPrimaryDoesNotHoldBackAClaim(t *testing.T) {
	s := newScenario(t, withLease(3*time.Second), func(s *Setup) { s.Servers, s.Groups = 2, 1 })
	primary, standby, deaf := s.Primary(1), s.standby(1), s.follower()
	heal := s.Cut([]*Machine{standby}, where(s.Members, func(m *Machine) bool { return m != deaf }))
	s.Run(500 * ms) // The standby now sends its proposals to that member.
	heal()
	s.Cut([]*Machine{primary}, slices.Concat(s.Clients, s.Servers, []*Machine{deaf}))
	s.Run(1800 * ms)
	s.expect(s.Primary(1) == standby, "nobody has claimed its group")
	s.served()
}
