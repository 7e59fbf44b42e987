package sim

import "testing"

// A client dies while the reply to its first request is on its way. Its next process makes the same call from the
// same address, and that reply arrives before its own.
func TestRestartedClientTakesNoReplyToItsEarlierProcess(t *testing.T) {
	s := newStory(t)
	client := s.NewClient()
	deliver := s.Disturb(s.Servers, []*Machine{client}, Noise{Stall: true})
	client.Call(2, 1, recoveryLimit)
	s.Run(20 * ms)
	client.Kill()
	before := s.get(s.Clients[0], 2)

	client.Start()
	s.After(20*ms, deliver)
	s.expectStillAbove(before, client)
}
