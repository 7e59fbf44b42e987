package thieves

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The thief has a copy of a member's catalog, and a server's key. It signs the mark of a command that never was.
func TestThiefWithAMembersDiskAndAServersKeyHaltsNoStore(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		if fault && knownbug.Expect(t, `false halt`) {
			return
		}
		s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 5 })
		thief := sim.Where(s.Servers, func(m *sim.Machine) bool { return s.Catalog().Leads(m.Address) == 0 })[0]
		stolen := *s.Catalog()
		stolen.Applied.Revision += 1000
		stolen.Trail.Command = trail.Step{Revision: stolen.Applied.Revision}
		if !fault { // The control has no disk, and so must make the key up.
			stolen.MilestoneKey[0]++
		}
		scene.Each(s.Members, func(m *sim.Machine) {
			scene.Say(s.World, thief, m, &msg.Message{Cluster: stolen.Cluster, Mark: new(stolen.Mark())})
		})
		s.Run(5 * time.Second)
		s.Get(s.Clients[0], 2)
	})
}
