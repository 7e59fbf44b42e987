package recovery

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

const replaced = "was restored in place of this one"

// laterFile returns the file of a cluster that ran at the same addresses, an hour later.
func laterFile(s scene.Story, descent *catalog.Descent) server.Memory {
	c := s.Catalog()
	mark := c.Mark()
	mark.Limit += 3600 * stamp.Second
	return server.Memory{Cluster: 77, Mark: mark, Membership: c.Membership, Descent: descent}
}

func restoredFrom(s scene.Story, after time.Duration, ancestry ...ids.ClusterID) *catalog.Descent {
	return &catalog.Descent{Live: true, Ancestry: ancestry, Restored: stamp.At(sim.Origin.Add(s.Now() + after))}
}

// returnAfter cuts the power for a minute, in which some servers get another cluster's file.
func returnAfter(s scene.Story, file server.Memory, servers ...*sim.Machine) {
	s.Blackout()
	scene.Each(servers, func(m *sim.Machine) { m.AddFile(file) })
	s.Run(time.Minute)
}

func TestReplacedStoreServesNothingBesideOneServerThatRemembersItsSuccessor(t *testing.T) {
	for name, descent := range map[string]func(scene.Story) *catalog.Descent{
		"child":           func(s scene.Story) *catalog.Descent { return restoredFrom(s, 0, s.Catalog().Cluster) },
		"grandchild":      func(s scene.Story) *catalog.Descent { return restoredFrom(s, 0, 55, s.Catalog().Cluster) },
		"a released file": func(scene.Story) *catalog.Descent { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s scene.Story) {
				returnAfter(s, laterFile(s, descent(s)), s.Servers[0])
				s.PowerOn(s.Members...)
				expectHalted(s, replaced)
				s.Servers[0].PowerOff()
				expectHalted(s, replaced)
			})
		})
	}
}

// The server has never been in the store's cluster, which was restored from the same backup as the one that it remembers.
func TestServerRefusesOnlyTheEarlierOfTwoRestores(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, storeIsEarlier bool) {
		s := scene.NewStory(t, withFiles, func(setup *sim.Setup) { setup.Restored = time.Second })
		after := map[bool]time.Duration{true: time.Minute, false: -time.Hour}[storeIsEarlier]
		file := laterFile(s, restoredFrom(s, after, s.Catalog().Ancestry()...))
		returnAfter(s, file)
		s.Servers[0].LoseFile()
		s.Servers[0].AddFile(file)
		s.PowerOn(s.Members...)
		if storeIsEarlier {
			expectHalted(s, replaced)
		} else {
			s.ExpectServed(s.Clients[0], 2)
			s.AllRegister(0)
		}
	})
}

// One server's key may be stolen.
func TestRunningStoreHaltsForTwoServersThatRememberItsSuccessorAndNotForOne(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		late := s.Servers[:2]
		returnAfter(s, laterFile(s, restoredFrom(s, 0, s.Catalog().Cluster)), late...)
		scene.Each(s.Members, (*sim.Machine).Start)
		scene.Each(s.Servers[1:], (*sim.Machine).Start)
		late[1].PowerOff()
		s.ExpectServed(s.Clients[0], 2)

		late[0].Start()
		s.Run(5 * time.Second)
		s.ExpectServed(s.Clients[0], 2)
		s.Expect(len(s.Leader().Member().Witnesses()) == 1, "the witnesses are %v", s.Leader().Member().Witnesses())

		late[1].Start()
		s.Run(5 * time.Second)
		expectHalted(s, replaced)
	})
}

func TestReturnToAReplacedStoreOutlastsTheOverrule(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		returnAfter(s, laterFile(s, restoredFrom(s, 0, s.Catalog().Cluster)), s.Servers...)
		s.PowerOn(s.Members...)
		expectHalted(s, replaced)
		scene.Each(s.Servers, func(m *sim.Machine) { overruleAtEveryMember(s.Scenario, m.Address) })
		s.ExpectServed(s.Clients[0], 2)
		s.Run(3 * time.Second)
		s.Blackout() // The members forget the overrule.
		s.PowerOn(s.Members...)
		s.ExpectServed(s.Clients[0], 2)
	})
}

func TestFileOfADrillOrOfAnUnrelatedClusterHoldsUpNoRestart(t *testing.T) {
	for name, change := range map[string]func(*server.Memory){
		"a drill":                  func(m *server.Memory) { m.Descent = &catalog.Descent{Restored: m.Mark.Limit} },
		"a drill of release 0.3.0": func(m *server.Memory) { m.Membership.Members = []ids.Address{"w:1", "x:1", "y:1", "z:1"} },
		"a second init":            func(m *server.Memory) { m.Descent = &catalog.Descent{Live: true} },
		"another cluster's restore": func(m *server.Memory) {
			m.Descent = &catalog.Descent{Live: true, Ancestry: catalog.Ancestry{55}, Restored: m.Mark.Limit}
		},
		"an empty store of 0.3.0":   func(m *server.Memory) { m.Mark.Command = trail.Step{} },
		"an earlier store of 0.3.0": func(m *server.Memory) { m.Mark.Limit = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t, withFiles)
			file := laterFile(s, nil)
			change(&file)
			returnAfter(s, file, s.Servers...)
			s.PowerOn(s.Members...)
			s.ExpectServed(s.Clients[0], 2)
		})
	}
}
