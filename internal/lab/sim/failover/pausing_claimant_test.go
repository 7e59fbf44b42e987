package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestOnlyServerInReachServesThoughItKeepsPausing(t *testing.T) {
	if knownbug.Expect(t, `tenant 2 was not served within 10 s`) {
		return
	}
	s := scene.NewStory(t)
	client, near := s.Clients[0], s.Primary(2)
	s.Get(client, 2)
	s.Cut([]*sim.Machine{client, near}, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != near }))
	s.Stutter(300*sim.Milli, 500*sim.Milli, near)
	s.Run(2 * time.Second)
	s.ExpectServed(client, 2)
}
