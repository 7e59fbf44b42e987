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

// A standby hears clients and servers, but only the store hears the standby. So the primary seems silent to it, whenever
// a client that has trouble of its own turns to the standby. As primary, the standby would serve nobody.
func TestStandbyThatNoClientHearsClaimsNoGroup(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers, s.Groups = 2, 1 })
	primary, mute := s.Primary(1), s.standby(1)
	troubled := s.NewClient()
	s.Disturb([]*Machine{mute}, slices.Concat(s.Clients, s.Servers), Noise{Loss: 1})
	heal := s.Cut([]*Machine{troubled}, []*Machine{primary})
	epoch, call := s.group(1).Epoch, troubled.Call(1, 1, noTimeout)
	s.Run(5 * time.Second)
	s.expect(s.group(1).Epoch == epoch, "the group was taken from a primary that served every other client")
	heal()
	s.until("the troubled client is served", func() bool { return call.Ended })
}

// The story of seed 1213. A queued handover takes the group from the only server in reach, before that has answered anybody.
func TestServerThatIsPromotedInPassingKeepsItsUrgentClaim(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers, s.Groups = 3, 1 })
	first, reached := s.Primary(1), s.standby(1)
	hidden := where(s.Servers, func(m *Machine) bool { return m != reached })
	last := where(hidden, func(m *Machine) bool { return m != first })[0]
	heal := s.Disturb([]*Machine{reached}, s.Members, Noise{Loss: 1, Only: proposals})
	s.Disturb(s.Members, []*Machine{reached}, Noise{Lag: 20 * ms}) // So that no round ends before the seal arrives.
	s.Cut(hidden, slices.Concat(s.Clients, s.Servers))
	s.Run(3 * time.Second)
	s.begin(handover(s.group(1).ID, reached))
	s.begin(handover(s.group(1).ID, last))
	s.until("both handovers are done", func() bool { return s.Primary(1) == last })
	heal()
	s.expect(s.Await(650*ms, func() bool { return s.Primary(1) == reached }), "it has not claimed the group back")
}
