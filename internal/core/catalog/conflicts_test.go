package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestConfirmedCommandIsNotUndoneByAnEarlierOne(t *testing.T) {
	inGroup := func(id ids.GroupID) func(*fixture) bool { return func(s *fixture) bool { return s.Owners.Of(1) == id } }
	for _, c := range []struct {
		earlier, confirmed Operation
		holds              func(*fixture) bool
	}{
		{remove(1), create(0, 1), func(s *fixture) bool { return s.Owners.Of(1) != 0 }},
		{move(2, 1), move(1, 1), inGroup(1)},
		{split(1, 1), create(1, 1), inGroup(1)},
		{merge(2, 1), move(1, 1), inGroup(1)},
		{merge(2, 1), create(1, 50), func(s *fixture) bool { return s.Owners.Of(50) == 1 }},
		{merge(2, 1), Operation{Kind: Pin, Groups: []ids.GroupID{1}}, func(s *fixture) bool { return s.Groups[1] != nil }},
		{handover("s2", 1), handover("s1", 1), func(s *fixture) bool { return s.Groups[1].Primary == "s1" }},
		{Operation{Kind: Drain, Server: "s1"}, handover("s1", 1), func(s *fixture) bool { return s.Groups[1].Primary == "s1" }},
		{handover("s2", 1), Operation{Kind: Drain, Server: "s2"}, func(s *fixture) bool { return s.Leads("s2") == 0 }},
	} {
		s := small(t)
		s.ask(c.earlier) // Server s1 is stalled, so this waits, and its operator gives up.
		s.wait(transferTimeout)
		request := s.ask(c.confirmed)
		s.confirm("s2")
		s.settle()
		if s.isBusy(request) {
			request = s.insist(c.confirmed)
		}
		if s.outcome(request).Err == nil && !c.holds(s) {
			t.Errorf("%s was confirmed, and then undone by %s", show(c.confirmed), show(c.earlier))
		}
	}
}

func TestSecondCopyOfAQueuedCommandDoesNotUndoTheNext(t *testing.T) {
	s := small(t)
	there := move(2, 1)
	there.ID = 71
	s.ask(there)
	if !s.isBusy(s.ask(there)) {
		t.Fatal("a second copy was queued behind the first")
	}
	s.settle()
	s.do(move(1, 1))
	s.unchangedBy("the second copy", func() { s.do(there) })
}

func TestCommandsOnOtherTenantsDoNotWait(t *testing.T) {
	s := small(t)
	s.ask(move(2, 1))
	for _, op := range []Operation{move(3, 5), create(1, 50), remove(2), handover("s2", 1), merge(3, 4)} {
		if s.isBusy(s.ask(op)) {
			t.Errorf("%s had to wait", show(op))
		}
	}
}
