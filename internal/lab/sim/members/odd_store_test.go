package members

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

const notServed = `was not served within 10 s`

func TestOddNumberOfMembersFormsNoStoreAndSaysWhy(t *testing.T) {
	for _, members := range []int{3, 5} {
		s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: sim.Size{Servers: 1, Groups: 1, Tenants: 1}, Seed: *scene.ScenarioSeed, Members: members, Strict: members == 5, Latency: sim.Milli, Sync: sim.Milli}), T: t}
		s.Run(time.Minute)
		s.Expect(s.Catalog().Cluster == 0, "%d members have formed a store", members)
		m := s.Members[0]
		m.Perform(func(now clock.Instant) {
			for _, said := range []error{m.Member().Ready(), m.Member().Submit(now, 1, s.InitOperation())} {
				s.Expect(strings.Contains(fmt.Sprint(said), "list 4 or 6 in --peers"), "a member says: %v", said)
			}
		})
	}
}

func TestBareMajorityServesAfterABlackout(t *testing.T) {
	for name, begin := range scene.Stores {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.Blackout()
			s.PowerOn(s.Bare...)
			s.ExpectServed(s.Clients[0], 2)
		})
	}
}

// Each set of members that starts is over half of them. It cannot tell this story from one in which a disk is old.
func TestMostMembersServeThoughASeatIsVacantOrTheStoreIsStrict(t *testing.T) {
	for _, members := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			if knownbug.Expect(t, notServed) {
				return
			}
			s := scene.NewStory(t, scene.WithMembers(members), func(s *sim.Setup) { s.Strict = members == 4 })
			s.Blackout()
			s.PowerOn(s.Members[:quorum.Most(members)]...)
			s.ExpectServed(s.Clients[0], 2)
		})
	}
}

func TestFourOfFiveMembersAreEnoughForARestart(t *testing.T) {
	s := scene.NewOddStory(t, 5)
	s.Blackout()
	s.PowerOn(s.Members[1:]...)
	s.ExpectServed(s.Clients[0], 2)
	s.Expect(s.Confirmed(scene.Create(99)), "no command is confirmed")
}

// After a blackout, one more member is gone for good than the store can spare. Its operator starts an empty one at that
// address, and vouches for the disks that are left.
func TestOperatorEndsTheWaitOfAnOddStoreForAMemberThatIsGone(t *testing.T) {
	for _, store := range []string{"three of four", "five of four", "three, strict"} {
		t.Run(store, func(t *testing.T) {
			s := scene.Stores[store](t)
			s.Confirmed(scene.Create(99))
			s.Blackout()
			s.B.SwapDisk(nil)
			s.PowerOn(s.Bare...)
			s.Run(sim.RecoveryLimit)
			said := fmt.Sprint(s.B.Member().Ready())
			s.Expect(strings.Contains(said, fmt.Sprint("tso member overrule ", s.B.Address)), "the empty member says: %s", said)
			s.Overrule(s.B)
			s.ExpectServed(s.Clients[0], 99)
		})
	}
}

// After a blackout nobody is proven, so one of the other disks may be old. TestOldDiskAndTwoFormerMembersStartNoSecondStore
// shows why they must wait.
func TestEvenStoreRestartsWithAMajorityOfWhichOneDiskIsEmpty(t *testing.T) {
	for _, members := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			if knownbug.Expect(t, notServed) {
				return
			}
			s := scene.NewStory(t, scene.WithMembers(max(members, 4)))
			for len(s.Members) > members {
				s.Perform(scene.RemoveMember(s.Follower()))
			}
			present := sim.Shuffled(s.Rand, s.Members)[:s.Majority()]
			s.Perform(scene.Create(99))
			s.Blackout()
			present[0].SwapDisk(nil)
			s.PowerOn(present...)
			s.ExpectServed(s.Clients[0], 99)
		})
	}
}

// Every member is replaced. Then copies of three of the first disks start, cut off with a server and a client. They see
// just what a majority sees after a blackout.
func TestOldDisksOfMostOfAnEarlierMembershipStartNoSecondStore(t *testing.T) {
	if knownbug.Expect(t, scene.WentBack) {
		return
	}
	s := scene.NewStory(t)
	first, server, stray := s.Members, s.Servers[3], s.Clients[1]
	var disks [][]byte
	scene.Each(first, func(m *sim.Machine) { disks = append(disks, m.Backup()) })
	scene.Each(first, func(m *sim.Machine) { s.Replace(m) })
	client := s.NewClient()
	side := append([]*sim.Machine{server, stray}, first[:3]...)
	s.CutOff(side...)
	scene.Each(side, (*sim.Machine).Kill)
	s.Run(time.Second)
	for i, m := range first[:3] {
		m.SwapDisk(disks[i])
		m.Retired = false
	}
	stray.StoreFlag = sim.AddressesOf(first)
	scene.Each(side, (*sim.Machine).Start)
	s.ExpectAbove(stamp.Timestamp(s.Ask(stray, 2).First), s.Ask(client, 2))
}

// The create is on three disks of four. Two of them go back, and the third is away.
func TestTwoOldDisksUndoNoConfirmedCommand(t *testing.T) {
	if knownbug.Expect(t, `is now told that it is unknown`) {
		return
	}
	s := scene.NewStory(t)
	reverted := []*sim.Machine{s.B, s.Bare[2]}
	disks := [][]byte{reverted[0].Backup(), reverted[1].Backup()}
	s.C.PowerOff()
	s.Confirmed(scene.Create(99))
	s.Blackout()
	for i, m := range reverted {
		m.SwapDisk(disks[i])
	}
	s.PowerOn(s.Bare...)
	s.ExpectKnown(s.Ask(s.Clients[0], 99))
}

// The advance is on three disks of four, and then on none that can be had. No clock bounds an offset. In the second story
// the servers remember it, and an operator overrules them.
func TestSeveralOldDisksUndoNoAdvance(t *testing.T) {
	for name, overrules := range map[string]bool{"nobody remembers": false, "the witnesses are overruled": true} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Expect(t, `lost advance`) {
				return
			}
			s := scene.NewStory(t)
			disks := map[*sim.Machine][]byte{}
			scene.Each(s.Bare, func(m *sim.Machine) { disks[m] = m.Backup() })
			s.Confirmed(s.Advance(2, time.Hour))
			s.Run(time.Second)
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			if !overrules {
				s.Blackout()
			}
			scene.Each(s.Bare, func(m *sim.Machine) { m.SwapDisk(disks[m]) })
			s.PowerOn(s.Bare...)
			if overrules {
				s.Judge.Lineage.Overruled = s.Servers
				scene.Each(s.Bare, func(m *sim.Machine) {
					m.Perform(func(now clock.Instant) { m.Member().Overrule(now, sim.AddressesOf(s.Servers)) })
				})
			}
			s.Ask(s.Clients[0], 2)
		})
	}
}

// One member's clock is a day fast, and the member dies. Before the others have forgotten that reading, a second clock jumps.
// Or so many jump that, with the dead one's, they are most of the clocks.
func TestTwoFastClocksInTurnDragNoTimestamp(t *testing.T) {
	for _, name := range []string{"four", "six", "five of four"} {
		for _, most := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", most clocks: ", most), func(t *testing.T) {
				s := scene.Stores[name](t)
				s.B.SetWall(sim.Day)
				s.Run(time.Second)
				s.B.PowerOff()
				s.C.SetWall(sim.Day)
				if most {
					scene.Each(s.Bare[:quorum.Most(len(s.Members))], func(m *sim.Machine) { m.SetWall(sim.Day) })
				}
				s.Run(300 * sim.Milli)
				s.Perform(catalog.Operation{Kind: catalog.Resume})
				s.Run(5 * time.Second)
				lead := s.Catalog().Horizon.Time.Time().Sub(sim.Origin) - s.Now()
				s.Expect(lead < sim.MaxLead, "the store is %v ahead of real time", lead)
			})
		}
	}
}

// A restored cluster is an hour ahead of the clock. Two restarts begin from the same log, and the second knows nothing of the first.
func TestTwoRestartsOfARestoredClusterDoNotChooseOneFloor(t *testing.T) {
	s := scene.NewStory(t, func(s *sim.Setup) { s.Restored = time.Hour })
	s.Blackout()
	disk := s.Pair.Backup()
	s.PowerOn(s.Pair.And(s.A)...)
	s.Run(20 * time.Second)
	before := s.Get(s.Clients[0], 2)
	s.Blackout()
	s.Pair.SwapDisk(disk)
	s.PowerOn(s.Pair.And(s.C)...)
	s.ExpectServed(s.Clients[0], 3)
	s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
}
