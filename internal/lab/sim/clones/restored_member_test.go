package clones

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// In each story here, one member of an even store is restored from a snapshot of its memory and its disk.

func withFourAndSix(t *testing.T, story func(s scene.Scenario)) {
	t.Parallel()
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			story(scene.NewScenario(t, func(setup *sim.Setup) { setup.Members = members }))
		})
	}
}

// consensus selects what members send each other to agree on the log, and spares their heartbeats and probes.
func consensus(m *msg.Message) bool { return sim.Connections(m) && m.Probe == nil }

// The copy first reaches those that missed the original's command. Then all that hold the command but one are lost, so
// that nothing could show which of two entries was committed, had both been written.
func TestRestoredLeaderAndABareMajorityKeepAConfirmedCommand(t *testing.T) {
	withFourAndSix(t, func(s scene.Scenario) {
		leader, spare := s.Leader(), len(s.Members)-s.Majority()
		unaware, holders := s.Followers()[:spare], s.Followers()[spare:]
		heal := s.Disturb([]*sim.Machine{leader}, unaware, sim.Noise{Loss: 1, Only: consensus})
		snapshot := leader.Snapshot()
		s.Perform(scene.Creation(100))
		heal()

		heal = s.DisturbBoth([]*sim.Machine{leader}, holders, sim.Noise{Loss: 1, Only: consensus})
		snapshot.Restore(false)
		for tenant := range ids.TenantID(8) {
			s.SubmitAt(leader, loneCreation(101+tenant))
		}
		s.Run(100 * sim.Milli)
		scene.Each(holders[1:], (*sim.Machine).PowerOff)
		heal()
		s.Recovers(100)
	})
}

// Every answer to the original is repeated, and so reaches the copy, which has proposed another command.
func TestRestoredLeaderCountsNoAnswerToItsOriginal(t *testing.T) {
	withFourAndSix(t, func(s scene.Scenario) {
		leader, followers := s.Leader(), s.Followers()
		var answers []func()
		for _, m := range followers {
			s.Disturb([]*sim.Machine{m}, []*sim.Machine{leader}, sim.Noise{Only: func(message *msg.Message) bool {
				if consensus(message) {
					answers = append(answers, func() {
						leader.Perform(func(now clock.Instant) { leader.Member().Step(now, m.Address, message) })
					})
				}
				return false
			}})
		}
		snapshot := leader.Snapshot()
		s.Perform(scene.Creation(100))
		s.HealNetwork()

		snapshot.Restore(true)
		s.SubmitAt(leader, scene.Creation(101))
		for _, repeat := range answers {
			repeat()
		}
		s.Run(100 * sim.Milli)
		s.Recovers(100)
	})
}

// The two take turns, each is given commands, and each reaches other members.
func TestLeaderWhoseOriginalStillRunsUndoesNothing(t *testing.T) {
	scene.ForEvenStores(t, func(t *testing.T, members int) {
		for seed := range uint64(3) { // Not every timing brings the two copies to one place.
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				s := scene.NewScenario(t, scene.WithMembers(members), func(s *sim.Setup) { s.Seed += seed })
				leader, followers := s.Leader(), s.Followers()
				other := leader.Snapshot()
				for turn := range ids.TenantID(200) {
					heal := s.DisturbBoth([]*sim.Machine{leader}, sim.Shuffled(s.Rand, followers)[:s.Rand.IntN(len(followers))], sim.Noise{Loss: 1, Only: consensus})
					s.Begin(scene.Creation(300 + turn))
					s.Run(s.Between(sim.Milli/2, 50*sim.Milli))
					heal()
					running := leader.Snapshot()
					other.Restore(false)
					other = running
				}
				s.Recovers()
			})
		}
	})
}

// The two take turns for good. Each misses renewals that the other has granted, and so takes every server for a copy.
func TestMemberWhoseOriginalStillRunsKeepsNobodyWaiting(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{scene.Adaptive, lease.Max} {
		t.Run(fmt.Sprint("a lease of ", length), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(length))
			member := s.Leader()
			other := member.Snapshot()
			var swap func()
			swap = func() {
				if member.CanSnapshot() {
					running := member.Snapshot()
					other.Restore(false)
					other = running
				}
				s.After(s.About(20*sim.Milli), swap)
			}
			swap()
			s.Served()
			s.Run(sim.RecoveryLimit)
			s.Undisturbed(3*time.Second, 100*sim.Milli)
			s.Recovers()
		})
	}
}

// After its second restore, the member refuses every server's links, and so can find none of them silent. The servers
// bear with that only until the store needs the member.
func TestMemberThatWasRestoredTwiceTakesPartInAFailover(t *testing.T) {
	s := scene.NewScenario(t)
	member, deaf := s.Followers()[0], s.Followers()[1]
	for range 2 {
		snapshot := member.Snapshot()
		s.Run(300 * sim.Milli)
		snapshot.Restore(false)
		s.Run(3 * time.Second)
	}
	s.Disturb(s.Members, []*sim.Machine{deaf}, sim.Noise{Loss: 1})
	s.Recovers()
}

// The copy still leads, and the others still follow it. It has forgotten the entry, or only that it was committed.
func TestRestoredLeaderConfirmsNoStaleCatalog(t *testing.T) {
	t.Parallel()
	for name, written := range map[string]bool{"before the entry": false, "before its commit": true} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			leader, confirmed := s.Leader(), false
			snapshot, last := leader.Snapshot(), leader.Drive.Last
			heal := s.Disturb(s.Members, []*sim.Machine{leader}, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgAppResp)})
			s.Submit(scene.Creation(100), func(o catalog.Outcome) { confirmed = o.Err == nil })
			if written {
				s.Until("the leader has saved the entry", func() bool { return leader.Drive.Last != last && leader.Drive.View().GroupOf(100) != nil })
				snapshot = leader.Snapshot()
			}
			heal()
			s.Until("the command is confirmed", func() bool { return confirmed })

			heal = s.Disturb(s.Members, []*sim.Machine{leader}, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgAppResp)})
			s.Run(sim.Milli)
			snapshot.Restore(false)
			leader.Perform(func(now clock.Instant) {
				leader.Member().ConfirmLead(now, func(err error) {
					if err == nil && leader.Member().Catalog().GroupOf(100) == nil {
						s.Failf("stale catalog: it lacks a tenant whose creation was confirmed")
					}
				})
			})
			s.Run(time.Second)
			heal()
			s.Recovers(100)
		})
	}
}

// The original wins a term with entries that the copy lacks. The copy then campaigns in that term too, and either asks the
// same voters again or gets their votes for the original. The judge fails the story if it wins.
func TestRestoredCandidateWinsNoTermWithAnotherLog(t *testing.T) {
	t.Parallel()
	for name, repeats := range map[string]bool{"by new votes": false, "by repeated votes": true} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			old, candidate, voters := s.Leader(), s.Followers()[0], s.Followers()[1:]
			s.Disturb(s.Members, voters, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgApp)})
			s.Disturb(voters, s.Members, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgPreVote)})
			s.Run(10 * sim.Milli)
			snapshot, last := candidate.Snapshot(), candidate.Drive.Last
			s.Begin(scene.Creation(100))
			s.Until("the candidate's log is longer", func() bool { return candidate.Drive.Last != last })
			old.PowerOff()

			votes := keepVotes(s, voters, candidate)
			s.Until("the original leads", func() bool { return candidate.Member().Leading() })
			term := candidate.Memory.Candidacy.Term

			s.Disturb(voters, []*sim.Machine{candidate}, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgAppResp)})
			s.Run(10 * sim.Milli)
			snapshot.Restore(false)
			s.Until("the copy campaigns", func() bool { return candidate.Memory.Candidacy.Term == term })
			if repeats {
				votes.repeat()
			}
			s.Run(time.Second)
			s.HealNetwork()
			s.Recovers()
		})
	}
}

// The leader believes that the follower holds entries which it has forgotten, and its clock has gone back by a minute. The
// store then needs it.
func TestRestoredFollowerCatchesUp(t *testing.T) {
	withFourAndSix(t, func(s scene.Scenario) {
		followers := s.Followers()
		snapshot := followers[0].Snapshot()
		s.Perform(scene.Creation(100))
		s.Run(time.Minute)
		scene.Each(followers[1:1+len(s.Members)-s.Majority()], (*sim.Machine).PowerOff)
		snapshot.Restore(true)
		s.Recovers(100)
	})
}

// No leader is left to show the copy what it has forgotten, and none can be elected without it.
func TestRestoredMemberIsHeardThoughItsClockHasGoneBack(t *testing.T) {
	s := scene.NewScenario(t)
	snapshot := s.Follower().Snapshot()
	s.Run(time.Minute)
	s.Leader().PowerOff()
	s.Run(10 * sim.Milli)
	snapshot.Restore(true)
	s.Recovers()
}

// The follower's snapshot holds entries that were never committed, at the indexes of others that it has since acknowledged.
func TestRestoredFollowerAppliesNoEntryThatWasReplaced(t *testing.T) {
	s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Members, setup.CompactBytes = 6, 0 })
	old, follower, others := s.Leader(), s.Followers()[0], s.Followers()[1:]
	heal := s.Disturb([]*sim.Machine{old}, others, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgApp)})
	for tenant := range ids.TenantID(15) {
		s.SubmitAt(old, loneCreation(101+tenant))
	}
	s.Run(10 * sim.Milli)
	snapshot := follower.Snapshot()
	old.PowerOff()
	reconnect := s.CutOff(follower)
	s.Perform(scene.Creation(100))
	heal()
	reconnect()
	s.Until("the follower has caught up", func() bool { return follower.Member().Catalog().GroupOf(100) != nil })
	s.Run(10 * sim.Milli)

	s.After(time.Second, s.Disturb(others, []*sim.Machine{follower}, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgApp)}))
	snapshot.Restore(false)
	s.Recovers(100)
}

// The copy knows nothing of the members that have come since, or of the era.
func TestLeaderRestoredFromBeforeAChangeOfMembersAndARestartUndoesNothing(t *testing.T) {
	s := scene.NewScenario(t)
	leader, leaving := s.Leader(), s.Follower()
	snapshot := leader.Snapshot()
	s.Perform(catalog.Operation{Kind: catalog.AddMember, Server: s.NewMember().Address})
	s.Perform(catalog.Operation{Kind: catalog.RemoveMember, Server: leaving.Address})
	s.Perform(scene.Creation(100))
	snapshot.Restore(true)
	s.SubmitAt(leader, scene.Creation(101))
	s.Served()
	s.Run(3 * time.Second)

	scene.Each(s.Members, (*sim.Machine).PowerOff)
	scene.Each(s.Members, (*sim.Machine).Start)
	s.Perform(scene.Creation(102))
	s.Served()
	snapshot.Restore(true)
	s.SubmitAt(leader, scene.Creation(103))
	sim.Where(s.Members, func(m *sim.Machine) bool { return m != leader })[0].PowerOff()
	s.Recovers(100, 102)
}

// The leader forgets that it has dismissed every server. It drops their new registrations, and so proposes nothing that would
// show it what it lacks. See journal/bugs/restored-leader-proposes-nothing.md.
func TestLeaderThatIsRestoredToBeforeEveryServerWasDismissedStopsNoService(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(30*sim.Milli))
	scene.Each(s.Clients, (*sim.Machine).Kill) // A client with a later route would make the leader ask the others what they have saved.
	snapshot := s.Leader().Snapshot()
	admit := s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Proposal != nil }})
	scene.Each(s.Servers, (*sim.Machine).Kill)
	scene.Each(s.Servers, (*sim.Machine).Start)
	s.Until("every server is dismissed", func() bool {
		return len(s.Catalog().ServersWhere(func(r *view.Server) bool { return r.State != view.Dismissed })) == 0
	})
	s.Run(10 * sim.Milli)
	snapshot.Restore(false)
	admit()
	s.Get(s.NewClient(), 2)
}

// The standby's grants go missing, so it waits congestedClaimWait before it claims. Each restore makes it register anew, and
// begin that wait again. See journal/bugs/claim-wait-begins-again.md.
func TestHiddenPrimaryLosesItsGroupThoughRestoresMakeItsStandbyRegisterAnew(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(30*sim.Milli), func(setup *sim.Setup) { setup.Servers = 2 })
	hidden, standby, member := s.Primary(2), s.Standby(2), s.Follower()
	s.Cut([]*sim.Machine{hidden}, []*sim.Machine{member})
	s.AddNoise(standby, sim.Noise{Loss: sim.TolerableLoss, Late: 1, Delay: sim.TolerableDelay})
	s.Run(time.Second)
	s.Cut([]*sim.Machine{hidden}, append(slices.Clone(s.Clients), standby))
	call := s.Clients[0].Call(2, 1, sim.RecoveryLimit)
	for !call.Ended {
		snapshot := member.Snapshot()
		s.Run(100 * sim.Milli)
		snapshot.Restore(false)
		s.Run(100 * sim.Milli)
	}
	s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}

// loneCreation creates a tenant, and so many others beside it that the command shares its entry with none.
func loneCreation(tenant ids.TenantID) catalog.Operation {
	op := scene.Creation(tenant)
	for i := range ids.TenantID(16) {
		op.Tenants = append(op.Tenants, 1000*tenant+i)
	}
	return op
}
