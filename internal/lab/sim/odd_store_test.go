package sim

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
)

const notServed = `was not served within 10 s`

func TestOddNumberOfMembersFormsNoStoreAndSaysWhy(t *testing.T) {
	for _, members := range []int{3, 5} {
		s := scenario{NewWorld(Setup{Size: Size{Servers: 1, Groups: 1, Tenants: 1}, Seed: *scenarioSeed, Members: members, Strict: members == 5, Latency: ms, Sync: ms}), t}
		s.Run(time.Minute)
		s.expect(s.Catalog().Cluster == 0, "%d members have formed a store", members)
		m := s.Members[0]
		m.do(func(now clock.Instant) {
			for _, said := range []error{m.member().Ready(), m.member().Submit(now, 1, s.initOperation())} {
				s.expect(strings.Contains(fmt.Sprint(said), "list 4 or 6 in --peers"), "a member says: %v", said)
			}
		})
	}
}

func TestBareMajorityServesAfterABlackout(t *testing.T) {
	for name, begin := range stores {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.blackout()
			s.powerOn(s.bare...)
			s.expectServed(s.Clients[0], 2)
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
			s := newStory(t, withMembers(members), func(s *Setup) { s.Strict = members == 4 })
			s.blackout()
			s.powerOn(s.Members[:quorum.Most(members)]...)
			s.expectServed(s.Clients[0], 2)
		})
	}
}

func TestFourOfFiveMembersAreEnoughForARestart(t *testing.T) {
	s := newOddStory(t, 5)
	s.blackout()
	s.powerOn(s.Members[1:]...)
	s.expectServed(s.Clients[0], 2)
	s.expect(s.confirmed(create(99)), "no command is confirmed")
}

// After a blackout, one more member is gone for good than the store can spare. Its operator starts an empty one at that
// address, and vouches for the disks that are left.
func TestOperatorEndsTheWaitOfAnOddStoreForAMemberThatIsGone(t *testing.T) {
	for _, store := range []string{"three of four", "five of four", "three, strict"} {
		t.Run(store, func(t *testing.T) {
			s := stores[store](t)
			s.confirmed(create(99))
			s.blackout()
			s.b.SwapDisk(nil)
			s.powerOn(s.bare...)
			s.Run(recoveryLimit)
			said := fmt.Sprint(s.b.member().Ready())
			s.expect(strings.Contains(said, fmt.Sprint("tso member overrule ", s.b.Address)), "the empty member says: %s", said)
			s.overrule(s.b)
			s.expectServed(s.Clients[0], 99)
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
			s := newStory(t, withMembers(max(members, 4)))
			for len(s.Members) > members {
				s.do(removeMember(s.follower()))
			}
			present := shuffled(s.rand, s.Members)[:s.majority()]
			s.do(create(99))
			s.blackout()
			present[0].SwapDisk(nil)
			s.powerOn(present...)
			s.expectServed(s.Clients[0], 99)
		})
	}
}

// Every member is replaced. Then copies of three of the first disks start, cut off with a server and a client. They see
// just what a majority sees after a blackout.
func TestOldDisksOfMostOfAnEarlierMembershipStartNoSecondStore(t *testing.T) {
	if knownbug.Expect(t, wentBack) {
		return
	}
	s := newStory(t)
	first, server, stray := s.Members, s.Servers[3], s.Clients[1]
	var disks [][]byte
	each(first, func(m *Machine) { disks = append(disks, m.Backup()) })
	each(first, func(m *Machine) { s.replace(m) })
	client := s.NewClient()
	side := append([]*Machine{server, stray}, first[:3]...)
	s.cutOff(side...)
	each(side, (*Machine).Kill)
	s.Run(time.Second)
	for i, m := range first[:3] {
		m.SwapDisk(disks[i])
		m.retired = false
	}
	stray.storeFlag = addressesOf(first)
	each(side, (*Machine).Start)
	s.expectAbove(stamp.Timestamp(s.ask(stray, 2).First), s.ask(client, 2))
}

// The create is on three disks of four. Two of them go back, and the third is away.
func TestTwoOldDisksUndoNoConfirmedCommand(t *testing.T) {
	if knownbug.Expect(t, `is now told that it is unknown`) {
		return
	}
	s := newStory(t)
	reverted := []*Machine{s.b, s.bare[2]}
	disks := [][]byte{reverted[0].Backup(), reverted[1].Backup()}
	s.c.PowerOff()
	s.confirmed(create(99))
	s.blackout()
	for i, m := range reverted {
		m.SwapDisk(disks[i])
	}
	s.powerOn(s.bare...)
	s.expectKnown(s.ask(s.Clients[0], 99))
}

// The advance is on three disks of four, and then on none that can be had. No clock bounds an offset. In the second story
// the servers remember it, and an operator overrules them.
func TestSeveralOldDisksUndoNoAdvance(t *testing.T) {
	for name, overrules := range map[string]bool{"nobody remembers": false, "the witnesses are overruled": true} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Expect(t, `lost advance`) {
				return
			}
			s := newStory(t)
			disks := map[*Machine][]byte{}
			each(s.bare, func(m *Machine) { disks[m] = m.Backup() })
			s.confirmed(s.advance(2, time.Hour))
			s.Run(time.Second)
			each(s.Members, (*Machine).PowerOff)
			if !overrules {
				s.blackout()
			}
			each(s.bare, func(m *Machine) { m.SwapDisk(disks[m]) })
			s.powerOn(s.bare...)
			if overrules {
				s.judge.lineage.overruled = s.Servers
				each(s.bare, func(m *Machine) {
					m.do(func(now clock.Instant) { m.member().Overrule(now, addressesOf(s.Servers)) })
				})
			}
			s.ask(s.Clients[0], 2)
		})
	}
}

// One member's clock is a day fast, and the member dies. Before the others have forgotten that reading, a second clock jumps.
// Or so many jump that, with the dead one's, they are most of the clocks.
func TestTwoFastClocksInTurnDragNoTimestamp(t *testing.T) {
	for _, name := range []string{"four", "six", "five of four"} {
		for _, most := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", most clocks: ", most), func(t *testing.T) {
				s := stores[name](t)
				s.b.SetWall(day)
				s.Run(time.Second)
				s.b.PowerOff()
				s.c.SetWall(day)
				if most {
					each(s.bare[:quorum.Most(len(s.Members))], func(m *Machine) { m.SetWall(day) })
				}
				s.Run(300 * ms)
				s.do(catalog.Operation{Kind: catalog.Resume})
				s.Run(5 * time.Second)
				lead := s.Catalog().Horizon.Time.Time().Sub(origin) - s.now
				s.expect(lead < maxLead, "the store is %v ahead of real time", lead)
			})
		}
	}
}

// A restored cluster is an hour ahead of the clock. Two restarts begin from the same log, and the second knows nothing of the first.
func TestTwoRestartsOfARestoredClusterDoNotChooseOneFloor(t *testing.T) {
	s := newStory(t, func(s *Setup) { s.Restored = time.Hour })
	s.blackout()
	disk := s.pair.Backup()
	s.powerOn(s.pair.and(s.a)...)
	s.Run(20 * time.Second)
	before := s.get(s.Clients[0], 2)
	s.blackout()
	s.pair.SwapDisk(disk)
	s.powerOn(s.pair.and(s.c)...)
	s.expectServed(s.Clients[0], 3)
	s.expectAbove(before, s.ask(s.Clients[0], 2))
}
