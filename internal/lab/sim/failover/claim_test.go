package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// To the standby's upstream, the primary looks dead. The other members still hear it, so no failover will come.
func TestMemberThatHasJustLostAPrimaryDoesNotHoldBackAClaim(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(3*time.Second), func(s *sim.Setup) { s.Servers, s.Groups = 2, 1 })
	primary, standby, deaf := s.Primary(1), s.Standby(1), s.Follower()
	heal := s.Cut([]*sim.Machine{standby}, sim.Where(s.Members, func(m *sim.Machine) bool { return m != deaf }))
	s.Run(500 * sim.Milli) // The standby now sends its proposals to that member.
	heal()
	s.Cut([]*sim.Machine{primary}, slices.Concat(s.Clients, s.Servers, []*sim.Machine{deaf}))
	s.Run(1800 * sim.Milli)
	s.Expect(s.Primary(1) == standby, "nobody has claimed its group")
	s.Served()
}

// A standby hears clients and servers, but only the store hears the standby. So the primary seems silent to it, whenever
// a client that has trouble of its own turns to the standby. As primary, the standby would serve nobody.
func TestStandbyThatNoClientHearsClaimsNoGroup(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers, s.Groups = 2, 1 })
	primary, mute := s.Primary(1), s.Standby(1)
	troubled := s.NewClient()
	s.Disturb([]*sim.Machine{mute}, slices.Concat(s.Clients, s.Servers), sim.Noise{Loss: 1})
	heal := s.Cut([]*sim.Machine{troubled}, []*sim.Machine{primary})
	epoch, call := s.Group(1).Epoch, troubled.Call(1, 1, sim.NoTimeout)
	s.Run(5 * time.Second)
	s.Expect(s.Group(1).Epoch == epoch, "the group was taken from a primary that served every other client")
	heal()
	s.Until("the troubled client is served", func() bool { return call.Ended })
}

// The story of seed 1213. A queued handover takes the group from the only server in reach, before that has answered anybody.
func TestServerThatIsPromotedInPassingKeepsItsUrgentClaim(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers, s.Groups = 3, 1 })
	first, reached := s.Primary(1), s.Standby(1)
	hidden := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != reached })
	last := sim.Where(hidden, func(m *sim.Machine) bool { return m != first })[0]
	heal := s.Disturb([]*sim.Machine{reached}, s.Members, sim.Noise{Loss: 1, Only: scene.Proposals})
	s.Disturb(s.Members, []*sim.Machine{reached}, sim.Noise{Lag: 20 * sim.Milli}) // So that no round ends before the seal arrives.
	s.Cut(hidden, slices.Concat(s.Clients, s.Servers))
	s.Run(3 * time.Second)
	s.Begin(scene.Handover(s.Group(1).ID, reached))
	s.Begin(scene.Handover(s.Group(1).ID, last))
	s.Until("both handovers are done", func() bool { return s.Primary(1) == last })
	heal()
	s.Expect(s.Await(650*sim.Milli, func() bool { return s.Primary(1) == reached }), "it has not claimed the group back")
}
