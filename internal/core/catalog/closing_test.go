package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// allowedShift is how far a planned change may move the time of a group that follows the clock.
const allowedShift = 50 * stamp.Millisecond

func took(group ids.GroupID, value stamp.Timestamp) *Closing {
	return &Closing{Taken: map[ids.GroupID]stamp.Timestamp{group: value}}
}

// doWith sees an operation through whose source, led by a server, confirms its seal with a report.
func (s *fixture) doWith(op Operation, primary ids.Address, report *Closing) {
	s.t.Helper()
	request := s.ask(op)
	s.from(primary, Proposal{Fenced: s.Changed.Revision, Closing: report})
	s.succeeded(request)
}

// plannedChanges each give tenant 5, of group 1 and server s1, a new issuer.
var plannedChanges = map[string]func(*fixture, *Closing){
	"move":     func(s *fixture, report *Closing) { s.doWith(move(2, 5), "s1", report) },
	"merge":    func(s *fixture, report *Closing) { s.doWith(merge(2, 1), "s1", report) },
	"split":    func(s *fixture, report *Closing) { s.doWith(split(1, 5), "s1", report) },
	"handover": func(s *fixture, report *Closing) { s.doWith(handover("s2", 1), "s1", report) },
	"drain":    func(s *fixture, report *Closing) { s.doWith(Operation{Kind: Drain, Server: "s1"}, "s1", report) },
	"leave":    func(s *fixture, report *Closing) { s.from("s1", Proposal{Leave: true, Closing: report}) },
	"delete and create": func(s *fixture, report *Closing) {
		s.doWith(remove(5), "s1", report)
		s.do(create(2, 5))
	},
}

func TestPlannedChangeCarriesTheClosingCeiling(t *testing.T) {
	const ceiling = dawn + Lead + burst // Of group 1.
	for story, try := range map[string]struct {
		version version.Cluster
		floor   stamp.Timestamp
		report  *Closing
		want    stamp.Timestamp
	}{
		"what was taken":          {version.Newest, 0, took(1, dawn+stamp.Second), dawn + stamp.Second},
		"a report below the time": {version.Newest, 0, took(1, 1), dawn + timeMargin},
		"one below the floor":     {version.Newest, dawn + stamp.Second, took(1, dawn), dawn + stamp.Second + floorMargin},
		"one above the ceiling":   {version.Newest, 0, took(1, stamp.Max), ceiling},
		"another group's lead":    {version.Newest, 0, took(3, ceiling), dawn + timeMargin},
		"no report":               {version.Newest, 0, nil, ceiling},
		"before the upgrade":      {version.ClosingCeilings - 1, 0, took(1, dawn), ceiling},
	} {
		for name, change := range plannedChanges {
			t.Run(story+"/"+name, func(t *testing.T) {
				s := smallAt(t, try.version)
				if try.floor != 0 {
					s.do(advance(9, try.floor))
				}
				change(s, try.report)
				if got := s.GroupOf(5).Floor; got != try.want {
					t.Errorf("the tenant continues above %d; want %d", got, try.want)
				}
			})
		}
	}
}

func TestSourceThatServesOnKeepsItsCeiling(t *testing.T) {
	for _, name := range []string{"move", "split", "delete and create"} {
		s := small(t)
		usable := s.Groups[1].Ceiling
		plannedChanges[name](s, took(1, dawn))
		s.kill("s1")
		s.servedAbove(9, 1, usable)
	}
}

func TestSourceThatLeavesDuringAMoveCarriesItsClosingCeiling(t *testing.T) {
	const taken = dawn + 20*stamp.Millisecond
	s := small(t)
	request := s.ask(move(2, 5))
	s.from("s1", Proposal{Leave: true, Closing: took(1, taken)})
	s.succeeded(request)
	s.servedAbove(5, 2, taken)
	s.nearTheClock()
}

func TestGroupsWithoutAnyServerKeepTheirClosingCeilings(t *testing.T) {
	const taken = dawn + 20*stamp.Millisecond
	s := small(t)
	s.from("s1", Proposal{Leave: true, Closing: took(1, taken)})
	for _, address := range []ids.Address{"s2", "s3", "s4"} {
		s.from(address, Proposal{Leave: true, Closing: &Closing{}})
	}
	s.do(create(1, 99))
	s.register("s4", "")
	s.servedAbove(5, 1, taken)
	s.nearTheClock()
}

func (s *fixture) nearTheClock(groups ...ids.GroupID) {
	s.t.Helper()
	for _, g := range s.GroupsWhere(func(g *view.Group) bool { return groups == nil || contains(groups, g.ID) }) {
		if g.Floor > s.now+allowedShift {
			s.t.Errorf("group %d is %d ms ahead", g.ID, (g.Floor-s.now)/stamp.Millisecond)
		}
	}
}

func TestTenantDeletedAheadPassesItsLeadOnlyToItself(t *testing.T) {
	const taken = dawn + 2*stamp.Second
	s := small(t)
	s.doWith(remove(5), "s1", took(1, taken))
	s.doWith(remove(6), "s2", took(2, dawn))
	if bound := s.BoundOfDeleted([]ids.TenantID{5, 6}); bound < taken {
		t.Errorf("the bound is %d, and a tenant may have had %d", bound, taken)
	}
	s.do(create(2, 6, 99))
	s.nearTheClock(2)
	s.do(create(3, 5))
	s.servedAbove(5, 3, taken)
}

func TestWatermarkTakesOverARecordThatIsDropped(t *testing.T) {
	const taken = dawn + 2*stamp.Second
	s := small(t)
	s.doWith(remove(5), "s1", took(1, taken))
	s.keepPast(span[ids.TenantID](100, maxDeletions), dawn)
	if _, found := s.lastDeletionOf(5); found || len(s.Deletions) > maxDeletions {
		t.Errorf("the record is still there, among %d", len(s.Deletions))
	}
	s.do(create(3, 5))
	s.servedAbove(5, 3, taken)
}

func TestManyTenantsDeletedAheadPassTheirLeadToNoOtherGroup(t *testing.T) {
	s, many := small(t), span[ids.TenantID](100, 1025)
	s.do(create(1, many...))
	s.doWith(remove(many...), "s1", took(1, dawn+2*stamp.Second))
	s.do(create(3, 99))
	s.nearTheClock(3)
}
