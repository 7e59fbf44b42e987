package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// sent returns op as an operator's client would send it now: with an ID of its own, and the present position.
func (s *fixture) sent(op Operation) Operation {
	s.drawn++
	op.ID, op.Basis = s.drawn, new(s.Applied)
	return op
}

func (s *fixture) supersedes(late Operation) {
	s.t.Helper()
	s.unchangedBy("a late "+show(late), func() {
		if err := s.outcome(s.insist(late)).Err; err == nil || !err.Superseded {
			s.t.Errorf("a late %s gave %v; want it superseded", show(late), err)
		}
	})
}

func pin(kind Kind, groups ...ids.GroupID) Operation { return Operation{Kind: kind, Groups: groups} }

func TestLateCommandUndoesNoLaterOneEvenIfThatChangedNothing(t *testing.T) {
	for _, pair := range [][2]Operation{
		{remove(1, 2), create(0, 2)},
		{create(0, 50), remove(50)},
		{move(2, 1), move(1, 1)},
		{split(1, 5), move(1, 5)},
		{merge(2, 1), move(1, 5)},
		{limit(view.Rates{Values: 1}, 3), limit(view.Rates{}, 3)},
		{pin(Pin, 1), pin(Unpin, 1)},
		{handover("s2", 1), handover("s1", 1)},
		{handover("s2", 1), {Kind: Drain, Server: "s2"}},
		{{Kind: Drain, Server: "s1"}, handover("s1", 1)},
		{{Kind: Drain, Server: "s1"}, {Kind: Undrain, Server: "s1"}},
		{{Kind: RemoveMember, Server: "m1"}, {Kind: AddMember, Server: "m1"}},
		{{Kind: Pause}, {Kind: Resume}},
	} {
		s := small(t)
		late := s.sent(pair[0])
		s.do(s.sent(pair[1]))
		s.supersedes(late)
		if _, err := s.Plan(late, ""); err == nil {
			t.Errorf("a late %s has a plan", show(late))
		}
	}
}

func TestCommandsOnDifferentThingsAndTheBalancerSupersedeNothing(t *testing.T) {
	balanced := handover("s3", 1)
	balanced.Automatic = true
	for _, pair := range [][2]Operation{
		{move(3, 1), move(3, 2)},
		{merge(3, 1), merge(3, 2)},
		{handover("s3", 1), handover("s3", 2)},
		{create(1, 50), remove(1)},
		{{Kind: Pause}, pin(Pin, 1)},
		{pin(Pin, 1), balanced},
	} {
		s := small(t)
		slow := s.sent(pair[0])
		if !pair[1].Automatic {
			pair[1] = s.sent(pair[1])
		}
		s.do(pair[1])
		s.do(slow)
	}
}

func TestOnlyTheFirstInitOrRestoreSupersedesOtherCommands(t *testing.T) {
	old := small(t)
	for _, first := range []Operation{{Kind: Init, Initial: old.Initial}, {Kind: Restore, Backup: old.backup()}} {
		s := old.successor()
		late := s.sent(remove(1))
		s.do(s.sent(first))
		s.supersedes(late)

		slow := s.sent(move(2, 1))
		s.do(s.sent(first))
		s.do(slow)
		s.supersedes(late)
	}
}

func TestSupersededCommandSucceedsWithALaterBasis(t *testing.T) {
	s := small(t)
	slow := s.sent(move(2, 1))
	s.do(s.sent(move(3, 1)))
	s.supersedes(slow)
	slow.Basis = new(s.Applied)
	s.do(slow)
	s.servedAbove(1, 2, 0)
}

func TestCommandDoesNotSupersedeItsOwnRetries(t *testing.T) {
	for _, op := range append([]Operation{advance(2, dawn+hour)}, everyKind...) {
		s := small(t)
		op = s.sent(op)
		s.ask(op)
		s.kill("s1") // A transfer from group 1 is carried, or is left to another primary.
		s.register("s1", "")
		s.do(op)
	}
}

func TestRepeatedSplitNamesItsGroupThoughTheTenantsHaveMovedOn(t *testing.T) {
	s := small(t)
	op := s.sent(split(1, 5, 1))
	made := s.do(op).Group
	s.do(s.sent(move(2, 1)))
	op.Tenants = []ids.TenantID{1, 5, 5}
	if again := s.do(op).Group; again != made {
		t.Errorf("the repeat named group %d; want %d", again, made)
	}
}

// The restart has lost entries, so the later command has a lower revision than the late one's basis.
func TestCommandFromBeforeARestartUndoesNoneFromAfterIt(t *testing.T) {
	s := small(t)
	late := s.sent(remove(1))
	late.Basis.Revision += 5
	s.newEra()
	s.do(s.sent(create(0, 1)))
	for range 10 {
		s.wait(1)
	}
	s.supersedes(late)
}

func TestLateCommandIsRefusedThoughTheLaterOneIsForgotten(t *testing.T) {
	s := small(t)
	late := s.sent(remove(1))
	s.do(s.sent(create(0, 1)))
	for range 2 {
		s.do(s.sent(remove(span[ids.TenantID](100, MaxCommandTenants)...)))
	}
	if s.accepted.names != 2*MaxCommandTenants {
		t.Fatalf("the catalog remembers %d tenants; want only those of the last two commands", s.accepted.names)
	}
	s.supersedes(late)
}

func TestIDThatReturnsWithOtherContentIsRefused(t *testing.T) {
	for _, other := range []Operation{split(1), move(3, 1), forced(move(2, 1)), advance(2, dawn+hour), {Kind: AddMember, Server: "m4"}} {
		s := small(t)
		first := s.sent(move(2, 1))
		other.ID = first.ID
		s.ask(first)
		for _, when := range []string{"under way", "complete"} {
			s.unchangedBy(show(other), func() {
				if err := s.outcome(s.ask(other)).Err; err == nil || err.Busy || err.Superseded {
					t.Errorf("%s, with the ID of a move that is %s, gave %v", show(other), when, err)
				}
			})
			s.settle()
		}
	}
}
