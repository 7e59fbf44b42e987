package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Servers repeat their registrations until those are applied. If each repeat were an entry, a slow store would only get slower.
func TestFleetThatRegistersWithASlowStoreWritesOneEntryForEachServer(t *testing.T) {
	s := scene.NewStory(t, func(s *sim.Setup) { s.Servers = 30 })
	crowd := s.Servers[4:]
	scene.Each(crowd, (*sim.Machine).Terminate)
	s.Run(3 * time.Second)
	s.Disturb(s.Members, s.Members, sim.Noise{Lag: 800 * sim.Milli, Only: func(m *msg.Message) bool { return m != nil && m.Reserved != nil }})
	before := s.Catalog().Applied.Revision
	scene.Each(crowd, (*sim.Machine).Start)
	s.Run(3 * time.Second)
	live := s.Catalog().ServersWhere(func(server *view.Server) bool { return server.State == view.Live })
	s.Expect(len(live) == len(s.Servers), "only %d servers have registered", len(live))
	entries := int(s.Catalog().Applied.Revision - before)
	s.Expect(entries < 3*len(crowd), "%d servers wrote %d entries", len(crowd), entries)
}
