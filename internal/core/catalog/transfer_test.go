package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// leavings are the ways in which tenant 1 can get a new issuer, and the group that it then has.
var leavings = []struct {
	op Operation
	to ids.GroupID
}{
	{move(2, 1), 2},
	{merge(2, 1), 2},
	{split(1, 1), 5},
	{handover("s2", 1), 1},
	{Operation{Kind: Drain, Server: "s1"}, 1},
}

func eachLeaving(t *testing.T, tell func(s *fixture, request RequestID, to ids.GroupID)) {
	for _, leaving := range leavings {
		t.Run(string(leaving.op.Kind), func(t *testing.T) {
			s := small(t)
			tell(s, s.ask(leaving.op), leaving.to)
		})
	}
}

func TestCarryTakesTheCeilingAsItStandsNotAsItWasSealed(t *testing.T) {
	eachLeaving(t, func(s *fixture, request RequestID, to ids.GroupID) {
		s.wait(stamp.Second)
		g := s.Groups[1]
		raised := g.Ceiling + stamp.Second
		s.from("s1", Proposal{Raise: []Raise{{Group: 1, Epoch: g.Epoch, Ceiling: raised}}})
		s.confirm("s1")
		s.succeeded(request)
		s.servedAbove(1, to, raised)
	})
}

func TestNothingIsCarriedUntilThePrimaryStopsOrIsDismissed(t *testing.T) {
	eachLeaving(t, func(s *fixture, request RequestID, to ids.GroupID) {
		past := s.Groups[1].Ceiling
		s.from("s1", Proposal{Fenced: s.Groups[1].Seal.Revision - 1})
		s.confirm("s2")
		s.commit(Command{Proposal: &Proposal{Server: "s1", Incarnation: 999, Fenced: s.Changed.Revision}})
		s.suspect("s1") // It may hold a lease still.
		s.wait(2 * transferTimeout)
		s.sealedIn(1, 1)

		s.kill("s1")
		s.succeeded(request)
		s.servedAbove(1, to, past)
	})
}

func TestTransferSurvivesTheLossOfEveryServer(t *testing.T) {
	eachLeaving(t, func(s *fixture, request RequestID, _ ids.GroupID) {
		past := s.Groups[1].Ceiling
		s.newEra()
		for _, server := range s.ServersWhere(nil) {
			s.register(server.Address, "")
		}
		s.settle()
		s.outcome(request)
		s.servedAbove(1, s.Owners.Of(1), past)
	})
}

func TestOnlyTheTenantsThatLeaveArePaused(t *testing.T) {
	s := small(t)
	s.ask(move(2, 1))
	s.sealedIn(1, 1)
	s.servedAbove(5, 1, 0)
	s.servedAbove(2, 2, 0)
}

func TestMergeWhileTheTargetFailsOverNeverGoesBackward(t *testing.T) {
	s := small(t)
	request := s.ask(merge(2, 1))
	firstSeal := s.Groups[1].Seal.Revision
	s.suspect("s2")
	s.servedAbove(1, 1, 0) // Undone, so that nobody waits for the target.

	s.kill("s2")
	s.from("s1", Proposal{Fenced: firstSeal}) // Late: the source has served since.
	s.sealedIn(1, 1)

	past := s.Groups[1].Ceiling
	s.confirm("s1")
	s.succeeded(request)
	s.servedAbove(1, 2, past)
	s.kill(s.Groups[2].Primary)
	s.servedAbove(1, 2, past)
}

func TestTransferWithNowhereToGoGivesUpAndTheSourceServesOn(t *testing.T) {
	s := small(t)
	s.suspect("s2")
	request := s.ask(move(2, 1))
	s.servedAbove(1, 1, 0)
	s.wait(transferTimeout + stamp.Second)
	if s.outcome(request).Err == nil || len(s.Transfers) > 0 {
		t.Fatal("a move to a group with no live primary did not give up")
	}
}

func TestTransferGivesUpInTimeThoughOnlyCeilingsChangeMeanwhile(t *testing.T) {
	s := small(t)
	s.suspect("s2")
	request := s.ask(move(2, 1))
	s.wait(transferTimeout / 2) // A lull begins here at the latest.
	for range transferTimeout/2/stamp.Second + 1 {
		s.now += stamp.Second
		s.from("s1", Proposal{Raise: []Raise{{Group: 1, Epoch: s.Groups[1].Epoch}}})
	}
	if s.outcome(request).Err == nil {
		t.Fatal("a move to a group with no live primary did not give up")
	}
}

func TestRequestThatFailedInPartIsNotLaterCalledASuccess(t *testing.T) {
	s := small(t)
	request := s.ask(move(2, 1), move(99, 3))
	s.settle()
	if s.outcome(request).Err == nil {
		t.Fatal("a move to an unknown group succeeded")
	}
}

func TestOverlappingTransfersQueueAndEachCarriesTheLastCeiling(t *testing.T) {
	s := small(t)
	past := s.Groups[1].Ceiling
	requests := []RequestID{s.ask(move(2, 1)), s.ask(move(3, 1)), s.ask(merge(4, 3))}
	s.settle()
	for _, request := range requests {
		s.outcome(request)
	}
	s.servedAbove(1, s.Owners.Of(1), past)
}

func TestMergesIntoEachOtherLeaveOneGroup(t *testing.T) {
	s := small(t)
	past := s.Groups[1].Ceiling
	first, second := s.ask(merge(2, 1)), s.ask(merge(1, 2))
	s.settle()
	s.succeeded(first)
	if s.outcome(second).Err == nil {
		t.Fatal("merged into a group that is gone")
	}
	s.servedAbove(1, 2, past)
}

func TestSplitAndMergeStraightBack(t *testing.T) {
	s := small(t)
	made := s.do(split(1, 1, 5)).Group
	s.wait(stamp.Second)
	s.countFlatOut(made)
	past := s.Groups[made].Ceiling
	s.do(merge(1, made))
	s.servedAbove(1, 1, past)
}

func TestEmptyGroupStillPassesOnItsCeiling(t *testing.T) {
	s := small(t)
	s.do(move(3, 1, 5, 9))
	past := s.Groups[1].Ceiling
	s.do(merge(2, 1))
	s.servedAbove(2, 2, past)
}

func TestHandoverThereAndBackFencesTheFirstEpoch(t *testing.T) {
	s := small(t)
	first := s.Groups[1].Epoch
	s.do(handover("s2", 1))
	past := s.Groups[1].Ceiling
	s.do(handover("s1", 1))
	s.servedAbove(1, 1, past)
	s.unchangedBy("a raise from the first epoch", func() {
		s.from("s1", Proposal{Raise: []Raise{{Group: 1, Epoch: first, Ceiling: dawn + 2*hour}}})
	})
}

func TestDrainedServerKeepsNoPrimaryFromTransfersUnderWay(t *testing.T) {
	s := small(t)
	balance := handover("s1", 2)
	balance.Automatic = true
	s.ask(balance, split(1, 1))
	s.do(Operation{Kind: Drain, Server: "s1"})
	if left := s.Leads("s1"); left != 0 {
		t.Fatalf("the drain succeeded, and left %d primaries", left)
	}
}

func TestDrainDoesNotUndoAnother(t *testing.T) {
	s := small(t)
	members := s.Groups[1].Members
	s.kill(members[1])
	s.register(members[1], "")
	s.do(Operation{Kind: Drain, Server: members[2]})
	s.do(Operation{Kind: Drain, Server: members[0]})
	if successor := s.Groups[1].Primary; successor != members[1] {
		t.Fatalf("the group went to %s; want %s, which has failed lately but is not drained", successor, members[1])
	}
}

func TestSplitOfAGroupWhosePrimaryIsGoingIsServedAtOnce(t *testing.T) {
	s := small(t)
	past := s.Groups[1].Ceiling
	s.ask(split(1, 1))
	s.suspect("s1")
	s.confirm("s1")
	s.servedAbove(1, 5, past)
}

func TestTenantCreatedAgainContinuesAboveItsPast(t *testing.T) {
	for name, meanwhile := range map[string]func(*fixture){
		"at once": func(*fixture) {},
		"after another delete, with the clocks set back": func(s *fixture) {
			s.wait(2 * hour)
			s.do(Operation{Kind: Delete, Tenants: []ids.TenantID{3}})
			s.now = dawn
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(t)
			past := s.Groups[1].Ceiling
			s.do(Operation{Kind: Delete, Tenants: []ids.TenantID{1}})
			meanwhile(s)
			s.do(Operation{Kind: Create, Tenants: []ids.TenantID{1}, Target: 2})
			s.servedAbove(1, 2, past)
		})
	}
}

func TestWaitingMoveFollowsATenantWhoseGroupIsMergedAway(t *testing.T) {
	s := small(t)
	s.suspect("s2")
	request := s.ask(move(2, 1))
	s.do(merge(3, 1))
	past := s.Groups[3].Ceiling
	s.kill("s2")
	s.settle()
	s.succeeded(request)
	s.servedAbove(1, 2, past)
}

// The promise of service within 10 s cannot wait for a transfer to time out.
func TestStandbysClaimIsNotHeldUpByAWaitingTransfer(t *testing.T) {
	s := small(t)
	g := *s.Groups[1]
	s.do(handover(g.Members[2], 4))
	s.suspect(g.Members[2])
	s.ask(move(4, 1)) // Its target has no live primary, so it waits.
	for range 3 {
		s.from(g.Members[1], Proposal{Claim: []Claim{{Group: 1, Epoch: g.Epoch}}})
	}
	if len(s.Transfers) != 2 {
		t.Fatalf("transfers = %s; want the move and one handover", show(s.Transfers))
	}
	s.confirm("s1")
	s.servedAbove(1, 1, g.Ceiling)
	if got := s.Groups[1].Primary; got != g.Members[1] {
		t.Fatalf("the primary is %s; want the claimant, %s", got, g.Members[1])
	}
	s.unchangedBy("a claim against an earlier primary", func() {
		s.from("s1", Proposal{Claim: []Claim{{Group: 1, Epoch: g.Epoch}}})
	})
}
