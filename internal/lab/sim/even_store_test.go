package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

func forEvenStores(t *testing.T, tell func(t *testing.T, members int)) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) { tell(t, members) })
	}
}

// confirmedWithin repeats a command as package node does: once the last attempt has had its answer.
func (s story) confirmedWithin(limit time.Duration, op catalog.Operation) (confirmed bool) {
	op = s.named(op)
	for end := s.now + limit; !confirmed && s.now < end; s.Run(50 * ms) {
		answered := false
		s.Submit(op, func(o catalog.Outcome) { answered, confirmed = true, o.Err == nil })
		s.Await(recoveryLimit, func() bool { return answered })
	}
	return confirmed
}

// As many members are down as the store can spare, and one more comes back with an empty disk. A majority is in reach,
// and half of the members have never stopped, so they hold every committed entry. In the control the disk is only old.
func TestEvenStoreServesWithAMajorityOfWhichOneDiskIsEmpty(t *testing.T) {
	forEvenStores(t, func(t *testing.T, members int) {
		withAndWithout(t, func(t *testing.T, fault bool) {
			s := newStory(t, withMembers(members))
			disk := s.b.Backup()
			each(s.followers()[1:members/2], (*Machine).PowerOff)
			created := s.confirmed(create(99))
			if fault {
				disk = nil
			}
			s.b.SwapDisk(disk)
			s.b.Start()
			s.Run(time.Second)
			s.expectServed(s.Clients[0], 99)
			s.expect(created, "the create was not confirmed")
		})
	})
}

// Half of the disks are replaced. Every member is in reach, and the other half has never stopped.
func TestEvenStoreSurvivesTheLossOfHalfItsDisks(t *testing.T) {
	forEvenStores(t, func(t *testing.T, members int) {
		withAndWithout(t, func(t *testing.T, fault bool) {
			s := newStory(t, withMembers(members))
			lagging := s.followers()[members/2:]
			heal := s.cutOff(lagging...)
			created := s.confirmed(create(99))
			emptied := append(s.followers()[1:members/2], s.a) // Only B still has the create.
			if !fault {
				emptied = emptied[1:]
			}
			each(emptied, func(m *Machine) { m.SwapDisk(nil) })
			heal()
			each(emptied, (*Machine).Start)
			s.Run(time.Second)
			s.expectServed(s.Clients[0], 99)
			s.expect(created, "the create was not confirmed")
		})
	})
}

// One follower of three takes 2.5 s over each sync. It saves every entry within a few seconds.
func TestCommandIsConfirmedThoughOneDiskIsSlow(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newStory(t, withMembers(3))
		s.b.SlowDisk(map[bool]time.Duration{true: 2500 * ms, false: 200 * ms}[fault])
		s.Run(5 * time.Second)
		if !s.confirmedWithin(5*time.Minute, create(99)) {
			t.Errorf("not confirmed in 5 minutes; the slow disk has the tenant: %t", s.b.drive.catalog().Owners[99] != 0)
		}
	})
}

// A zone with two of six members is down, and commands are confirmed. The operator removes one of the two.
func TestRemovingOneOfTwoDeadMembersStopsNoConfirmation(t *testing.T) {
	s := newStory(t, withMembers(6))
	s.b.PowerOff()
	s.c.PowerOff()
	s.expect(s.confirmed(create(98)), "not confirmed before the removal")
	if !s.confirmedWithin(time.Minute, removeDead(s.b)) {
		t.Error("the removal was not confirmed")
	}
	if !s.confirmedWithin(time.Minute, create(99)) {
		t.Error("a create was not confirmed after the removal")
	}
}

// loseAnEra restarts the store from A and the pair, and then from C and old disks of the pair. A comes back, and a primary dies.
// The judge would take the lost era for the real one, so the story ends unjudged.
func (s story) loseAnEra(wallInLostEra time.Duration) {
	s.blackout()
	disk := s.pair.Backup()
	each(s.machines, func(m *Machine) { m.SetWall(wallInLostEra) })
	s.powerOn(s.pair.and(s.a)...)
	s.Run(5 * time.Second)
	s.blackout()
	each(s.machines, func(m *Machine) { m.SetWall(0) })
	s.pair.SwapDisk(disk)
	s.powerOn(s.pair.and(s.c)...)
	s.unjudged(10*time.Second, nil)
	s.a.Start()
	s.unjudged(20*time.Second, nil)

	s.at[s.pair[0].member().Catalog().GroupOf(2).Primary].PowerOff()
	call := s.Clients[0].Call(2, 1, 2*time.Minute)
	s.unjudged(3*time.Minute, func() bool { return call.Ended })
	if call.Outcome != history.Issued {
		s.t.Errorf("tenant 2 was not served in 2 minutes; the members' errors are %v, %v and %v", s.a.member().Ready(), s.pair[0].member().Ready(), s.c.member().Ready())
	}
}

// The store restarts while all clocks are 30 s fast, and once more when they are right again. Two minutes later it loses
// an era. By then eras must no longer be ahead of the clock, and in random order.
func TestErasFollowTheClockOnceItHasCaughtUp(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				s := newStory(t, func(s *Setup) { s.Seed += seed })
				for _, wall := range []time.Duration{30 * time.Second, 0} {
					if fault {
						each(s.machines, func(m *Machine) { m.SetWall(wall) })
					}
					s.blackout()
					s.powerOn(s.Members...)
					s.Run(5 * time.Second)
				}
				s.Run(2 * time.Minute)
				s.loseAnEra(0)
			})
		}
	})
}

// The clocks were a minute fast in the lost era.
func TestLostEraWithAHigherNumberStopsNoFailover(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		newStory(t).loseAnEra(map[bool]time.Duration{true: time.Minute}[fault])
	})
}

// Two disks go back together, as those of one zone may, and one of the two machines has its old wall clock. The
// servers start 6 s after the store. In the control that clock is right.
func TestTwoOldDisksAndOneSlowClockSendNoTimestampBack(t *testing.T) {
	forEvenStores(t, func(t *testing.T, members int) {
		withAndWithout(t, func(t *testing.T, fault bool) {
			s := newStory(t, withMembers(members))
			reverted, lagging := s.followers()[:2], s.followers()[2:members/2+1]
			disks := [][]byte{reverted[0].Backup(), reverted[1].Backup()}
			each(lagging, (*Machine).PowerOff)
			s.Run(time.Minute)
			before := s.get(s.Clients[0], 2)
			s.blackout()
			for i, m := range reverted {
				m.SwapDisk(disks[i])
			}
			if fault {
				reverted[0].SetWall(-time.Minute)
			}
			each(slices.Concat(reverted, lagging), (*Machine).Start)
			s.Run(6 * time.Second)
			s.powerOn()
			s.expectServed(s.Clients[0], 2)
			s.expectAbove(before, s.ask(s.Clients[0], 2))
		})
	})
}

// Even stores restart within 10 s from a bare majority, with one server, under these clocks.
func TestEvenStoreRestartsUnderAnyClocks(t *testing.T) {
	forEvenStores(t, func(t *testing.T, members int) {
		for name, walls := range map[string][]time.Duration{
			"one slow": {-day}, "one fast": {day}, "half slow": []time.Duration{-day, -day, -day}[:members/2], "half fast": []time.Duration{day, day, day}[:members/2], "all apart": {-day, day, time.Hour},
			"1970": {-60 * 365 * day},
		} {
			for _, present := range []int{members/2 + 1, members} {
				t.Run(fmt.Sprint(name, " of ", present), func(t *testing.T) {
					s := newStory(t, withMembers(members))
					disk, server := s.Members[0].Backup(), s.standby(2)
					s.Run(10 * time.Second)
					before := s.get(s.Clients[0], 2)
					s.blackout()
					s.Members[0].SwapDisk(disk)
					for i, wall := range walls {
						s.Members[i].SetWall(wall)
					}
					each(append(slices.Clone(s.Members[:present]), server), (*Machine).Start)
					s.expectServed(s.Clients[0], 2)
					s.expectAbove(before, s.ask(s.Clients[0], 2))
					s.expect(s.confirmed(create(99)), "no command is confirmed")
				})
			}
		}
	})
}

func TestBareMajorityServesATenantWhoseAdvanceARestartInterrupted(t *testing.T) {
	forEvenStores(t, func(t *testing.T, members int) {
		s := newStory(t, withMembers(members))
		present := s.followers()[:members/2+1]
		s.begin(s.advance(2, time.Hour))
		s.until("the announcement is saved", func() bool { return s.b.drive.catalog().HasAnnouncements() })
		s.blackout()
		s.powerOn(present...)
		s.expectServed(s.Clients[0], 2)
	})
}

// A member of four is being replaced, in either order, so the store is odd. Then come a blackout, an old disk and slow clocks.
func TestReplacingAMemberOfFourSendsNoTimestampBack(t *testing.T) {
	for name, begin := range map[string]func(s story) (present []*Machine){
		"remove first": func(s story) []*Machine {
			d := s.followers()[2]
			s.do(removeMember(d))
			d.Retire()
			return []*Machine{s.c}
		},
		"add first": func(s story) []*Machine {
			e := s.NewMember()
			s.do(addMember(e))
			return []*Machine{s.c, e}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, withMembers(4))
			lagging := begin(s)
			s.Run(time.Second)
			disk := s.b.Backup()
			before := s.get(s.Clients[0], 2)
			each(lagging, (*Machine).PowerOff)
			s.Run(time.Minute)
			before = max(before, stamp.Timestamp(s.ask(s.Clients[0], 2).First))
			s.blackout()
			s.b.SwapDisk(disk)
			each(s.machines, func(m *Machine) { m.SetWall(-time.Minute) })
			s.powerOn(append(lagging, s.b)...)
			s.expectAbove(before, s.ask(s.Clients[0], 2))
			s.powerOn(s.Members...)
			s.expectStillAbove(before, s.Clients[0])
		})
	}
}

// Two disks go back, the second long after the first has caught up. A candidate freezes with B's vote, in an era that
// fast clocks have numbered. B forgets the vote, and B, C and D restart and confirm a create. Then C forgets that, and a
// late call for its vote elects the candidate. In the control C keeps its disk. A member that remembered the
// candidate's era would end the story early. So D is cut off at first, and C forgets that era together with B.
func TestVotesFromBeforeTwoOldDisksElectNobody(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		for seed := range uint64(8) { // The late call must come after the candidate is heard again, and before its next turn.
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				newStory(t, func(s *Setup) { s.Seed += seed }).voteAcrossTwoOldDisks(fault, 80*ms+time.Duration(seed/2)*40*ms)
			})
		}
	})
}

func (s story) voteAcrossTwoOldDisks(fault bool, callAfter time.Duration) {
	a, b, c, d := s.Members[0], s.Members[1], s.Members[2], s.Members[3]
	diskOfB, diskOfC := b.Backup(), c.Backup()
	only := func(from, to []*Machine, match func(*msg.Message) bool) func() {
		return s.Disturb(from, to, Noise{Loss: 1, Only: match})
	}
	isVote := func(m *msg.Message) bool { return raftOf(m).GetType() == pb.MsgVote }
	anyRaft := func(m *msg.Message) bool { return raftOf(m) != nil }
	each(s.Servers, (*Machine).PowerOff)
	s.Run(time.Second)

	each(s.machines, func(m *Machine) { m.SetWall(time.Hour) })
	s.judge.wallsAhead = day
	each([]*Machine{a, b}, (*Machine).Kill)
	heals := []func(){only([]*Machine{b}, []*Machine{c, d}, anyRaft), only([]*Machine{a}, []*Machine{d}, anyRaft),
		only([]*Machine{b, c, d}, s.Members, func(m *msg.Message) bool { return raftOf(m).GetType() == pb.MsgPreVote })}
	release := s.Disturb([]*Machine{a}, []*Machine{c}, Noise{Stall: true, Only: isVote})
	healD := s.cutOff(d)
	each([]*Machine{a, b}, (*Machine).Start)
	s.until("A asks for votes", func() bool { return ids.EraOf(a.memory.candidacy.term) > s.Catalog().Era })
	s.Run(10 * ms)
	a.Freeze()
	heals = append(heals, s.cutOff(a))

	each(s.machines, func(m *Machine) { m.SetWall(0) })
	b.SwapDisk(diskOfB)
	c.SwapDisk(diskOfC)
	s.Run(2 * time.Second)
	for _, heal := range append(heals[:3:3], healD) {
		heal()
	}
	s.powerOn(b, c)
	s.Run(10 * time.Second)
	s.expect(s.confirmed(create(99)) && b.member().Ready() == nil, "B has not caught up")
	s.Run(time.Minute)

	each(append(s.Servers[:4:4], c), (*Machine).PowerOff)
	revertIf(fault, c, diskOfC)
	deaf := only([]*Machine{b, d}, []*Machine{c}, func(m *msg.Message) bool { return m != nil && m.Membership != nil || anyRaft(m) })
	mute := only([]*Machine{c}, []*Machine{b, d}, anyRaft)
	c.Start()
	s.Run(3 * time.Second)
	heal := s.Cut([]*Machine{a, c}, []*Machine{b, d})
	s.Run(3 * time.Second)
	heals[3]()
	a.Resume()
	s.unjudged(callAfter, nil)
	release()
	s.unjudged(100*ms, nil)
	heal()
	deaf()
	mute()
	s.powerOn()
	s.unjudged(20*time.Second, nil)
	call := s.Clients[0].Call(99, 1, recoveryLimit)
	s.unjudged(2*recoveryLimit, func() bool { return call.Ended })
	s.expectKnown(call)
}
