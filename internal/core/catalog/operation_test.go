package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestImpossibleRequestSaysWhatIsWrongAndChangesNothing(t *testing.T) {
	overflow := advance(1, stamp.Max+1)
	overflow.Force = true
	for _, impossible := range []struct {
		op      Operation
		problem string
	}{
		{merge(1, 1), "into itself"},
		{merge(2, 1, 2), "into itself"},
		{merge(99, 1), "no group 99"},
		{merge(2, 1, 99), "no group 99"},
		{merge(0, 1), "no group 0"},
		{merge(1, 4), "was merged into group 3"},
		{merge(1), "needs groups"},
		{move(99, 1), "no group 99"},
		{move(4, 1), "was merged into group 3"},
		{move(2, 1, 99), "no tenant 99"},
		{move(2), "needs tenants"},
		{split(1, 1, 2), "tenant 2 is in group 2"},
		{split(99, 1), "no group 99"},
		{overflow, "overflow"},
		{advance(2, dawn+25*hour), "over a day"},
		{advance(99, dawn), "no tenant 99"},
		{handover("s9", 1), "no server"},
		{handover("s4", 1), "not alive"},
		{handover("s2", 1, 99), "no group 99"},
		{Operation{Kind: Drain, Server: "s9"}, "no server"},
		{Operation{Kind: Pin, Groups: []ids.GroupID{1, 99}}, "no group 99"},
		{Operation{Kind: Create, Tenants: []ids.TenantID{0, 50}}, "no tenant 0"},
		{Operation{Kind: Create, Tenants: []ids.TenantID{1, 50}, Target: 2}, "exists already"},
		{Operation{Kind: Assign, Groups: []ids.GroupID{1}, Members: []ids.Address{"s2", "s1"}}, "s1 first"},
		{Operation{Kind: Assign, Groups: []ids.GroupID{1}, Members: []ids.Address{"s1", "s2", "s2"}}, "different"},
		{Operation{Kind: Init, Initial: Initial{Groups: 5, Tenants: 12}}, "already"},
		{Operation{Kind: Init}, "1 to"},
		{Operation{Kind: "shuffle"}, "no operation"},
	} {
		s := small(t)
		s.do(merge(3, 4))
		s.kill("s4")
		s.unchangedBy(show(impossible.op), func() {
			err := s.outcome(s.ask(impossible.op)).Err
			if err == nil || !strings.Contains(err.Problem, impossible.problem) || err.Next == "" {
				t.Errorf("%s gave %v; want %q and a next step", show(impossible.op), err, impossible.problem)
			}
		})
	}
}

func TestLastServerCannotBeDrained(t *testing.T) {
	s := formed(t, "")
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 1, Tenants: 1}})
	s.unchangedBy("the drain", func() {
		if s.outcome(s.ask(Operation{Kind: Drain, Server: "s1"})).Err == nil {
			t.Error("drained the only server")
		}
	})
}

// everyKind has one operation of each kind that small can carry out.
var everyKind = []Operation{
	{Kind: Init, Initial: Initial{Groups: 4, Tenants: 12}},
	{Kind: Create, Tenants: []ids.TenantID{50, 51}},
	{Kind: Create, Tenants: []ids.TenantID{50}, Target: 3},
	{Kind: Delete, Tenants: []ids.TenantID{1, 2}},
	{Kind: Pin, Groups: []ids.GroupID{1}},
	{Kind: Unpin, Groups: []ids.GroupID{1}},
	{Kind: Assign, Groups: []ids.GroupID{1}, Members: []ids.Address{"s1", "s4"}},
	{Kind: Drain, Server: "s1"},
	{Kind: Undrain, Server: "s1"},
	{Kind: Pause},
	{Kind: Resume},
	move(3, 1, 2),
	merge(3, 1, 2),
	split(1, 1, 5),
	handover("s3", 1, 2),
}

func TestRepeatingAnOperationSucceedsAndChangesNothing(t *testing.T) {
	for _, op := range everyKind {
		s := small(t)
		first := s.do(op)
		s.wait(stamp.Second)
		s.unchangedBy("repeating "+show(op), func() {
			if again := s.do(op); again.Group != first.Group {
				t.Errorf("a repeated split named group %d, and the first %d", again.Group, first.Group)
			}
		})
	}
}

func TestRepeatingAnOperationUnderWayDoesItOnce(t *testing.T) {
	for _, op := range everyKind {
		once, twice := small(t), small(t)
		want := once.do(op)
		requests := []RequestID{twice.ask(op), twice.insist(op)}
		for _, request := range requests {
			if got := twice.succeeded(request); got.Group != want.Group {
				t.Errorf("%s named group %d; want %d", show(op), got.Group, want.Group)
			}
		}
		if !slices.EqualFunc(once.GroupsWhere(nil), twice.GroupsWhere(nil), func(a, b *view.Group) bool {
			return a.ID == b.ID && a.Epoch == b.Epoch && a.Floor == b.Floor && slices.Equal(once.Tenants(a.ID), twice.Tenants(b.ID))
		}) {
			t.Errorf("%s twice gave %s; once, %s", show(op), show(twice.Groups), show(once.Groups))
		}
	}
}

// A repeated advance is fenced again, so only its revisions differ.
func TestRepeatingAnAdvanceLiftsNothingFurther(t *testing.T) {
	s := small(t)
	before := *s.Groups[1]
	request := s.ask(advance(1, dawn+hour))
	s.confirm("s1") // No need for every store member, either.
	s.succeeded(request)
	if g := s.Groups[1]; g.Floor != before.Floor || g.Ceiling != before.Ceiling || g.Epoch != before.Epoch {
		t.Fatalf("the group went from %s to %s", show(before), show(g))
	}
}

func TestLateCopyOfACommandDoesNotUndoTheNext(t *testing.T) {
	s := small(t)
	remove, create := Operation{Kind: Delete, Tenants: []ids.TenantID{1}, ID: 71}, Operation{Kind: Create, Tenants: []ids.TenantID{1}, ID: 72}
	s.do(remove)
	s.do(create)
	s.unchangedBy("a late delete", func() { s.do(remove) })
	remove.ID = 73
	s.do(remove)
	s.unchangedBy("a late create", func() { s.do(create) })
	if s.GroupOf(1) != nil {
		t.Error("the tenant is there, though the last command deleted it")
	}
}
