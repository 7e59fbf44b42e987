package sim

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
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// In these stories more members forget than a store can outvote, so only the servers know better.

// proved is in the reason that a member gives, once a server has proved a loss.
const proved = "has a member's signature for it"

func withFiles(s *Setup) { s.Files = true }

// withholdMarks loses every mark on its way to a server from now on. Servers then cannot prove what they see.
func (s scenario) withholdMarks() {
	s.Disturb(s.Members, s.Servers, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.NextMark != nil }})
}

func inFourAndSix(t *testing.T, tell func(story)) {
	for _, n := range []int{4, 6} {
		t.Run(fmt.Sprint(n), func(t *testing.T) { tell(newStory(t, withFiles, withMembers(n))) })
	}
}

// snapshotAll takes a snapshot of each of some members, and returns a function that restores them all.
func (s story) snapshotAll(members []*Machine) (restore func()) {
	s.Run(maxLead) // Timestamps follow the clock from now on.
	var snapshots []*Snapshot
	each(members, func(m *Machine) { snapshots = append(snapshots, m.Snapshot()) })
	return func() {
		for _, snapshot := range snapshots {
			snapshot.Restore(true)
		}
		if len(members) == len(s.Members) { // They have lost entries, and cannot help using the revisions again.
			clear(s.judge.terms)
			clear(s.judge.checksums)
			clear(s.judge.wanted) // Their catalog lacks a command. What matters is that no client is told so.
		}
	}
}

// acceptLoss does as docs/recovery.md says: it overrules the witnesses that a member's status lists.
func (s scenario) acceptLoss() {
	var listed []ids.Address
	for _, w := range where(s.Members, (*Machine).running)[0].member().Witnesses() {
		listed = append(listed, w.Address)
	}
	s.judge.lineage.overruled = s.Servers
	s.overruleAtEveryMember(listed...)
}

func setWalls(machines []*Machine, by time.Duration) {
	each(machines, func(m *Machine) { m.SetWall(by) })
}

// The members' wall clocks go back with them, and are still wrong when the operator lets the store go on.
func TestStoreRestoredFromSnapshotsHaltsAndThenSendsNothingBack(t *testing.T) {
	inFourAndSix(t, func(s story) {
		restore := s.snapshotAll(s.Members)
		s.confirmed(create(99))
		s.Run(time.Minute)
		absent := s.Servers[3]
		absent.PowerOff()
		s.Run(time.Minute)
		before := s.get(s.Clients[0], 2)
		restore()
		setWalls(s.Members, -2*time.Minute)
		s.expectHalted(proved)
		why := s.Servers[0].process.(*timestampServer).Ready(s.Servers[0].clock())
		s.expect(strings.Contains(fmt.Sprint(why), "gone back"), "a server says %q", fmt.Sprint(why))

		s.acceptLoss()
		s.expectStillAbove(before, s.Clients[0])

		// A server that nobody has overruled brings a mark of the same lost entries.
		absent.Start()
		s.until("it registers", func() bool { return s.Catalog().Servers[absent.Address].State == catalog.Live })
		s.expectStillAbove(before, s.NewClient())
	})
}

// Only ceilings are lost, and the marks bound those. Clients ask throughout.
func TestStoreRestoredFromSnapshotsNeedsNoOperatorIfNoCommandIsLost(t *testing.T) {
	for name, walls := range map[string]time.Duration{"right clocks": 0, "clocks go back too": -time.Minute} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s story) {
				restore := s.snapshotAll(s.Members)
				s.Run(time.Minute)
				before := s.get(s.Clients[0], 2)
				restore()
				setWalls(s.Members, walls)
				s.expectServed(s.Clients[0], 2)
				s.expectStillAbove(before, s.NewClient())
			})
		})
	}
}

func TestStoreRestoredFromSnapshotsDeniesNoConfirmedTenant(t *testing.T) {
	for name, meanwhile := range map[string]func(s story){
		"servers in reach": func(story) {},
		"servers restart": func(s story) {
			each(s.Servers, (*Machine).PowerOff)
			each(s.Servers, (*Machine).Start)
		},
		"one server reaches one member": func(s story) {
			each(s.Servers[1:], (*Machine).PowerOff)
			s.disturbBoth(s.Servers[:1], s.Members[1:], Noise{Loss: 1})
		},
		"the witnesses die": func(s story) {
			s.Run(time.Second)
			each(s.Servers, (*Machine).PowerOff)
			each(s.Servers, (*Machine).LoseFile)
			each(s.Servers, (*Machine).Start)
		},
		"the store first passes the lost revisions": func(s story) {
			defer s.cutOff(s.Servers...)()
			for lost := s.Catalog().Applied; !lost.Before(s.a.member().Catalog().Applied); {
				s.do(catalog.Operation{Kind: catalog.Pause})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFourAndSix(t, func(s story) {
				restore := s.snapshotAll(s.Members)
				s.confirmed(create(99))
				s.Run(300 * ms)
				restore()
				meanwhile(s)
				s.Run(time.Second)
				call := s.ask(s.NewClient(), 99)
				s.expect(call.Outcome == history.GaveUp, "the store has lost the tenant, and answered: %v", call.Call)
				s.expectHalted(proved)
			})
		})
	}
}

// An election puts the store's positions after all that the servers remember.
func TestRestoredStoreHaltsThoughItHasElectedAnotherLeader(t *testing.T) {
	inFourAndSix(t, func(s story) {
		restore := s.snapshotAll(s.Members)
		s.confirmed(create(99))
		s.Run(time.Minute)
		before := s.get(s.Clients[0], 2)
		reconnect := s.cutOff(s.Servers...)
		restore()
		setWalls(s.Members, -time.Minute)
		s.a.Pause()
		s.Run(time.Second)
		s.a.Resume()
		reconnect()
		s.expectHalted(proved)
		s.acceptLoss()
		s.expectStillAbove(before, s.Clients[0])
	})
}

// The members that were not restored have the entries, so nobody has to be asked.
func TestRestoredMajorityGoesOnFromTheOthersLogs(t *testing.T) {
	inFourAndSix(t, func(s story) {
		restored := append([]*Machine{s.a}, s.bare[1:]...)
		restore := s.snapshotAll(restored)
		s.confirmed(create(99))
		s.Run(time.Minute)
		before := s.get(s.Clients[0], 2)
		each(s.Members, (*Machine).PowerOff)
		restore()
		clear(s.judge.terms)
		clear(s.judge.checksums)
		s.expectHalted(proved)
		each(s.Members, (*Machine).Start)
		s.expectStillAbove(before, s.Clients[0])
		s.expectKnown(s.ask(s.Clients[0], 99))
	})
}

func TestThiefWithAServersKeyHaltsNoStore(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 5 })
	thief := where(s.Servers, func(m *Machine) bool { return s.Catalog().Leads(m.Address) == 0 })[0]
	for _, forge := range []func(*catalog.Mark){
		func(m *catalog.Mark) {}, // By now an old one.
		func(m *catalog.Mark) { m.Position.Revision += 1000 },
		func(m *catalog.Mark) { m.Position.Term++ },
		func(m *catalog.Mark) { m.Digest++ },
		func(m *catalog.Mark) { m.Settled++ },
	} {
		mark := s.Catalog().Mark()
		forge(&mark)
		s.Run(time.Second)
		each(s.Members, func(m *Machine) { s.say(thief, m, &msg.Message{Cluster: s.Catalog().Cluster, Mark: &mark}) })
		s.undisturbed(time.Second, 100*ms)
	}
}

// twoOldDisksAndSlowClocks reverts two members in a blackout, disks and clocks, and the clocks of half of the servers too. It
// returns the last timestamp of tenant 2, which was never advanced. Nothing has started again yet.
func (s story) twoOldDisksAndSlowClocks() (before stamp.Timestamp) {
	reverted := []*Machine{s.b, s.bare[len(s.bare)-1]}
	disks := [][]byte{reverted[0].Backup(), reverted[1].Backup()}
	each(s.lagging, (*Machine).PowerOff)
	s.Run(2 * time.Minute)
	before = s.get(s.Clients[0], 2)
	s.blackout()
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
			inFourAndSix(t, func(s story) {
				before := s.twoOldDisksAndSlowClocks()
				setWalls(s.bare, -2*time.Minute) // The store then needs no server's clock to restart.
				each(s.bare, (*Machine).Start)
				s.Run(serversAfter)
				each(s.Servers, (*Machine).Start)
				s.expectStillAbove(before, s.Clients[0])
			})
		})
	}
}

func TestRestartedServersKeepTwoOldDisksFromUndoingAnAdvance(t *testing.T) {
	inFourAndSix(t, func(s story) {
		reverted := []*Machine{s.b, s.bare[len(s.bare)-1]}
		disks := [][]byte{reverted[0].Backup(), reverted[1].Backup()}
		each(s.lagging, (*Machine).PowerOff)
		s.confirmed(s.advance(2, time.Hour))
		before := s.get(s.Clients[0], 2)
		s.Run(300 * ms)
		s.blackout()
		for i, m := range reverted {
			m.SwapDisk(disks[i])
		}
		s.powerOn(s.bare...)
		s.expectHalted(proved)
		each(s.Members, (*Machine).Start)
		s.expectStillAbove(before, s.Clients[0])
	})
}

// No process that runs remembers the lost minutes, and most clocks say that they never were.
func TestTwoOldDisksAndSlowClocksSendNothingBackThoughNoServerRemembers(t *testing.T) {
	if knownbug.Expect(t, wentBack) {
		return
	}
	s := newStory(t, withFiles)
	before := s.twoOldDisksAndSlowClocks()
	each(s.Servers, (*Machine).LoseFile)
	s.powerOn(s.bare...)
	s.expectAbove(before, s.ask(s.Clients[0], 2))
}

func TestRestartedServerKeepsOldDisksFromStartingASecondStore(t *testing.T) {
	s := newStory(t, withFiles)
	first, server, stray := s.Members, s.Servers[3], s.Clients[1]
	old := first[:s.majority()]
	var disks [][]byte
	each(old, func(m *Machine) { disks = append(disks, m.Backup()) })
	each(old, func(m *Machine) { s.replace(m) })
	side := append([]*Machine{server, stray}, old...)
	reconnect := s.cutOff(side...)
	each(side, (*Machine).Kill)
	s.Run(time.Second)
	for i, m := range old {
		m.SwapDisk(disks[i])
		m.retired = false
	}
	stray.storeFlag, server.storeFlag = addressesOf(first), addressesOf(old)
	each(side, (*Machine).Start)
	call := s.ask(stray, 2)
	s.expect(call.Outcome == history.GaveUp && !s.judge.lineage.secondStore, "a second store has started: %v", call.Call)

	each(old, (*Machine).PowerOff)
	reconnect()
	s.until("the server registers with the real store", func() bool { return s.Catalog().Servers[server.Address].State == catalog.Live })
}

// The old primary, one member and the client are cut off. The two restored members then go over to their side. No process there
// has heard of the failover, so they see just what they would if the rest had died, and must then serve.
func TestTwoRestoredMembersSendNothingBack(t *testing.T) {
	if knownbug.Expect(t, wentBack) {
		return
	}
	s := newStory(t, withFiles)
	restored, unaware := s.followers()[:2], s.followers()[2]
	old, client := s.Primary(2), s.NewClient()
	s.get(client, 2)
	restore := s.snapshotAll(restored)
	side := []*Machine{old, client, unaware}
	reconnect := s.cutOff(side...)
	s.failOver(2, old)
	before := s.get(s.Clients[0], 2)
	s.Run(100 * ms)
	restore()
	reconnect()
	s.After(2*time.Second, s.cutOff(append(side, restored...)...))
	s.expectAbove(before, s.ask(client, 2))
}

// With one member down, the fast clocks are two of the three members' and half of the servers'. That is what the store would
// see if they were right, and the others had just fallen an hour behind.
func TestHalfOfTheClocksDragNothingWhileAMemberIsDown(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		if fault && knownbug.Expect(t, `a timestamp is .* ahead`) {
			return
		}
		s := newStory(t, withFiles)
		if fault {
			s.Members[3].PowerOff()
		}
		s.Run(maxLead)
		fast := slices.Concat(s.Members[:2], s.Servers[:2])
		setWalls(fast, time.Hour)
		s.Run(10 * time.Second)
		s.get(s.Clients[0], 2)
		setWalls(fast, 0)
		s.Run(time.Minute)
		lead := s.get(s.Clients[0], 2).Time().Sub(origin) - s.now
		s.expect(lead < maxLead, "a minute after the clocks were put right, a timestamp is %v ahead", lead)
	})
}

// The store never hears a mark, and so does not halt. But each registration brings one too.
func TestServerServesUnderNoRestoredStoreThoughItsMarksAreLostOnTheWay(t *testing.T) {
	s := newStory(t, withFiles)
	restore := s.snapshotAll(s.Members)
	s.Run(time.Minute)
	before := s.get(s.Clients[0], 2)
	s.Disturb(s.Servers, s.Members, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Mark != nil }})
	each(s.Servers, (*Machine).PowerOff)
	restore()
	setWalls(s.Members, -time.Minute)
	each(s.Servers, (*Machine).Start)
	s.expectAbove(before, s.ask(s.NewClient(), 2))
}

// The store restarts under fast clocks, and then from old disks under right ones. The only server's file is from the lost era,
// whose number is the higher. No command is lost, so the restart that its mark brings about must not wait for an operator.
func TestFileFromALostEraHoldsUpNoRestart(t *testing.T) {
	if testing.Short() {
		t.Skip("few seeds would show the bug, so this runs many")
	}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			newStory(t, withFiles, func(s *Setup) { s.Seed += seed }).serveAfterALostEra(false)
		})
	}
}

// The members see just what they would if every server had died at the moment of the snapshots, and must then serve.
func TestRestoredStoreSendsNothingBackThoughOnlyANewServerReachesIt(t *testing.T) {
	if knownbug.Expect(t, wentBack) {
		return
	}
	s := newStory(t, withFiles)
	restore := s.snapshotAll(s.Members)
	s.Run(time.Minute)
	before := s.get(s.Clients[0], 2)
	each(s.Servers, (*Machine).PowerOff)
	s.Run(time.Second)
	restore()
	setWalls(s.Members, -time.Minute)
	s.Servers[0].LoseFile()
	s.Servers[0].Start()
	s.expectAbove(before, s.ask(s.Clients[0], 2))
}

func TestServerRegistersWithItsFileAfterAChangeOfMembers(t *testing.T) {
	for name, flagUpdated := range map[string]bool{"its flag names the former members": false, "its flag names the present ones": true} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, withFiles)
			server, former := s.Servers[0], addressesOf(s.Members)
			s.do(removeMember(s.c))
			s.Run(2 * time.Second)
			server.Kill()
			s.Run(2 * time.Second)
			server.storeFlag = former
			if flagUpdated {
				server.storeFlag = s.Catalog().Membership.Members
			}
			server.Start()
			s.until("it has a lease", func() bool { return server.process.(*timestampServer).Ready(server.clock()) == nil })
		})
	}
}

// Each time the clocks go back with the disks, and so would give the second restart the era of the first. A server that ran in
// that era would take the new one's positions for its own, and never follow the store again.
func TestStoreThatGoesBackTwiceTakesNoEraAgain(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStory(t, withFiles, func(s *Setup) { s.Seed += seed })
			all := together(s.Members)
			restore, disks, taken := s.snapshotAll(all), all.Backup(), s.now
			for range 2 {
				s.Run(10 * time.Second)
				before := s.get(s.Clients[0], 2)
				restore()
				all.PowerOff()
				all.SwapDisk(disks)
				setWalls(slices.Concat(s.Members, s.Servers), taken-s.now)
				all.Start()
				s.Run(5 * time.Second)
				s.acceptLoss()
				s.expectStillAbove(before, s.Clients[0])
				for _, m := range s.Servers {
					s.until("every server has a lease", func() bool { return m.process.(*timestampServer).Ready(m.clock()) == nil })
				}
			}
		})
	}
}
