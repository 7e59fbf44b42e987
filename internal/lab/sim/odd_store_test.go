package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

const notServed = `was not served within 10 s`

func TestOddNumberOfMembersFormsNoStoreWithoutAFlagAndSaysWhy(t *testing.T) {
	for _, members := range []int{3, 5} {
		s := scenario{NewWorld(Setup{Size: Size{Servers: 1, Groups: 1, Tenants: 1}, Seed: *scenarioSeed, Members: members, Latency: ms, Sync: ms}), t}
		s.Run(time.Minute)
		s.expect(s.Catalog().Cluster == 0, "%d members have formed a store", members)
		m := s.Members[0]
		m.do(func(now clock.Instant) {
			for _, said := range []error{m.member().Ready(), m.member().Submit(now, 1, s.initOperation())} {
				s.expect(strings.Contains(fmt.Sprint(said), "--trust-clocks"), "a member says: %v", said)
			}
		})
	}
}

// No disk is old here. But the members that start cannot tell this story from one in which a disk is, and they lack entries.
func TestBareMajorityServesAfterABlackout(t *testing.T) {
	for name, begin := range stores {
		t.Run(name, func(t *testing.T) {
			if waits := strings.HasSuffix(name, "of four") || strings.HasSuffix(name, "strict"); waits && knownbug.Expect(t, notServed) {
				return
			}
			s := begin(t)
			s.blackout()
			s.powerOn(s.bare...)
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

// The disk of one of two proven members hangs, so the third begins a restart. It dies, and the disk recovers: at
// once, or when the third's last heartbeat no longer counts, with no election begun meanwhile.
func TestProvenMajorityOfAnOddStoreFinishesARestartAlone(t *testing.T) {
	for _, later := range []time.Duration{0, time.Second} {
		t.Run(later.String(), func(t *testing.T) {
			s := newOddStory(t, 3)
			era := s.Catalog().Era
			s.c.Kill()
			s.b.HangDisk()
			s.Run(time.Second)
			s.c.Start()
			s.until("A has entered the restart", func() bool { return !s.a.member().Serving() })
			s.c.PowerOff()
			heal := s.Disturb(s.Members, s.Members, Noise{Loss: 1, Only: raftMessages(pb.MsgPreVote)})
			s.Run(later)
			heal()
			s.b.RepairDisk()
			s.expect(s.Catalog().Era == era, "the era has opened, so the scenario has missed its point")
			s.expectServed(s.Clients[0], 2)
		})
	}
}

func TestOperatorEndsTheWaitOfAnOddStoreForAMemberThatIsGone(t *testing.T) {
	ways := map[string]func(story){
		"an empty disk at its address": func(s story) {
			s.a.SwapDisk(nil)
			s.a.Start()
		},
		"--trust-clocks": func(s story) {
			s.setup.Strict, s.setup.TrustClocks = false, true
			each(s.bare, (*Machine).Kill)
			each(s.bare, (*Machine).Start)
		},
	}
	for _, store := range []string{"three of four", "five of four", "three, strict"} {
		for name, endWait := range ways {
			t.Run(store+": "+name, func(t *testing.T) {
				s := stores[store](t)
				s.expect(s.confirmed(create(99)), "the create was not confirmed")
				s.blackout()
				s.powerOn(s.bare...)
				s.Run(time.Minute)
				said := fmt.Sprint(s.b.member().Ready())
				s.expect(strings.Contains(said, string(s.a.Address)) && strings.Contains(said, "empty data directory"), "a member says: %s", said)
				endWait(s)
				s.expectServed(s.Clients[0], 99)
			})
		}
	}
}

// Of four members, C is down and D is removed. D saves its removal, and never hears that it is committed. A and B then commit
// alone. After a blackout B has an old disk. B, C and D are a majority of the four, and only D's log tells of the three.
func TestRestartWaitsForEnoughOfTheMembersThatItsLogLeaves(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newStory(t)
		disk, d := s.b.Backup(), s.bare[2]
		s.c.PowerOff()
		s.Run(time.Second)
		s.b.HangDisk()
		s.begin(removeMember(d))
		s.until("D has saved its removal", func() bool { return len(d.drive.membership().Members) == 3 })
		s.Run(10 * ms)
		s.Cut([]*Machine{s.a}, []*Machine{d})
		d.PowerOff()
		s.b.RepairDisk()
		s.Run(time.Minute)
		s.expect(len(s.Members) == 3, "the removal was not committed")
		before := s.get(s.Clients[0], 2)

		s.blackout()
		s.HealNetwork()
		revertIf(fault, s.b, disk)
		each(s.machines, func(m *Machine) { m.SetWall(-time.Minute) })
		s.powerOn(s.bare...)
		s.expectAbove(before, s.ask(s.Clients[0], 2))
		s.a.Start()
		s.expectServed(s.Clients[0], 2)
	})
}

// Of five members, only the leader A and B have saved a create, and A is paused. B comes back with an old disk, and two more
// start anew. The fourth, D, is proven, and its heartbeats show no later log. But no Raft message of the restart reaches it.
// If it counted as compared, A could wake, pass it the create, and commit that with B's forgotten acknowledgement.
func TestRestartOfFiveCountsOnlyMembersThatHaveEnteredIt(t *testing.T) {
	s := newOddStory(t, 5)
	d, era, disk := s.followers()[3], s.Catalog().Era, s.b.Backup()
	each(s.lagging, (*Machine).Kill)
	appends := func(m *msg.Message) bool { return raftOf(m).GetType() == pb.MsgApp }
	heal := s.Disturb([]*Machine{s.a}, []*Machine{d}, Noise{Loss: 1, Only: appends})
	s.begin(create(99))
	s.Run(5 * ms)
	s.a.Pause()
	s.Cut([]*Machine{s.a}, s.bare)
	s.Disturb(s.bare, []*Machine{d}, Noise{Loss: 1, Only: func(m *msg.Message) bool { return raftOf(m) != nil }})
	s.b.SwapDisk(disk)
	each(s.bare, (*Machine).Start)
	s.until("the restart has a leader", func() bool {
		return slices.ContainsFunc(s.bare, func(m *Machine) bool { return m.member().Leading() })
	})
	s.expect(ids.EraOf(d.drive.term()) > era, "the restart has counted a member that the old leader can still use")
	heal()
	s.a.Resume()
	s.Run(5 * time.Second)
	s.HealNetwork()
	s.expectServed(s.Clients[0], 2)
}

// After a blackout nobody is proven, so one of the other disks may be old. TestOldDiskAndTwoFormerMembersStartNoSecondStore
// shows why they must wait.
func TestEvenStoreRestartsWithAMajorityOfWhichOneDiskIsEmpty(t *testing.T) {
	for _, members := range []int{2, 4, 6} {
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

// The store had two members for a while. One of them has since been removed, and runs on with an empty disk. The other gets
// its disk of that time. They are cut off with a server and a client.
func TestOneOldDiskOfAStoreOfTwoStartsNoSecondStoreWithAWipedFormerMember(t *testing.T) {
	s := newStory(t)
	for len(s.Members) > 2 {
		removed := s.follower()
		s.do(removeMember(removed))
		removed.Retire()
	}
	s.Run(time.Second)
	reverted, wiped, server, stray := s.Members[0], s.Members[1], s.Servers[3], s.Clients[1]
	disk := reverted.Backup()
	s.do(addMember(s.NewMember()))
	s.do(addMember(s.NewMember()))
	s.do(removeMember(wiped))
	s.Run(time.Second)

	client, side := s.NewClient(), []*Machine{reverted, wiped, server, stray}
	s.cutOff(side...)
	each(side, (*Machine).Kill)
	s.Run(time.Second)
	reverted.SwapDisk(disk)
	wiped.SwapDisk(nil)
	each(side, (*Machine).Start)
	s.expectStillAbove(stamp.Timestamp(s.ask(stray, 2).First), client)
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

// Of three members that trust their clocks, one is missing. The other two restart, and cannot tell whose clock is right, or
// whether the missing member has put an advance in use.
func TestStoreThatTrustsItsClocksServesFromABareMajority(t *testing.T) {
	for name, fault := range map[string]func(story){
		"a clock is wrong, and one server is up": func(s story) {
			server := s.standby(2)
			s.blackout()
			s.b.SetWall(-time.Minute)
			each([]*Machine{s.a, s.b, server}, (*Machine).Start)
		},
		"an advance is interrupted": func(s story) { s.interruptAdvance() },
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Expect(t, notServed) {
				return
			}
			s := newStory(t, trusting(3))
			fault(s)
			s.expectServed(s.Clients[0], 2)
		})
	}
}

func TestCommandOnTooFewDisksTakesEffectAndIsConfirmedByARepeat(t *testing.T) {
	s := newOddStory(t, 3)
	s.c.PowerOff()
	op := s.named(create(99))
	outcome := s.do(op)
	s.expect(outcome.Err != nil && outcome.Err.Unconfirmed, "with two disks of three, the outcome is %v", outcome.Err)
	s.expectServed(s.Clients[0], 99)
	s.c.Start()
	s.expect(s.confirmedWithin(recoveryLimit, op), "the repeat was not confirmed")
}

// An earlier round may be on too few disks, and have left nothing to do.
func TestRebalanceWithNothingToDoIsNotConfirmedOnTooFewDisks(t *testing.T) {
	s := newOddStory(t, 3)
	s.c.PowerOff()
	s.do(create(99))
	var outcome *catalog.Outcome
	s.a.do(func(now clock.Instant) {
		s.a.member().submitted[1<<40] = func(o catalog.Outcome) { outcome = &o }
		plan, err := s.a.member().Rebalance(now, 1<<40, new(s.Catalog().Applied))
		s.expect(len(plan) == 0 && err == nil, "the plan is %v: %v", plan, err)
	})
	s.until("the round has an outcome", func() bool { return outcome != nil })
	s.expect(outcome.Err != nil && outcome.Err.Unconfirmed, "the outcome is %v", outcome.Err)
}

// term returns the term that a drive has saved.
func (d *drive) term() uint64 { return d.open().HardState.GetTerm() }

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
func TestTwoFastClocksInTurnDragNoTimestamp(t *testing.T) {
	for _, name := range []string{"four", "six", "three trusting"} {
		t.Run(name, func(t *testing.T) {
			s := stores[name](t)
			s.b.SetWall(day)
			s.Run(time.Second)
			s.b.PowerOff()
			s.c.SetWall(day)
			s.Run(300 * ms)
			s.do(catalog.Operation{Kind: catalog.Resume})
			s.Run(5 * time.Second)
			lead := s.Catalog().Horizon.Time.Time().Sub(origin) - s.now
			s.expect(lead < maxLead, "the store is %v ahead of real time", lead)
		})
	}
}

// A restored cluster is an hour ahead of the clock. Two restarts begin from the same log, and the second knows nothing of the first.
func TestTwoRestartsOfARestoredClusterDoNotChooseOneFloor(t *testing.T) {
	s := newStory(t, trusting(3), func(s *Setup) { s.Restored = time.Hour })
	s.blackout()
	disk := s.b.Backup()
	s.powerOn(s.a, s.b)
	s.Run(20 * time.Second)
	before := s.get(s.Clients[0], 2)
	s.blackout()
	s.b.SwapDisk(disk)
	s.powerOn(s.b, s.c)
	s.expectServed(s.Clients[0], 3)
	s.expectAbove(before, s.ask(s.Clients[0], 2))
}
