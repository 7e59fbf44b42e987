package sim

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
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// In each story here, one member of an even store is restored from a snapshot of its memory and its disk.

func withFourAndSix(t *testing.T, story func(s scenario)) {
	t.Parallel()
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			story(newScenario(t, func(setup *Setup) { setup.Members = members }))
		})
	}
}

func creation(tenant ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{tenant}}
}

// submitAt gives a command to one member, which may rightly refuse it.
func (s scenario) submitAt(m *Machine, op catalog.Operation) {
	op = s.named(op)
	s.noteSubmitted(catalog.RequestID(op.ID), op)
	m.do(func(now clock.Instant) {
		op.Basis = new(m.member().Catalog().Applied)
		_ = m.member().Submit(now, catalog.RequestID(op.ID), op)
	})
}

// consensus selects what members send each other to agree on the log, and spares their heartbeats and probes.
func consensus(m *msg.Message) bool { return connections(m) && m.Probe == nil }

func raftMessages(kinds ...pb.MessageType) func(*msg.Message) bool {
	return func(m *msg.Message) bool { return raftOf(m) != nil && slices.Contains(kinds, raftOf(m).GetType()) }
}

// recovers demands that the store takes a command, and that every tenant is served though a primary dies.
func (s scenario) recovers(tenants ...ids.TenantID) {
	s.t.Helper()
	began := s.now
	s.Primary(2).Kill()
	s.do(creation(200))
	s.served()
	s.expect(s.now-began <= recoveryLimit, "recovery took %v", s.now-began)
	s.Run(2 * time.Second) // The judge compares the members' catalogs.
	for _, tenant := range tenants {
		s.get(s.NewClient(), tenant)
	}
}

// The copy first reaches those that missed the original's command. Then all that hold the command but one are lost, so
// that nothing could show which of two entries was committed, had both been written.
func TestRestoredLeaderAndABareMajorityKeepAConfirmedCommand(t *testing.T) {
	withFourAndSix(t, func(s scenario) {
		leader, spare := s.Leader(), len(s.Members)-s.majority()
		unaware, holders := s.followers()[:spare], s.followers()[spare:]
		heal := s.Disturb([]*Machine{leader}, unaware, Noise{Loss: 1, Only: consensus})
		snapshot := leader.Snapshot()
		s.do(creation(100))
		heal()

		heal = s.disturbBoth([]*Machine{leader}, holders, Noise{Loss: 1, Only: consensus})
		snapshot.Restore(false)
		for tenant := range ids.TenantID(8) {
			s.submitAt(leader, creation(101+tenant))
		}
		s.Run(100 * ms)
		each(holders[1:], (*Machine).PowerOff)
		heal()
		s.recovers(100)
	})
}

// Every answer to the original is repeated, and so reaches the copy, which has proposed another command.
func TestRestoredLeaderCountsNoAnswerToItsOriginal(t *testing.T) {
	withFourAndSix(t, func(s scenario) {
		leader, followers := s.Leader(), s.followers()
		var answers []func()
		for _, m := range followers {
			s.Disturb([]*Machine{m}, []*Machine{leader}, Noise{Only: func(message *msg.Message) bool {
				if consensus(message) {
					answers = append(answers, func() {
						leader.do(func(now clock.Instant) { leader.member().Step(now, m.Address, message) })
					})
				}
				return false
			}})
		}
		snapshot := leader.Snapshot()
		s.do(creation(100))
		s.HealNetwork()

		snapshot.Restore(true)
		s.submitAt(leader, creation(101))
		for _, repeat := range answers {
			repeat()
		}
		s.Run(100 * ms)
		s.recovers(100)
	})
}

// The two take turns, each is given commands, and each reaches other members.
func TestLeaderWhoseOriginalStillRunsUndoesNothing(t *testing.T) {
	forEvenStores(t, func(t *testing.T, members int) {
		for seed := range uint64(3) { // Not every timing brings the two copies to one place.
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				s := newScenario(t, withMembers(members), func(s *Setup) { s.Seed += seed })
				leader, followers := s.Leader(), s.followers()
				other := leader.Snapshot()
				for turn := range ids.TenantID(200) {
					heal := s.disturbBoth([]*Machine{leader}, shuffled(s.rand, followers)[:s.rand.IntN(len(followers))], Noise{Loss: 1, Only: consensus})
					s.begin(creation(300 + turn))
					s.Run(s.between(ms/2, 50*ms))
					heal()
					running := leader.Snapshot()
					other.Restore(false)
					other = running
				}
				s.recovers()
			})
		}
	})
}

// The two take turns for good. Each misses renewals that the other has granted, and so takes every server for a copy.
func TestMemberWhoseOriginalStillRunsKeepsNobodyWaiting(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{adaptive, lease.Max} {
		t.Run(fmt.Sprint("a lease of ", length), func(t *testing.T) {
			s := newScenario(t, withLease(length))
			member := s.Leader()
			other := member.Snapshot()
			var swap func()
			swap = func() {
				if member.canSnapshot() {
					running := member.Snapshot()
					other.Restore(false)
					other = running
				}
				s.After(s.about(20*ms), swap)
			}
			swap()
			s.served()
			s.Run(recoveryLimit)
			s.undisturbed(3*time.Second, 100*ms)
			s.recovers()
		})
	}
}

// After its second restore, the member refuses every server's links, and so can find none of them silent. The servers
// bear with that only until the store needs the member.
func TestMemberThatWasRestoredTwiceTakesPartInAFailover(t *testing.T) {
	s := newScenario(t)
	member, deaf := s.followers()[0], s.followers()[1]
	for range 2 {
		snapshot := member.Snapshot()
		s.Run(300 * ms)
		snapshot.Restore(false)
		s.Run(3 * time.Second)
	}
	s.Disturb(s.Members, []*Machine{deaf}, Noise{Loss: 1})
	s.recovers()
}

// The copy still leads, and the others still follow it. It has forgotten the entry, or only that it was committed.
func TestRestoredLeaderConfirmsNoStaleCatalog(t *testing.T) {
	t.Parallel()
	for name, written := range map[string]bool{"before the entry": false, "before its commit": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			leader, confirmed := s.Leader(), false
			snapshot, last := leader.Snapshot(), leader.drive.last
			heal := s.Disturb(s.Members, []*Machine{leader}, Noise{Loss: 1, Only: raftMessages(pb.MsgAppResp)})
			s.Submit(creation(100), func(o catalog.Outcome) { confirmed = o.Err == nil })
			if written {
				s.until("the leader has saved the entry", func() bool { return leader.drive.last != last && leader.drive.view().GroupOf(100) != nil })
				snapshot = leader.Snapshot()
			}
			heal()
			s.until("the command is confirmed", func() bool { return confirmed })

			heal = s.Disturb(s.Members, []*Machine{leader}, Noise{Loss: 1, Only: raftMessages(pb.MsgAppResp)})
			s.Run(ms)
			snapshot.Restore(false)
			leader.do(func(now clock.Instant) {
				leader.member().ConfirmLead(now, func(err error) {
					if err == nil && leader.member().Catalog().GroupOf(100) == nil {
						s.failf("stale catalog: it lacks a tenant whose creation was confirmed")
					}
				})
			})
			s.Run(time.Second)
			heal()
			s.recovers(100)
		})
	}
}

// The original wins a term with entries that the copy lacks. The copy then campaigns in that term too, and either asks the
// same voters again or gets their votes for the original. The judge fails the story if it wins.
func TestRestoredCandidateWinsNoTermWithAnotherLog(t *testing.T) {
	t.Parallel()
	for name, repeats := range map[string]bool{"by new votes": false, "by repeated votes": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			old, candidate, voters := s.Leader(), s.followers()[0], s.followers()[1:]
			s.Disturb(s.Members, voters, Noise{Loss: 1, Only: raftMessages(pb.MsgApp)})
			s.Disturb(voters, s.Members, Noise{Loss: 1, Only: raftMessages(pb.MsgPreVote)})
			s.Run(10 * ms)
			snapshot, last := candidate.Snapshot(), candidate.drive.last
			s.begin(creation(100))
			s.until("the candidate's log is longer", func() bool { return candidate.drive.last != last })
			old.PowerOff()

			var votes []func()
			for _, m := range voters {
				s.Disturb([]*Machine{m}, []*Machine{candidate}, Noise{Only: func(message *msg.Message) bool {
					if repeats && raftMessages(pb.MsgVoteResp)(message) {
						votes = append(votes, func() {
							candidate.do(func(now clock.Instant) { candidate.member().Step(now, m.Address, message) })
						})
					}
					return false
				}})
			}
			s.until("the original leads", func() bool { return candidate.member().Leading() })
			term := candidate.memory.candidacy.term

			s.Disturb(voters, []*Machine{candidate}, Noise{Loss: 1, Only: raftMessages(pb.MsgAppResp)})
			s.Run(10 * ms)
			snapshot.Restore(false)
			s.until("the copy campaigns", func() bool { return candidate.memory.candidacy.term == term })
			for _, repeat := range slices.Clone(votes) {
				repeat()
			}
			s.Run(time.Second)
			s.HealNetwork()
			s.recovers()
		})
	}
}

// The leader believes that the follower holds entries which it has forgotten, and its clock has gone back by a minute. The
// store then needs it.
func TestRestoredFollowerCatchesUp(t *testing.T) {
	withFourAndSix(t, func(s scenario) {
		followers := s.followers()
		snapshot := followers[0].Snapshot()
		s.do(creation(100))
		s.Run(time.Minute)
		each(followers[1:1+len(s.Members)-s.majority()], (*Machine).PowerOff)
		snapshot.Restore(true)
		s.recovers(100)
	})
}

// No leader is left to show the copy what it has forgotten, and none can be elected without it.
func TestRestoredMemberIsHeardThoughItsClockHasGoneBack(t *testing.T) {
	s := newScenario(t)
	snapshot := s.follower().Snapshot()
	s.Run(time.Minute)
	s.Leader().PowerOff()
	s.Run(10 * ms)
	snapshot.Restore(true)
	s.recovers()
}

// The follower's snapshot holds entries that were never committed, at the indexes of others that it has since acknowledged.
func TestRestoredFollowerAppliesNoEntryThatWasReplaced(t *testing.T) {
	s := newScenario(t, func(setup *Setup) { setup.Members, setup.CompactBytes = 6, 0 })
	old, follower, others := s.Leader(), s.followers()[0], s.followers()[1:]
	heal := s.Disturb([]*Machine{old}, others, Noise{Loss: 1, Only: raftMessages(pb.MsgApp)})
	for tenant := range ids.TenantID(15) {
		s.submitAt(old, creation(101+tenant))
	}
	s.Run(10 * ms)
	snapshot := follower.Snapshot()
	old.PowerOff()
	reconnect := s.cutOff(follower)
	s.do(creation(100))
	heal()
	reconnect()
	s.until("the follower has caught up", func() bool { return follower.member().Catalog().GroupOf(100) != nil })
	s.Run(10 * ms)

	s.After(time.Second, s.Disturb(others, []*Machine{follower}, Noise{Loss: 1, Only: raftMessages(pb.MsgApp)}))
	snapshot.Restore(false)
	s.recovers(100)
}

// The copy knows nothing of the members that have come since, or of the era.
func TestLeaderRestoredFromBeforeAChangeOfMembersAndARestartUndoesNothing(t *testing.T) {
	s := newScenario(t)
	leader, leaving := s.Leader(), s.follower()
	snapshot := leader.Snapshot()
	s.do(catalog.Operation{Kind: catalog.AddMember, Server: s.NewMember().Address})
	s.do(catalog.Operation{Kind: catalog.RemoveMember, Server: leaving.Address})
	s.do(creation(100))
	snapshot.Restore(true)
	s.submitAt(leader, creation(101))
	s.served()
	s.Run(3 * time.Second)

	each(s.Members, (*Machine).PowerOff)
	each(s.Members, (*Machine).Start)
	s.do(creation(102))
	s.served()
	snapshot.Restore(true)
	s.submitAt(leader, creation(103))
	where(s.Members, func(m *Machine) bool { return m != leader })[0].PowerOff()
	s.recovers(100, 102)
}

// The leader forgets that it has dismissed every server. It drops their new registrations, and so proposes nothing that would
// show it what it lacks. See journal/bugs/restored-leader-proposes-nothing.md.
func TestLeaderThatIsRestoredToBeforeEveryServerWasDismissedStopsNoService(t *testing.T) {
	s := newScenario(t, withLease(30*ms))
	each(s.Clients, (*Machine).Kill) // A client with a later route would make the leader ask the others what they have saved.
	snapshot := s.Leader().Snapshot()
	admit := s.Disturb(s.Servers, s.Members, Noise{Loss: 1, Only: func(m *msg.Message) bool { return m.Proposal != nil }})
	each(s.Servers, (*Machine).Kill)
	each(s.Servers, (*Machine).Start)
	s.until("every server is dismissed", func() bool {
		return len(s.Catalog().ServersWhere(func(r *catalog.Server) bool { return r.State != catalog.Dismissed })) == 0
	})
	s.Run(10 * ms)
	snapshot.Restore(false)
	admit()
	s.get(s.NewClient(), 2)
}

// The standby's grants go missing, so it waits congestedClaimWait before it claims. Each restore makes it register anew, and
// begin that wait again. See journal/bugs/claim-wait-begins-again.md.
func TestHiddenPrimaryLosesItsGroupThoughRestoresMakeItsStandbyRegisterAnew(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := newScenario(t, withLease(30*ms), func(setup *Setup) { setup.Servers = 2 })
	hidden, standby, member := s.Primary(2), s.standby(2), s.follower()
	s.Cut([]*Machine{hidden}, []*Machine{member})
	s.disturb(standby, Noise{Loss: tolerableLoss, Late: 1, Delay: tolerableDelay})
	s.Run(time.Second)
	s.Cut([]*Machine{hidden}, append(slices.Clone(s.Clients), standby))
	call := s.Clients[0].Call(2, 1, recoveryLimit)
	for !call.Ended {
		snapshot := member.Snapshot()
		s.Run(100 * ms)
		snapshot.Restore(false)
		s.Run(100 * ms)
	}
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}
