package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func tellsOfFiles(m *msg.Message) bool { return m != nil && (m.Files != nil || m.Recollection != nil) }

// formAgainAfterAnAdvance loses the store's disks. Only the first server keeps its file.
func formAgainAfterAnAdvance(s scene.Story) {
	s.Perform(s.Advance(1, time.Hour))
	s.Run(2 * time.Second)
	s.Blackout()
	scene.Each(s.Clients, (*sim.Machine).PowerOff)
	scene.Each(s.Members, func(m *sim.Machine) { m.SwapDisk(nil) })
	scene.Each(s.Servers[1:], (*sim.Machine).LoseFile)
	scene.Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).Start)
	s.Until("all have registered", func() bool { return len(s.Members[0].Member().Catalog().Servers) == len(s.Servers) })
}

func expectNoInit(s scene.Story) {
	s.T.Helper()
	for range 15 {
		scene.Each(s.Members, func(m *sim.Machine) {
			m.Perform(func(now clock.Instant) { _ = m.Member().Submit(now, 1, s.InitOperation()) })
		})
		s.Run(time.Second)
		s.Expect(len(s.Members[0].Member().Catalog().Groups) == 0, "the store took an init")
	}
}

func TestInitWaitsForAServerWhoseFilesDoNotArrive(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	s.AddNoise(s.Servers[0], sim.Noise{Loss: 1, Only: tellsOfFiles})
	formAgainAfterAnAdvance(s)
	expectNoInit(s)
	s.Servers[0].PowerOff()
	expectNoInit(s)
}

func TestFilesCountAfterTheirServerHasStopped(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	formAgainAfterAnAdvance(s)
	s.Run(time.Second)
	s.Servers[0].PowerOff()
	expectNoInit(s)

	scene.Each(s.Members, (*sim.Machine).PowerOff) // Only the catalog's record of the server is left.
	scene.Each(s.Members, (*sim.Machine).Start)
	expectNoInit(s)
}

// The mark comes from the leader, and the keys with the view.
func TestRevocationIsConfirmedOnlyOnceMostFilesHaveItsKey(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		s.Run(sim.MaxLead)
		s.After(100*sim.Milli, s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1, Only: scene.Deltas}))
		key := ids.RevokedKey{Key: 7, Until: sim.Origin.Add(time.Hour).UnixMilli()}
		s.Perform(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{key}})
		saved := sim.Where(s.Servers, func(m *sim.Machine) bool { return slices.Contains(m.SavedMemory().RevokedKeys, key) })
		s.Expect(2*len(saved) > len(s.Servers), "only %v have the key in their files", saved)
	})
}

func TestAdvanceIsConfirmedOnlyOnceMostFilesHaveItsOffset(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		s.Run(sim.MaxLead)
		s.After(100*sim.Milli, s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1, Only: scene.Deltas}))
		s.Begin(s.Advance(1, time.Hour))
		s.Begin(catalog.Operation{Kind: catalog.Pause}) // The leader asks for saves of this one, and those count for both.
		s.Until("the offset is in use", func() bool { return s.Catalog().Offsets[1].InUse != 0 })
		saved := sim.Where(s.Servers, func(m *sim.Machine) bool { return len(m.SavedMemory().Advanced) > 0 })
		s.Expect(2*len(saved) > len(s.Servers), "only %v have the advance in their files", saved)
	})
}

// The server hears only a member that has been cut off since before its cluster had groups.
func TestLaggingMemberLeadsNoServerIntoAClusterThatItWouldRefuse(t *testing.T) {
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{
		Size: sim.Size{Servers: 4, Groups: 1, Tenants: 2, Clients: 1}, Seed: *scene.ScenarioSeed, Members: 4, Latency: sim.Milli, Sync: sim.Milli, Files: true,
	}), T: t}
	stray := s.Servers[0]
	stray.PowerOff()
	s.Until("the store has a leader", func() bool { return s.Leader() != nil && len(s.Catalog().Servers) == 3 })
	s.Run(time.Second)
	lagging := s.Follower()
	rejoin := s.Cut([]*sim.Machine{lagging}, s.Others(lagging, stray))
	s.Perform(s.InitOperation())
	stray.AddFile(server.Memory{Cluster: 77, Mark: s.Catalog().Mark(), Membership: s.Catalog().Membership, Descent: &catalog.Descent{Live: true}})
	heal := s.Cut([]*sim.Machine{stray}, s.Others(lagging, stray))
	stray.Start()
	s.Run(3 * time.Second)
	heal()
	rejoin()
	s.Run(5 * time.Second)
	s.Expect(s.Catalog().Servers[stray.Address] == nil, "the server has joined")
}
