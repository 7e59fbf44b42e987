package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

func createAbove(in ids.GroupID, above stamp.Timestamp, tenants ...ids.TenantID) Operation {
	op := create(in, tenants...)
	op.To = above
	return op
}

// Tenant 1 has an archived offset that is high enough, and tenants 98 and 99 need new ones.
func TestAbandonedCreateAboveMakesAllItsTenantsAtOnce(t *testing.T) {
	for name, meanwhile := range map[string]func(*fixture){
		"the members save it":  (*fixture).allSave,
		"the store restarts":   (*fixture).newEra,
		"a snapshot is loaded": func(s *fixture) { s.Catalog = assert.Must(Load(s.Snapshot())); s.allSave() },
		"its group is merged":  func(s *fixture) { s.ask(merge(3, 2)); s.confirm("s2"); s.allSave() },
	} {
		t.Run(name, func(t *testing.T) {
			s := small(t)
			s.do(remove(1))
			tenants, before := []ids.TenantID{1, 98, 99}, s.Owners.Len()
			request := s.ask(s.sent(createAbove(2, dawn+hour/2, tenants...)))
			if s.Owners.Len() != before {
				t.Fatal("a tenant was made before the offsets were in use")
			}
			meanwhile(s)
			s.succeeded(request)
			for _, tenant := range tenants {
				if s.Owners.Of(tenant) != 2 || s.least(tenant) < dawn+hour/2 {
					t.Errorf("tenant %d is in group %d, with the offset %+v", tenant, s.Owners.Of(tenant), s.OffsetRecord(tenant))
				}
			}
		})
	}
}

func TestOnlyOneOfTwoCarriedImportsMakesItsTenant(t *testing.T) {
	s := small(t)
	first, second := mustChange(1, createAbove(0, dawn+hour, 20)), mustChange(2, createAbove(0, dawn+hour, 20))
	s.ask(first)
	s.refusesFor(second, "exists already")
	s.do(withID(3, remove(20)))
	s.unchangedBy("a retry of the first", func() { s.succeeded(s.ask(first)) })
	s.leavesUnchanged(second)
}

func TestCreateAboveHoldsItsPlaceWhileItWaits(t *testing.T) {
	s := formed(t, "")
	s.apply, s.kept = s.Apply, nil
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 1, Tenants: MaxGroupTenants - 1}})
	imported := s.ask(s.sent(createAbove(0, dawn+hour, 1<<40)))
	s.refuses(create(0, 1<<41), "would have over")
	s.allSave()
	s.succeeded(imported)
}

func TestCarriedAdvanceWaitsForItsAnnouncement(t *testing.T) {
	s := small(t)
	op := s.sent(advance(2, dawn+hour))
	request := s.ask(op)
	s.commit(Command{Saved: &Saved{ByEnough: s.Applied.Revision - 1}})
	s.confirm("s2")
	if offset, _ := s.OffsetOf(2); offset != 0 || len(s.outcomes[request]) > 0 {
		t.Fatal("an offset is in use, or confirmed, that a member's disk could still forget")
	}
	if !s.isBusy(s.ask(s.sent(remove(2)))) {
		t.Fatal("a delete has come between the steps of an advance")
	}
	s.settle()
	s.succeeded(request)
	if s.least(2) < op.To {
		t.Errorf("tenant 2 is at %d", s.least(2))
	}
}

func TestRetryOfAFailedCommandTakesNoStepAgain(t *testing.T) {
	s := small(t)
	op := s.sent(handover("s3", 1, 2))
	s.ask(op)
	s.confirm("s1")
	s.kill("s3") // Group 1 has been handed over, and group 2 cannot be.
	s.register("s3", "")
	s.do(s.sent(handover("s1", 1)))
	op.Basis = new(s.Applied)
	s.unchangedBy("the retry", func() {
		if err := s.outcome(s.ask(op)).Err; err == nil || err.Busy || err.Superseded {
			t.Errorf("the retry gave %v", err)
		}
	})
}

// The refusal is on its way to the operator, whose client has meanwhile sent another attempt to a new leader.
func TestCommandThatWasRefusedTakesNoEffectByAnotherAttempt(t *testing.T) {
	s := small(t)
	op := s.sent(mustChange(0, remove(20)))
	op.Began = op.Basis
	s.refuses(op, "has no tenant 20")
	s.do(s.sent(create(0, 20)))
	op.Basis = new(s.Applied)
	s.refuses(op, "has failed")
}

func TestDeleteDoesNotComeBetweenTheTenantsOfOneCreate(t *testing.T) {
	s := small(t)
	s.ask(s.sent(createAbove(0, dawn+hour/2, 1, 20)))
	s.confirm("s1")
	if !s.isBusy(s.ask(s.sent(remove(1)))) {
		t.Error("tenant 1 is being deleted after the create found it, and before that has made tenant 20")
	}
}

func TestDrainOutlastsARestartOfTheStore(t *testing.T) {
	for _, order := range [][]ids.Address{{"s1", "s2"}, {"s2", "s1"}} {
		s := small(t)
		request := s.ask(s.sent(Operation{Kind: Drain, Server: "s1"}))
		s.now += hour
		s.newEra()
		if len(s.outcomes[request]) > 0 {
			t.Fatalf("with no server up, the drain ended with %s", show(s.outcomes[request]))
		}
		for _, address := range order {
			s.register(address, "")
		}
		s.settle()
		s.succeeded(request)
		if s.Leads("s1") != 0 {
			t.Errorf("when %v register, the drain leaves %d groups", order, s.Leads("s1"))
		}
	}
}

func TestDrainTakesTheGroupsThatItsServerGetsMeanwhile(t *testing.T) {
	s := small(t)
	s.ask(s.sent(split(1, 5)))
	s.do(s.sent(Operation{Kind: Drain, Server: "s1"}))
	s.do(s.sent(Operation{Kind: Undrain, Server: "s1"}))
	s.do(s.sent(handover("s1", 1)))
	request := s.ask(s.sent(Operation{Kind: Drain, Server: "s1"}))
	s.ask(s.sent(handover("s1", 2)))
	s.confirm("s2")
	s.settle()
	s.succeeded(request)
	if s.Leads("s1") != 0 {
		t.Errorf("the drain left %d groups", s.Leads("s1"))
	}
}

func TestAbandonedDrainOfManyGroupsIsFinished(t *testing.T) {
	s := formed(t, "", "")
	s.apply = s.Apply
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 2 * (MaxCommandGroups + 1)}})
	request := s.ask(Operation{Kind: Drain, Server: "s1", ID: 5})
	s.settle()
	s.succeeded(request)
	if s.Leads("s1") != 0 {
		t.Errorf("the drain left %d groups", s.Leads("s1"))
	}
}

func TestRetryWhoseRecordIsGoneIsRefused(t *testing.T) {
	s := small(t)
	s.apply, s.kept = s.Apply, nil
	op := s.sent(create(0, 20))
	s.do(op)
	s.do(s.sent(remove(20)))
	for range maxAccepted {
		s.ask(s.sent(Operation{Kind: Resume}))
	}
	op.Began, op.Basis = op.Basis, new(s.Applied)
	s.refuses(op, "cannot tell whether")
	fresh := s.sent(create(0, 20))
	fresh.Began = fresh.Basis
	s.do(fresh)
}

func TestNewTenantsKeepOutOfAGroupThatASplitMade(t *testing.T) {
	s := small(t)
	made := s.do(split(1, 5)).Group
	s.do(create(0, 20))
	s.do(create(0, span[ids.TenantID](30, 10)...))
	s.do(createAbove(0, dawn+hour, 50, 51))
	if got := s.Tenants(made); len(got) != 1 {
		t.Errorf("the group has %v", got)
	}
	s.do(merge(made, 1, 2, 3, 4))
	s.do(create(0, 60))
	s.servedAbove(60, made, 0)
}

// lead plays a leader that takes one attempt at a command, and returns its answer once the cluster has settled.
func (s *fixture) lead(op Operation) Outcome {
	s.t.Helper()
	op.Basis = new(s.Applied)
	op, outcome := s.Review(op, s.Time)
	if outcome != nil {
		return *outcome
	}
	s.Version.OmitLater(&op)
	request := s.ask(op)
	s.settle()
	return s.Confirm(s.outcome(request))
}

// leadToEnd repeats a command at a leader for as long as it is Busy.
func (s *fixture) leadToEnd(op Operation) Outcome {
	s.t.Helper()
	outcome := s.lead(op)
	for tries := 0; tries < 10 && outcome.Err != nil && outcome.Err.Busy; tries++ {
		s.allSave()
		outcome = s.lead(op)
	}
	return outcome
}

func (s *fixture) leadSucceeds(op Operation) Outcome {
	s.t.Helper()
	outcome := s.leadToEnd(op)
	if outcome.Err != nil {
		s.t.Fatalf("%s gave %v", show(op), outcome.Err)
	}
	return outcome
}

func (s *fixture) leadRefuses(op Operation, mention string) {
	s.t.Helper()
	s.unchangedBy(show(op), func() {
		if err := s.leadToEnd(op).Err; err == nil || !strings.Contains(err.Error(), mention) {
			s.t.Errorf("%s gave %v; want a mention of %q", show(op), err, mention)
		}
	})
}

func fromVersion(t *testing.T, first version.Cluster, test func(*testing.T, *fixture)) {
	for v := first; v <= version.Newest; v++ {
		t.Run(fmt.Sprint("version ", v), func(t *testing.T) { test(t, smallAt(t, v)) })
	}
}

func TestRetryOfACreateAboveUndoesNoLaterCommand(t *testing.T) {
	for name, later := range map[string]Operation{"delete": remove(20), "move": move(3, 20), "merge": merge(3, 2)} {
		t.Run(name, func(t *testing.T) {
			fromVersion(t, version.CommandOutcomes, func(t *testing.T, s *fixture) {
				s.do(remove(1))
				op := mustChange(1000, createAbove(2, dawn+hour/2, 1, 20))
				s.ask(op)
				s.allSave()
				s.leadSucceeds(s.sent(later))
				want := s.Owners.Of(20)
				for range 2 {
					if outcome := s.leadSucceeds(op); len(outcome.Unchanged) > 0 || s.Owners.Of(20) != want || s.Owners.Of(1) == 0 {
						t.Fatalf("the retry gave %s, and left tenant 1 in group %d, and tenant 20 in %d", show(outcome), s.Owners.Of(1), s.Owners.Of(20))
					}
				}
			})
		})
	}
}

func TestCreateAboveNeverAdvancesATenantThatExists(t *testing.T) {
	fromVersion(t, version.InheritedPin, func(t *testing.T, s *fixture) {
		for _, above := range []stamp.Timestamp{dawn + hour, dawn + stamp.Second} {
			s.leadRefuses(s.sent(forced(createAbove(0, above, 2, 20))), "tso tenant advance")
		}
		s.leadSucceeds(s.sent(createAbove(0, dawn, 2)))
		for _, above := range []stamp.Timestamp{dawn + stamp.Second, dawn + hour} {
			tenant := ids.TenantID(above)
			for range 2 {
				s.leadSucceeds(s.sent(createAbove(0, above, tenant)))
			}
		}

		s.ask(s.sent(createAbove(0, dawn+hour, 30)))
		if err := s.leadToEnd(s.sent(createAbove(0, dawn+2*hour, 30))).Err; err == nil || s.least(30) > dawn+hour+hour/2 {
			t.Errorf("beside another import, the create gave %v", err)
		}
	})
}

func TestSplitOfAPartOfAnEarlierSplitIsRefused(t *testing.T) {
	fromVersion(t, version.InheritedPin, func(t *testing.T, s *fixture) {
		made := s.leadSucceeds(s.sent(split(1, 1, 5))).Group
		s.leadRefuses(s.sent(split(1, 5)), "not in group 1")
		if again := s.leadSucceeds(s.sent(split(1, 5, 1, 5))).Group; again != made {
			t.Errorf("the repeat names group %d; want %d", again, made)
		}
	})
}

func TestRetryOfADrainThatARestartHasCutShortMovesTheGroups(t *testing.T) {
	fromVersion(t, version.InheritedPin, func(t *testing.T, s *fixture) {
		drain := s.sent(Operation{Kind: Drain, Server: "s1"})
		s.ask(drain)
		s.newEra()
		s.register("s1", "")
		s.register("s2", "")
		s.leadSucceeds(drain)
		if s.Leads("s1") != 0 {
			t.Errorf("the drain left %d groups", s.Leads("s1"))
		}
	})
}

func TestPinOrPauseIsNotConfirmedWhileTheBalancerMovesTenants(t *testing.T) {
	for _, op := range []Operation{pin(Pin, 1), pin(Pin, 2), {Kind: Pause}} {
		fromVersion(t, version.InheritedPin, func(t *testing.T, s *fixture) {
			balancing := move(2, 1)
			balancing.Automatic = true
			s.commit(Command{Submit: &Submit{Operations: []Operation{balancing}}})
			op := s.sent(op)
			if err := s.Confirm(s.outcome(s.ask(op))).Err; err == nil || !err.Busy {
				t.Errorf("%s gave %v", show(op), err)
			}
			s.leadSucceeds(op)
		})
	}
}

func TestRetryOfACreateAboveUndoesNoDeleteThoughItHasNoRecord(t *testing.T) {
	s := smallAt(t, version.CommandOutcomes-1)
	op := s.sent(createAbove(0, dawn+hour, 20))
	op.Began, op.Event = op.Basis, &Event{What: "create"}
	s.lead(op)
	s.allSave()
	s.servedAbove(20, s.Owners.Of(20), 0)
	s.leadSucceeds(s.sent(remove(20)))
	s.leadSucceeds(op)
	if s.Owners.Of(20) != 0 {
		t.Error("the tenant is back")
	}
}

func TestCreateThatSpansAFinalizeDoesNotSayThatItsOwnTenantExisted(t *testing.T) {
	s := smallAt(t, version.CommandOutcomes-1)
	op := s.sent(createAbove(0, dawn+hour, 20)) // It has no event, as if many others had followed.
	op.Began = op.Basis
	s.lead(op)
	s.allSave()
	s.restartAs(version.Newest, "s1", "s2", "s3", "s4")
	s.do(s.sent(finalize(version.Newest, version.Newest, version.Newest)))
	if outcome := s.leadSucceeds(op); s.Version != version.Newest || outcome.Compared {
		t.Errorf("at version %d, the retry gave %s", s.Version, show(outcome))
	}
}

func TestClusterThatRemembersNoDeletionGivesNoBoundForAStranger(t *testing.T) {
	s := smallAt(t, version.CommandOutcomes-1)
	stranger, own := s.sent(remove(1, 20)), s.sent(remove(1))
	stranger.GetsBound, own.GetsBound = true, true
	s.leadRefuses(stranger, "can give no bound")
	for range 2 {
		s.leadSucceeds(own)
	}
}

func TestRefusedRemovalOfAMemberCallsNoOtherOff(t *testing.T) {
	s := small(t)
	waiting, refused := s.sent(Operation{Kind: RemoveMember, Server: "m1"}), s.sent(Operation{Kind: RemoveMember, Server: "m2"})
	waiting.Began, refused.Began, refused.Refusal = waiting.Basis, refused.Basis, refuse("add one first", "too few members")
	s.refuses(refused, "too few")
	if _, outcome := s.Review(waiting, s.Time); outcome != nil {
		t.Errorf("the other removal gave %v", outcome.Err)
	}
}
