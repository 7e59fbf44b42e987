package commands

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// raiseAtOnce has every server ask for the ceiling of a group that it leads, in the same moment, and returns how many did.
func raiseAtOnce(s scene.Scenario) (asked int) {
	for _, m := range s.Servers {
		for _, id := range slices.Sorted(s.Catalog().GroupsLedBy(m.Address)) {
			raise := []catalog.Raise{{Group: id, Epoch: s.Catalog().Groups[id].Epoch}}
			proposal := &catalog.Proposal{Server: m.Address, Incarnation: s.Catalog().Servers[m.Address].Incarnation, Raise: raise}
			scene.Say(s.World, m, s.Leader(), &msg.Message{Proposal: proposal})
			asked++
			break
		}
	}
	return asked
}

func TestEachServerLearnsItsOwnCeilingsFromASharedEntry(t *testing.T) {
	const servers = 30
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Size = sim.Size{Servers: servers, Groups: servers, Tenants: servers, Clients: 1} })
	s.Run(2 * time.Second)
	told := 0
	for _, m := range s.Servers {
		heard := false
		s.Disturb(s.Members, []*sim.Machine{m}, sim.Noise{Only: func(message *msg.Message) bool {
			if message == nil || message.Raised == nil || len(message.Raised.Ceilings) == 0 {
				return false
			}
			group := s.Catalog().Groups[message.Raised.Ceilings[0].Group]
			s.Expect(group.Primary == m.Address, "%v was told the ceiling of a group of %s", m, group.Primary)
			if !heard {
				heard, told = true, told+1
			}
			return false
		}})
	}
	before := s.Catalog().Applied.Revision
	asked := raiseAtOnce(s)
	s.Until("every server is told its ceiling", func() bool { return told >= asked })
	entries := int(s.Catalog().Applied.Revision - before)
	s.Expect(asked > servers/2 && entries < asked/3, "%d raises took %d entries", asked, entries)
	s.Served()
}
