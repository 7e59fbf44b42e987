package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// by returns op as an operator's command with the given ID.
func by(operator string, id uint64, op Operation) Operation {
	op.ID, op.Event = id, &Event{What: string(op.Kind), By: operator}
	return op
}

func (s *fixture) latest(kind EventKind) Event {
	s.t.Helper()
	list := s.History.ByKind[kind]
	if len(list) == 0 {
		s.t.Fatalf("there is no %s event", EventKinds[kind])
	}
	return *list[len(list)-1]
}

func TestACommandHasOneEventThatFollowsItToItsEnd(t *testing.T) {
	s := small(t)
	first, second := by("alice", 1, move(2, 1)), by("bob", 2, move(3, 1))
	s.ask(first)
	if e := s.latest(CommandEvent); e.By != "alice" || e.Result != Started || s.Transfers[0].Event != nil {
		t.Fatalf("while the move is sealed, its event is %s", show(e))
	}
	s.ask(second)
	if e := s.latest(CommandEvent); e.By != "bob" || e.Result != Waiting {
		t.Fatalf("the event of a command that must wait is %s", show(e))
	}
	s.settle()
	s.do(second)
	s.do(first) // A delayed copy.
	commands := s.History.ByKind[CommandEvent]
	if len(commands) != 2 || commands[0].Result != Done || commands[1].Result != Done || commands[1].Reason != "" {
		t.Errorf("the commands' events are %s; want two that are done", show(commands))
	}
	if e := s.latest(MoveEvent); e.By != "bob" || e.What != "move tenant 1 from group 2 to group 3" {
		t.Errorf("the last move is %s", show(e))
	}

	s.refuses(by("alice", 3, move(99, 1)), "no group 99")
	if e := s.latest(CommandEvent); e.Result != Refused || e.Reason != "there is no group 99" {
		t.Errorf("the event of a refused command is %s", show(e))
	}
}

func TestOnlyMovesThatHappenAreRecordedWithTheirReasons(t *testing.T) {
	s := small(t)
	op := handover("s2", 1)
	op.Automatic, op.Reason = true, "s1 was busy"
	before := s.History.Count
	s.ask(op)
	if s.History.Count != before {
		t.Fatalf("a handover was recorded before its fence: %s", show(s.latest(MoveEvent)))
	}
	s.settle()
	if e := s.latest(MoveEvent); e.By != "balancer" || e.Reason != op.Reason || !slices.Equal(e.Servers, []ids.Address{"s1", "s2"}) {
		t.Errorf("the handover's event is %s", show(e))
	}
	s.kill("s2")
	s.commit(Command{Dismissed: s.dismissal([]ids.Address{"s2"})}) // A repeat.
	if list := s.History.ByKind[FailoverEvent]; len(list) != 1 || !slices.Equal(list[0].Groups, []ids.GroupID{1, 2}) {
		t.Errorf("the failovers are %s; want one, of groups 1 and 2", show(list))
	}
}

func TestAFloodOfOneKindIsBoundedAndPushesOutNoOther(t *testing.T) {
	s := small(t)
	s.do(by("alice", 1, Operation{Kind: Pause}))
	flood := Event{Kind: DeniedEvent, By: strings.Repeat("x", 1<<12), Tenants: span(ids.TenantID(1), 1000)}
	for range 2 * MaxEvents {
		s.commit(Command{Note: &flood})
	}
	s.commit(Command{Note: &Event{Kind: 200}})
	loaded, err := Load(s.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	s.Catalog = loaded
	if e := s.latest(DeniedEvent); len(s.History.ByKind[DeniedEvent]) != MaxEvents || len(e.By) > 2*maxEventText || len(e.Tenants) > maxEventIDs {
		t.Errorf("%d events of the flood are kept, the last of which is %s", len(s.History.ByKind[DeniedEvent]), show(e))
	}
	if e := s.latest(CommandEvent); e.By != "alice" {
		t.Errorf("the operator's command has become %s", show(e))
	}
}
