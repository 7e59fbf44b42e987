package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// In these stories more members forget than a store can outvote, so only the servers know better.

// proved is in the reason that a member gives, once a server has proved a loss.
const proved = "has a member's signature for it"

func withFiles(s *sim.Setup) { s.Files = true }

func inFourAndSix(t *testing.T, tell func(scene.Story)) {
	for _, n := range []int{4, 6} {
		t.Run(fmt.Sprint(n), func(t *testing.T) { tell(scene.NewStory(t, withFiles, scene.WithMembers(n))) })
	}
}

// snapshotAll takes a snapshot of each of some members, and returns a function that restores them all.
func snapshotAll(s scene.Story, members []*sim.Machine) (restore func()) {
	s.Run(sim.MaxLead) // Timestamps follow the clock from now on.
	var snapshots []*sim.Snapshot
	scene.Each(members, func(m *sim.Machine) { snapshots = append(snapshots, m.Snapshot()) })
	return func() {
		for _, snapshot := range snapshots {
			snapshot.Restore(true)
		}
		if len(members) == len(s.Members) { // They have lost entries, and cannot help using the revisions again.
			clear(s.Judge.Terms)
			clear(s.Judge.Checksums)
			clear(s.Judge.Wanted) // Their catalog lacks a command. What matters is that no client is told so.
		}
	}
}

// acceptLoss does as docs/recovery.md says: it overrules the witnesses that a member's status lists.
func acceptLoss(s scene.Scenario) {
	var listed []ids.Address
	for _, w := range sim.Where(s.Members, (*sim.Machine).Running)[0].Member().Witnesses() {
		listed = append(listed, w.Address)
	}
	s.Judge.Lineage.Overruled = s.Servers
	overruleAtEveryMember(s, listed...)
}

func setWalls(machines []*sim.Machine, by time.Duration) {
	scene.Each(machines, func(m *sim.Machine) { m.SetWall(by) })
}

// The members' wall clocks go back with them, and are still wrong when the operator lets the store go on.
func TestStoreRestoredFromSnapshotsHaltsAndThenSendsNothingBack(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		restore := snapshotAll(s, s.Members)
		s.Confirmed(scene.Create(99))
		s.Run(time.Minute)
		absent := s.Servers[3]
		absent.PowerOff()
		s.Run(time.Minute)
		before := s.Get(s.Clients[0], 2)
		restore()
		setWalls(s.Members, -2*time.Minute)
		expectHalted(s, proved)
		why := s.Servers[0].Process.(*sim.TimestampServer).Ready(s.Servers[0].Clock())
		s.Expect(strings.Contains(fmt.Sprint(why), "gone back"), "a server says %q", fmt.Sprint(why))

		acceptLoss(s.Scenario)
		s.ExpectStillAbove(before, s.Clients[0])

		// A server that nobody has overruled brings a mark of the same lost entries.
		absent.Start()
		s.Until("it registers", func() bool { return s.Catalog().Servers[absent.Address].State == view.Live })
		s.ExpectStillAbove(before, s.NewClient())
	})
}

// Only ceilings are lost, and the marks bound those. Clients ask throughout.
func TestStoreRestoredFromSnapshotsNeedsNoOperatorIfNoCommandIsLost(t *testing.T) {
	for name, walls := range map[string]time.Duration{"right clocks": 0, "clocks go back too": -time.Minute} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s scene.Story) {
				restore := snapshotAll(s, s.Members)
				s.Run(time.Minute)
				before := s.Get(s.Clients[0], 2)
				restore()
				setWalls(s.Members, walls)
				s.ExpectServed(s.Clients[0], 2)
				s.ExpectStillAbove(before, s.NewClient())
			})
		})
	}
}

func TestStoreRestoredFromSnapshotsDeniesNoConfirmedTenant(t *testing.T) {
	for name, meanwhile := range map[string]func(s scene.Story){
		"servers in reach": func(scene.Story) {},
		"servers restart": func(s scene.Story) {
			scene.Each(s.Servers, (*sim.Machine).PowerOff)
			scene.Each(s.Servers, (*sim.Machine).Start)
		},
		"one server reaches one member": func(s scene.Story) {
			scene.Each(s.Servers[1:], (*sim.Machine).PowerOff)
			s.DisturbBoth(s.Servers[:1], s.Members[1:], sim.Noise{Loss: 1})
		},
		"the witnesses die": func(s scene.Story) {
			s.Run(time.Second)
			scene.Each(s.Servers, (*sim.Machine).PowerOff)
			scene.Each(s.Servers, (*sim.Machine).LoseFile)
			scene.Each(s.Servers, (*sim.Machine).Start)
		},
		"the store first passes the lost revisions": func(s scene.Story) {
			defer s.CutOff(s.Servers...)()
			for lost := s.Catalog().Applied; !lost.Before(s.A.Member().Catalog().Applied); {
				s.Perform(catalog.Operation{Kind: catalog.Pause})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s scene.Story) {
				restore := snapshotAll(s, s.Members)
				s.Confirmed(scene.Create(99))
				s.Run(300 * sim.Milli)
				restore()
				meanwhile(s)
				s.Run(time.Second)
				call := s.Ask(s.NewClient(), 99)
				s.Expect(call.Outcome == history.GaveUp, "the store has lost the tenant, and answered: %v", call.Call)
				expectHalted(s, proved)
			})
		})
	}
}

// An election puts the store's positions after all that the servers remember.
func TestRestoredStoreHaltsThoughItHasElectedAnotherLeader(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		restore := snapshotAll(s, s.Members)
		s.Confirmed(scene.Create(99))
		s.Run(time.Minute)
		before := s.Get(s.Clients[0], 2)
		reconnect := s.CutOff(s.Servers...)
		restore()
		setWalls(s.Members, -time.Minute)
		s.A.Pause()
		s.Run(time.Second)
		s.A.Resume()
		reconnect()
		expectHalted(s, proved)
		acceptLoss(s.Scenario)
		s.ExpectStillAbove(before, s.Clients[0])
	})
}

// The members that were not restored have the entries, so nobody has to be asked.
func TestRestoredMajorityGoesOnFromTheOthersLogs(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		restored := append([]*sim.Machine{s.A}, s.Bare[1:]...)
		restore := snapshotAll(s, restored)
		s.Confirmed(scene.Create(99))
		s.Run(time.Minute)
		before := s.Get(s.Clients[0], 2)
		scene.Each(s.Members, (*sim.Machine).PowerOff)
		restore()
		clear(s.Judge.Terms)
		clear(s.Judge.Checksums)
		expectHalted(s, proved)
		scene.Each(s.Members, (*sim.Machine).Start)
		s.ExpectStillAbove(before, s.Clients[0])
		s.ExpectKnown(s.Ask(s.Clients[0], 99))
	})
}

func TestThiefWithAServersKeyHaltsNoStore(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 5 })
	thief := sim.Where(s.Servers, func(m *sim.Machine) bool { return s.Catalog().Leads(m.Address) == 0 })[0]
	for _, forge := range []func(*trail.Mark){
		func(m *trail.Mark) {}, // By now an old one.
		func(m *trail.Mark) { m.Position.Revision += 1000 },
		func(m *trail.Mark) { m.Position.Term++ },
		func(m *trail.Mark) { m.Digest++ },
		func(m *trail.Mark) { m.Settled++ },
	} {
		mark := s.Catalog().Mark()
		forge(&mark)
		s.Run(time.Second)
		scene.Each(s.Members, func(m *sim.Machine) {
			scene.Say(s.World, thief, m, &msg.Message{Cluster: s.Catalog().Cluster, Mark: &mark})
		})
		s.Undisturbed(time.Second, 100*sim.Milli)
	}
}

// twoOldDisksAndSlowClocks reverts two members in a blackout, disks and clocks, and the clocks of half of the servers too. It
// returns the last timestamp of tenant 2, which was never advanced. Nothing has started again yet.
func twoOldDisksAndSlowClocks(s scene.Story) (before stamp.Timestamp) {
	reverted := []*sim.Machine{s.B, s.Bare[len(s.Bare)-1]}
	disks := [][]byte{reverted[0].Backup(), reverted[1].Backup()}
	scene.Each(s.Lagging, (*sim.Machine).PowerOff)
	s.Run(2 * time.Minute)
	before = s.Get(s.Clients[0], 2)
	s.Blackout()
	for i, m := range reverted {
		m.SwapDisk(disks[i])
	}
	setWalls(slices.Concat(reverted, s.Servers[:2]), -2*time.Minute)
	return before
}

// Only ceilings are lost, and the marks bound those. So the store needs no operator.
func TestTwoOldDisksAndSlowClocksSendNothingBack(t *testing.T) {
	for name, serversAfter := range map[string]time.Duration{"servers start at once": 0, "servers start later": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s scene.Story) {
				before := twoOldDisksAndSlowClocks(s)
				setWalls(s.Bare, -2*time.Minute) // The store then needs no server's clock to restart.
				scene.Each(s.Bare, (*sim.Machine).Start)
				s.Run(serversAfter)
				scene.Each(s.Servers, (*sim.Machine).Start)
				s.ExpectStillAbove(before, s.Clients[0])
			})
		})
	}
}

func TestRestartedServersKeepTwoOldDisksFromUndoingAnAdvance(t *testing.T) {
	inFourAndSix(t, func(s scene.Story) {
		reverted := []*sim.Machine{s.B, s.Bare[len(s.Bare)-1]}
		disks := [][]byte{reverted[0].Backup(), reverted[1].Backup()}
		scene.Each(s.Lagging, (*sim.Machine).PowerOff)
		s.Confirmed(s.Advance(2, time.Hour))
		before := s.Get(s.Clients[0], 2)
		s.Run(300 * sim.Milli)
		s.Blackout()
		for i, m := range reverted {
			m.SwapDisk(disks[i])
		}
		s.PowerOn(s.Bare...)
		expectHalted(s, proved)
		scene.Each(s.Members, (*sim.Machine).Start)
		s.ExpectStillAbove(before, s.Clients[0])
	})
}

// No process that runs remembers the lost minutes, and most clocks say that they never were.
func TestTwoOldDisksAndSlowClocksSendNothingBackThoughNoServerRemembers(t *testing.T) {
	if knownbug.Expect(t, scene.WentBack) {
		return
	}
	s := scene.NewStory(t, withFiles)
	before := twoOldDisksAndSlowClocks(s)
	scene.Each(s.Servers, (*sim.Machine).LoseFile)
	s.PowerOn(s.Bare...)
	s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
}

func TestRestartedServerKeepsOldDisksFromStartingASecondStore(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	first, server, stray := s.Members, s.Servers[3], s.Clients[1]
	old := first[:s.Majority()]
	var disks [][]byte
	scene.Each(old, func(m *sim.Machine) { disks = append(disks, m.Backup()) })
	scene.Each(old, func(m *sim.Machine) { s.Replace(m) })
	side := append([]*sim.Machine{server, stray}, old...)
	reconnect := s.CutOff(side...)
	scene.Each(side, (*sim.Machine).Kill)
	s.Run(time.Second)
	for i, m := range old {
		m.SwapDisk(disks[i])
		m.Retired = false
	}
	stray.StoreFlag, server.StoreFlag = sim.AddressesOf(first), sim.AddressesOf(old)
	scene.Each(side, (*sim.Machine).Start)
	call := s.Ask(stray, 2)
	s.Expect(call.Outcome == history.GaveUp && !s.Judge.Lineage.SecondStore, "a second store has started: %v", call.Call)

	scene.Each(old, (*sim.Machine).PowerOff)
	reconnect()
	s.Until("the server registers with the real store", func() bool { return s.Catalog().Servers[server.Address].State == view.Live })
}

// The old primary, one member and the client are cut off. The two restored members then go over to their side. No process there
// has heard of the failover, so they see just what they would if the rest had died, and must then serve.
func TestTwoRestoredMembersSendNothingBack(t *testing.T) {
	if knownbug.Expect(t, scene.WentBack) {
		return
	}
	s := scene.NewStory(t, withFiles)
	restored, unaware := s.Followers()[:2], s.Followers()[2]
	old, client := s.Primary(2), s.NewClient()
	s.Get(client, 2)
	restore := snapshotAll(s, restored)
	side := []*sim.Machine{old, client, unaware}
	reconnect := s.CutOff(side...)
	scene.Each(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != old }), func(m *sim.Machine) { m.BiasTime(time.Hour) }) // Or the clock would hide it.
	s.FailOver(2, old)
	before := s.Get(s.Clients[0], 2)
	s.Run(100 * sim.Milli)
	restore()
	reconnect()
	s.After(2*time.Second, s.CutOff(append(side, restored...)...))
	s.ExpectAbove(before, s.Ask(client, 2))
}

// With one member down, the fast clocks are two of the three members' and half of the servers'. That is what the store would
// see if they were right, and the others had just fallen an hour behind.
func TestHalfOfTheClocksDragNothingWhileAMemberIsDown(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewStory(t, withFiles)
		if fault {
			s.Members[3].PowerOff()
		}
		s.Run(sim.MaxLead)
		fast := slices.Concat(s.Members[:2], s.Servers[:2])
		setWalls(fast, time.Hour)
		s.Run(10 * time.Second)
		s.Get(s.Clients[0], 2)
		setWalls(fast, 0)
		s.Run(time.Minute)
		lead := s.Get(s.Clients[0], 2).Time().Sub(sim.Origin) - s.Now()
		s.Expect(lead < sim.MaxLead, "a minute after the clocks were put right, a timestamp is %v ahead", lead)
	})
}

// The store never hears a mark, and so does not halt. But each registration brings one too.
func TestServerServesUnderNoRestoredStoreThoughItsMarksAreLostOnTheWay(t *testing.T) {
	s := scene.NewStory(t, withFiles)
	restore := snapshotAll(s, s.Members)
	s.Run(time.Minute)
	before := s.Get(s.Clients[0], 2)
	s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Mark != nil }})
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	restore()
	setWalls(s.Members, -time.Minute)
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.ExpectAbove(before, s.Ask(s.NewClient(), 2))
}

// The store restarts under fast clocks, and then from old disks under right ones. The only server's file is from the lost era,
// whose number is the higher. No command is lost, so the restart that its mark brings about must not wait for an operator.
func TestFileFromALostEraHoldsUpNoRestart(t *testing.T) {
	if testing.Short() {
		t.Skip("few seeds would show the bug, so this runs many")
	}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			scene.NewStory(t, withFiles, func(s *sim.Setup) { s.Seed += seed }).ServeAfterALostEra(false)
		})
	}
}

// The members see just what they would if every server had died at the moment of the snapshots, and must then serve.
func TestRestoredStoreSendsNothingBackThoughOnlyANewServerReachesIt(t *testing.T) {
	if knownbug.Expect(t, scene.WentBack) {
		return
	}
	s := scene.NewStory(t, withFiles)
	restore := snapshotAll(s, s.Members)
	s.Run(time.Minute)
	before := s.Get(s.Clients[0], 2)
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	s.Run(time.Second)
	restore()
	setWalls(s.Members, -time.Minute)
	s.Servers[0].LoseFile()
	s.Servers[0].Start()
	s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
}

func TestServerRegistersWithItsFileAfterAChangeOfMembers(t *testing.T) {
	for name, flagUpdated := range map[string]bool{"its flag names the former members": false, "its flag names the present ones": true} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t, withFiles)
			server, former := s.Servers[0], sim.AddressesOf(s.Members)
			s.Perform(scene.RemoveMember(s.C))
			s.Run(2 * time.Second)
			server.Kill()
			s.Run(2 * time.Second)
			server.StoreFlag = former
			if flagUpdated {
				server.StoreFlag = s.Catalog().Membership.Members
			}
			server.Start()
			s.Until("it has a lease", func() bool { return server.Process.(*sim.TimestampServer).Ready(server.Clock()) == nil })
		})
	}
}

// Each time the clocks go back with the disks, and so would give the second restart the era of the first. A server that ran in
// that era would take the new one's positions for its own, and never follow the store again.
func TestStoreThatGoesBackTwiceTakesNoEraAgain(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewStory(t, withFiles, func(s *sim.Setup) { s.Seed += seed })
			all := scene.Together(s.Members)
			restore, disks, taken := snapshotAll(s, all), all.Backup(), s.Now()
			for range 2 {
				s.Run(10 * time.Second)
				before := s.Get(s.Clients[0], 2)
				restore()
				all.PowerOff()
				all.SwapDisk(disks)
				setWalls(slices.Concat(s.Members, s.Servers), taken-s.Now())
				all.Start()
				s.Run(5 * time.Second)
				acceptLoss(s.Scenario)
				s.ExpectStillAbove(before, s.Clients[0])
				for _, m := range s.Servers {
					s.Until("every server has a lease", func() bool { return m.Process.(*sim.TimestampServer).Ready(m.Clock()) == nil })
				}
			}
		})
	}
}
