package restarts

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
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// confirmedWithin repeats a command as package node does: once the last attempt has had its answer.
func confirmedWithin(s scene.Story, limit time.Duration, op catalog.Operation) (confirmed bool) {
	op = s.Named(op)
	for end := s.Now() + limit; !confirmed && s.Now() < end; s.Run(50 * sim.Milli) {
		answered := false
		s.Submit(op, func(o catalog.Outcome) { answered, confirmed = true, o.Err == nil })
		s.Await(sim.RecoveryLimit, func() bool { return answered })
	}
	return confirmed
}

// As many members are down as the store can spare, and one more comes back with an empty disk. A majority is in reach,
// and half of the members have never stopped, so they hold every committed entry. In the control the disk is only old.
func TestEvenStoreServesWithAMajorityOfWhichOneDiskIsEmpty(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		scene.WithAndWithout(t, func(t *testing.T, fault bool) {
			s := scene.NewStory(t, scene.WithMembers(members))
			disk := s.B.Backup()
			scene.Each(s.Followers()[1:members/2], (*sim.Machine).PowerOff)
			created := s.Confirmed(scene.Create(99))
			if fault {
				disk = nil
			}
			s.B.SwapDisk(disk)
			s.B.Start()
			s.Run(time.Second)
			s.ExpectServed(s.Clients[0], 99)
			s.Expect(created, "the create was not confirmed")
		})
	})
}

// Half of the disks are replaced. Every member is in reach, and the other half has never stopped.
func TestEvenStoreSurvivesTheLossOfHalfItsDisks(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		scene.WithAndWithout(t, func(t *testing.T, fault bool) {
			s := scene.NewStory(t, scene.WithMembers(members))
			lagging := s.Followers()[members/2:]
			heal := s.CutOff(lagging...)
			created := s.Confirmed(scene.Create(99))
			emptied := append(s.Followers()[1:members/2], s.A) // Only B still has the create.
			if !fault {
				emptied = emptied[1:]
			}
			scene.Each(emptied, func(m *sim.Machine) { m.SwapDisk(nil) })
			heal()
			scene.Each(emptied, (*sim.Machine).Start)
			s.Run(time.Second)
			s.ExpectServed(s.Clients[0], 99)
			s.Expect(created, "the create was not confirmed")
		})
	})
}

// One follower of three takes 2.5 s over each sync. It saves every entry within a few seconds.
func TestCommandIsConfirmedThoughOneDiskIsSlow(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewStory(t, scene.WithMembers(3))
		s.B.SlowDisk(map[bool]time.Duration{true: 2500 * sim.Milli, false: 200 * sim.Milli}[fault])
		s.Run(5 * time.Second)
		if !confirmedWithin(s, 5*time.Minute, scene.Create(99)) {
			t.Errorf("not confirmed in 5 minutes; the slow disk has the tenant: %t", s.B.Drive.Catalog().Owners.Of(99) != 0)
		}
	})
}

// A zone with two of six members is down, and commands are confirmed. The operator removes one of the two.
func TestRemovingOneOfTwoDeadMembersStopsNoConfirmation(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(6))
	s.B.PowerOff()
	s.C.PowerOff()
	s.Expect(s.Confirmed(scene.Create(98)), "not confirmed before the removal")
	if !confirmedWithin(s, time.Minute, scene.RemoveDead(s.B)) {
		t.Error("the removal was not confirmed")
	}
	if !confirmedWithin(s, time.Minute, scene.Create(99)) {
		t.Error("a create was not confirmed after the removal")
	}
}

// loseAnEra restarts the store from A and the pair, and then from C and old disks of the pair. A comes back, and a primary dies.
// The judge would take the lost era for the real one, so the story ends unjudged.
func loseAnEra(s scene.Story, wallInLostEra time.Duration) {
	s.Blackout()
	disk := s.Pair.Backup()
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(wallInLostEra) })
	s.PowerOn(s.Pair.And(s.A)...)
	s.Run(5 * time.Second)
	s.Blackout()
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
	s.Pair.SwapDisk(disk)
	s.PowerOn(s.Pair.And(s.C)...)
	s.Unjudged(10*time.Second, nil)
	s.A.Start()
	s.Unjudged(20*time.Second, nil)

	s.At[s.Pair[0].Member().Catalog().GroupOf(2).Primary].PowerOff()
	call := s.Clients[0].Call(2, 1, 2*time.Minute)
	s.Unjudged(3*time.Minute, func() bool { return call.Ended })
	if call.Outcome != history.Issued {
		s.T.Errorf("tenant 2 was not served in 2 minutes; the members' errors are %v, %v and %v", s.A.Member().Ready(), s.Pair[0].Member().Ready(), s.C.Member().Ready())
	}
}

// The store restarts while all clocks are 30 s fast, and once more when they are right again. Two minutes later it loses
// an era. By then eras must no longer be ahead of the clock, and in random order.
func TestErasFollowTheClockOnceItHasCaughtUp(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				s := scene.NewStory(t, func(s *sim.Setup) { s.Seed += seed })
				for _, wall := range []time.Duration{30 * time.Second, 0} {
					if fault {
						scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(wall) })
					}
					s.Blackout()
					s.PowerOn(s.Members...)
					s.Run(5 * time.Second)
				}
				s.Run(2 * time.Minute)
				loseAnEra(s, 0)
			})
		}
	})
}

// The clocks were a minute fast in the lost era.
func TestLostEraWithAHigherNumberStopsNoFailover(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		loseAnEra(scene.NewStory(t), map[bool]time.Duration{true: time.Minute}[fault])
	})
}

// Two disks go back together, as those of one zone may, and one of the two machines has its old wall clock. The
// servers start 6 s after the store. In the control that clock is right.
func TestTwoOldDisksAndOneSlowClockSendNoTimestampBack(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		scene.WithAndWithout(t, func(t *testing.T, fault bool) {
			s := scene.NewStory(t, scene.WithMembers(members))
			reverted, lagging := s.Followers()[:2], s.Followers()[2:members/2+1]
			disks := [][]byte{reverted[0].Backup(), reverted[1].Backup()}
			scene.Each(lagging, (*sim.Machine).PowerOff)
			s.Run(time.Minute)
			before := s.Get(s.Clients[0], 2)
			s.Blackout()
			for i, m := range reverted {
				m.SwapDisk(disks[i])
			}
			if fault {
				reverted[0].SetWall(-time.Minute)
			}
			scene.Each(slices.Concat(reverted, lagging), (*sim.Machine).Start)
			s.Run(6 * time.Second)
			s.PowerOn()
			s.ExpectServed(s.Clients[0], 2)
			s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
		})
	})
}

// Even stores restart within 10 s from a bare majority, with one server, under these clocks.
func TestEvenStoreRestartsUnderAnyClocks(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		for name, walls := range map[string][]time.Duration{
			"one slow": {-sim.Day}, "one fast": {sim.Day}, "half slow": []time.Duration{-sim.Day, -sim.Day, -sim.Day}[:members/2], "half fast": []time.Duration{sim.Day, sim.Day, sim.Day}[:members/2], "all apart": {-sim.Day, sim.Day, time.Hour},
			"1970": {-60 * 365 * sim.Day},
		} {
			for _, present := range []int{members/2 + 1, members} {
				t.Run(fmt.Sprint(name, " of ", present), func(t *testing.T) {
					s := scene.NewStory(t, scene.WithMembers(members))
					disk, server := s.Members[0].Backup(), s.Standby(2)
					s.Run(10 * time.Second)
					before := s.Get(s.Clients[0], 2)
					s.Blackout()
					s.Members[0].SwapDisk(disk)
					for i, wall := range walls {
						s.Members[i].SetWall(wall)
					}
					scene.Each(append(slices.Clone(s.Members[:present]), server), (*sim.Machine).Start)
					s.ExpectServed(s.Clients[0], 2)
					s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
					s.Expect(s.Confirmed(scene.Create(99)), "no command is confirmed")
				})
			}
		}
	})
}

func TestBareMajorityServesATenantWhoseAdvanceARestartInterrupted(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		s := scene.NewStory(t, scene.WithMembers(members))
		present := s.Followers()[:members/2+1]
		s.Begin(s.Advance(2, time.Hour))
		s.Until("the announcement is saved", func() bool { return s.B.Drive.Catalog().HasAnnouncements() })
		s.Blackout()
		s.PowerOn(present...)
		s.ExpectServed(s.Clients[0], 2)
	})
}

// A member of four is being replaced, in either order, so the store is odd. Then come a blackout, an old disk and slow clocks.
func TestReplacingAMemberOfFourSendsNoTimestampBack(t *testing.T) {
	for name, begin := range map[string]func(s scene.Story) (present []*sim.Machine){
		"remove first": func(s scene.Story) []*sim.Machine {
			d := s.Followers()[2]
			s.Perform(scene.RemoveMember(d))
			d.Retire()
			return []*sim.Machine{s.C}
		},
		"add first": func(s scene.Story) []*sim.Machine {
			e := s.NewMember()
			s.Perform(scene.AddMember(e))
			return []*sim.Machine{s.C, e}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t, scene.WithMembers(4))
			lagging := begin(s)
			s.Run(time.Second)
			disk := s.B.Backup()
			before := s.Get(s.Clients[0], 2)
			scene.Each(lagging, (*sim.Machine).PowerOff)
			s.Run(time.Minute)
			before = max(before, stamp.Timestamp(s.Ask(s.Clients[0], 2).First))
			s.Blackout()
			s.B.SwapDisk(disk)
			scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(-time.Minute) })
			s.PowerOn(append(lagging, s.B)...)
			s.ExpectAbove(before, s.Ask(s.Clients[0], 2))
			s.PowerOn(s.Members...)
			s.ExpectStillAbove(before, s.Clients[0])
		})
	}
}

// Two disks go back, the second long after the first has caught up. A candidate freezes with B's vote, in an era that
// fast clocks have numbered. B forgets the vote, and B, C and D restart and confirm a create. Then C forgets that, and a
// late call for its vote elects the candidate. In the control C keeps its disk. A member that remembered the
// candidate's era would end the story early. So D is cut off at first, and C forgets that era together with B.
func TestVotesFromBeforeTwoOldDisksElectNobody(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		for seed := range uint64(8) { // The late call must come after the candidate is heard again, and before its next turn.
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				voteAcrossTwoOldDisks(scene.NewStory(t, func(s *sim.Setup) { s.Seed += seed }), fault, 80*sim.Milli+time.Duration(seed/2)*40*sim.Milli)
			})
		}
	})
}

func voteAcrossTwoOldDisks(s scene.Story, fault bool, callAfter time.Duration) {
	a, b, c, d := s.Members[0], s.Members[1], s.Members[2], s.Members[3]
	diskOfB, diskOfC := b.Backup(), c.Backup()
	only := func(from, to []*sim.Machine, match func(*msg.Message) bool) func() {
		return s.Disturb(from, to, sim.Noise{Loss: 1, Only: match})
	}
	isVote := func(m *msg.Message) bool { return sim.RaftOf(m).GetType() == pb.MsgVote }
	anyRaft := func(m *msg.Message) bool { return sim.RaftOf(m) != nil }
	scene.Each(s.Servers, (*sim.Machine).PowerOff)
	s.Run(time.Second)

	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(time.Hour) })
	s.Judge.WallsAhead = sim.Day
	scene.Each([]*sim.Machine{a, b}, (*sim.Machine).Kill)
	heals := []func(){only([]*sim.Machine{b}, []*sim.Machine{c, d}, anyRaft), only([]*sim.Machine{a}, []*sim.Machine{d}, anyRaft),
		only([]*sim.Machine{b, c, d}, s.Members, func(m *msg.Message) bool { return sim.RaftOf(m).GetType() == pb.MsgPreVote })}
	release := s.Disturb([]*sim.Machine{a}, []*sim.Machine{c}, sim.Noise{Stall: true, Only: isVote})
	healD := s.CutOff(d)
	scene.Each([]*sim.Machine{a, b}, (*sim.Machine).Start)
	s.Until("A asks for votes", func() bool { return ids.EraOf(a.Memory.Candidacy.Term) > s.Catalog().Era })
	s.Run(10 * sim.Milli)
	a.Freeze()
	heals = append(heals, s.CutOff(a))

	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
	b.SwapDisk(diskOfB)
	c.SwapDisk(diskOfC)
	s.Run(2 * time.Second)
	for _, heal := range append(heals[:3:3], healD) {
		heal()
	}
	s.PowerOn(b, c)
	s.Run(10 * time.Second)
	s.Expect(s.Confirmed(scene.Create(99)) && b.Member().Ready() == nil, "B has not caught up")
	s.Run(time.Minute)

	scene.Each(append(s.Servers[:4:4], c), (*sim.Machine).PowerOff)
	scene.RevertIf(fault, c, diskOfC)
	deaf := only([]*sim.Machine{b, d}, []*sim.Machine{c}, func(m *msg.Message) bool { return m != nil && m.Membership != nil || anyRaft(m) })
	mute := only([]*sim.Machine{c}, []*sim.Machine{b, d}, anyRaft)
	c.Start()
	s.Run(3 * time.Second)
	heal := s.Cut([]*sim.Machine{a, c}, []*sim.Machine{b, d})
	s.Run(3 * time.Second)
	heals[3]()
	a.Resume()
	s.Unjudged(callAfter, nil)
	release()
	s.Unjudged(100*sim.Milli, nil)
	heal()
	deaf()
	mute()
	s.PowerOn()
	s.Unjudged(20*time.Second, nil)
	call := s.Clients[0].Call(99, 1, sim.RecoveryLimit)
	s.Unjudged(2*sim.RecoveryLimit, func() bool { return call.Ended })
	s.ExpectKnown(call)
}

// One member of four is down, and another starts on an empty disk. Two have the log, but the copies that one of them sends are lost.
func TestEmptyDiskIsRefilledThoughOneHolderOfTheLogCannotSendIt(t *testing.T) {
	for unable := range 2 {
		t.Run(fmt.Sprint("holder ", unable+1), func(t *testing.T) {
			s := scene.NewScenario(t)
			holders, emptied := s.Members[:2], s.Members[2]
			s.Members[3].PowerOff()
			s.Run(2 * time.Second)
			s.Until("the holders' logs are alike", func() bool { return holders[0].Drive.Catalog().Applied == holders[1].Drive.Catalog().Applied })
			logs := func(m *msg.Message) bool {
				return m != nil && (m.JoinReply != nil || m.Detour != nil && m.Detour.Message.JoinReply != nil)
			}
			s.Disturb(holders[unable:unable+1], s.Members, sim.Noise{Loss: 1, Only: logs})
			emptied.SwapDisk(nil)
			emptied.Start()
			s.Served()
		})
	}
}
