package routing

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// TCP's retransmissions make streams seconds late. Clients once took that for a queue, and then seldom repeated their datagrams.
func TestQuietClientsAreServedThoughHalfOfTheirPacketsAreLostAndStreamsAreLate(t *testing.T) {
	t.Parallel()
	size := sim.Size{Servers: 6, Groups: 60, Tenants: 1200}
	setup := sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Lease: scene.Adaptive, Latency: sim.Milli / 10, Sync: sim.Milli}
	s := scene.Scenario{World: sim.NewWorld(setup), T: t}
	s.Form()
	expectServedInTime := askQuietly(s)
	s.Run(4 * time.Second)
	cluster, onStream := s.Others(s.Clients...), func(m *msg.Message) bool { return m == sim.Stream }
	s.DisturbBoth(s.Clients, cluster, sim.Noise{Loss: 0.5, Only: sim.ClientDatagrams})
	s.DisturbBoth(s.Clients, cluster, sim.Noise{Late: 0.75, Delay: 2 * time.Second, Only: onStream})
	s.Run(3 * time.Second)
	s.Primary(1).PowerOff()
	s.Run(15 * time.Second)
	expectServedInTime()
}
