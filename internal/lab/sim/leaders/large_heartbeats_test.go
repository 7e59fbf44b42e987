package leaders

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Once the members have changed, each tells the membership to those that it cannot hear, in a small datagram.
func TestFailoverIsInTimeThoughHeartbeatsAreTooLargeForDatagrams(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Fallback = true })
	s.Replace(s.Follower())
	s.Disturb(s.Members, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return datagram(m) && m.Membership == nil && m.Raft == nil }})
	heal := s.Cut(s.Members, s.Members)
	s.Run(time.Second)
	heal()
	s.Run(3 * time.Second)
	s.Primary(2).PowerOff()
	s.Get(s.Clients[0], 2)
}
