package gathering

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A gatherer would save it some CPU, but add a third to its callers' waits: see journal/decisions/usual-wait.md.
func TestBusyServerOfASmallFleetAsksTheMembersDirectly(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Lanes = lease.MaxLanes })
	var clients []*sim.Machine
	for range 40 {
		clients = append(clients, s.NewClient())
		s.Get(clients[len(clients)-1], 2)
	}
	offers := 0
	s.Disturb(s.Servers, s.Members, sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Offer != nil {
			offers++
		}
		return false
	}})
	for i, end := 0, s.Now()+300*sim.Milli; s.Now() < end; i++ {
		clients[i%len(clients)].Call(2, 1, sim.RecoveryLimit)
		s.Run(50 * sim.Us)
	}
	s.Expect(offers == 0, "it made %d offers", offers)
}
