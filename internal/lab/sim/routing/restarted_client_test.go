package routing

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A client dies while the reply to its first request is on its way. Its next process makes the same call from the
// same address, and that reply arrives before its own.
func TestRestartedClientTakesNoReplyToItsEarlierProcess(t *testing.T) {
	s := scene.NewStory(t)
	client := s.NewClient()
	deliver := s.Disturb(s.Servers, []*sim.Machine{client}, sim.Noise{Stall: true})
	client.Call(2, 1, sim.RecoveryLimit)
	s.Run(20 * sim.Milli)
	client.Kill()
	before := s.Get(s.Clients[0], 2)

	client.Start()
	s.After(20*sim.Milli, deliver)
	s.ExpectStillAbove(before, client)
}
