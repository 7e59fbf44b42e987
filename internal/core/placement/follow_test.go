package placement

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

func (s *region) wantAtHome(least float64, when string) {
	s.t.Helper()
	if home, skew := s.atHome(), s.skew(); home < least || skew > 1+tolerance {
		s.t.Fatalf("%s, %.3f of the requests are served at home, and a server has %.2f times the mean load; want %.2f, and %.2f at most", when, home, skew, least, 1+tolerance)
	}
}

// wantSettled allows for the quietest tenants, whose homes take minutes to show.
func (s *region) wantSettled() {
	s.t.Helper()
	if moved := s.moved(s.pass(30)); moved > 0.02 {
		s.t.Fatalf("tenants with %.3f of the load were still moved in 30 s, the last by %+v", moved, s.done[len(s.done)-1])
	}
}

func TestNineRequestsInTenAreSoonServedAtHomeAndItSettles(t *testing.T) {
	for servers, rate := range map[int]float64{6: 50_000, 60: 3_000_000} {
		s := beginRegion(t, servers, 2000, 40_000, rate)
		s.noise = 0.1
		s.deal(zoneNames...)
		s.pass(15)
		s.wantAtHome(0.9, "after 15 s")
		s.pass(30)
		s.wantSettled()
		s.wantAtHome(0.99, "in the end")
		s.wantWhole(3)
	}
}

func TestAZoneTakesNoMoreThanItsShareHoweverManyClientsItHas(t *testing.T) {
	for _, c := range []struct {
		homes []string
		least float64
	}{{[]string{"z1"}, 0.33}, {[]string{"z1", "z2"}, 0.64}, {[]string{"z1", "", "", ""}, 0.9}} {
		s := beginRegion(t, 6, 200, 4000, 100_000)
		s.noise = 0.05
		s.deal(c.homes...)
		s.pass(90)
		s.wantSettled()
		s.wantAtHome(c.least, "with clients in some zones only")
		s.wantWhole(3)
	}
}

func TestTenantsWithClientsInEveryZoneAreSoonLeftAlone(t *testing.T) {
	s := beginRegion(t, 6, 200, 4000, 100_000)
	s.pass(10)
	if moved := s.moved(s.pass(110)); moved > 0.02 {
		t.Errorf("tenants with %.3f of the load were moved for nothing", moved)
	}
}

// Most of these tenants ask so seldom that two requests in a row often come from one zone.
func TestChanceMovesFewQuietTenantsWithClientsInEveryZone(t *testing.T) {
	for servers, rate := range map[int]float64{6: 2000, 30: 300_000} {
		s := beginRegion(t, servers, 400, 8000, rate)
		s.pass(10)
		if ops := len(s.pass(50)); ops > 50 {
			t.Errorf("%d servers: %d operations in 50 s", servers, ops)
		}
	}
}

func TestFleetThatIsAlwaysStrainedFollowsItsClients(t *testing.T) {
	s := beginRegion(t, 6, 200, 4000, 100_000)
	s.deal(zoneNames...)
	s.verdict.Strained = true
	s.pass(15)
	s.wantAtHome(0.9, "after 15 s of strain")
	s.pass(15)
	if ops := len(s.pass(30)); ops > 30 {
		t.Errorf("%d more operations in 30 s, once the clients had been followed", ops)
	}
}

func TestGroupsReturnHomeWhenTheirZoneDoes(t *testing.T) {
	s := beginRegion(t, 6, 200, 4000, 100_000)
	s.deal(zoneNames...)
	s.pass(30)
	s.kill("s1")
	s.kill("s4")
	if vacant := s.GroupsWhere(func(g *view.Group) bool { return g.Primary == "" }); len(vacant) > 0 {
		t.Fatalf("%d groups had no standby outside the lost zone", len(vacant))
	}
	s.pass(30)
	if skew := s.skew() * 4 / 6; skew > 1+tolerance {
		t.Fatalf("a server has %.2f times the survivors' mean load", skew)
	}
	s.start("s1", "z1")
	s.start("s4", "z1")
	s.pass(15)
	s.wantAtHome(0.95, "15 s after the zone's return")
	s.wantWhole(3)
}

func TestPrimariesFollowClientsThatChangeZones(t *testing.T) {
	s := beginRegion(t, 6, 200, 4000, 100_000)
	s.deal("z1", "z2", "z3")
	s.pass(30)
	s.deal("z2", "z3", "z1")
	s.pass(30)
	s.wantAtHome(0.95, "30 s after every client has moved")
}

func TestFollowingRespectsPinsSplitsAndAnOperatorsLatestChoice(t *testing.T) {
	s := beginRegion(t, 6, 100, 2000, 100_000)
	s.deal(zoneNames...)
	s.now += stamp.Millisecond
	s.do(catalog.Operation{Kind: catalog.Pin, Groups: []ids.GroupID{1}})
	s.do(catalog.Operation{Kind: catalog.Split, Groups: []ids.GroupID{2}, Tenants: s.Tenants(2)[:10]})
	s.do(catalog.Operation{Kind: catalog.Move, Tenants: s.Tenants(3)[:10], Target: 4})
	const pinned, split, chosen = 1, 101, 4
	before, primaries := s.Owners, map[ids.GroupID]ids.Address{pinned: s.Groups[pinned].Primary, chosen: s.Groups[chosen].Primary}
	changed := func(id ids.GroupID) bool {
		moved := primaries[id] != "" && primaries[id] != s.Groups[id].Primary
		return moved || !slices.Equal(before.Lists(catalog.MaxGroups)[id].Slice(), s.Tenants(id))
	}

	s.pass(19)
	if changed(chosen) || s.atHome() < 0.7 {
		t.Fatalf("within the cooldown, the operator's group changed (%t), or the others did not: %.2f at home", changed(chosen), s.atHome())
	}
	s.pass(60)
	if changed(pinned) || changed(split) || !changed(chosen) {
		t.Fatalf("changed: the pinned group %t, the split one %t, the one whose cooldown has ended %t", changed(pinned), changed(split), changed(chosen))
	}
}

func TestTenantThatKeepsBeingAdvancedIsBroughtHome(t *testing.T) {
	s := beginRegion(t, 6, 100, 2000, 100_000)
	s.deal(zoneNames...)
	for range 15 {
		s.now += stamp.Millisecond
		for _, g := range s.GroupsWhere(func(g *view.Group) bool { return len(s.Tenants(g.ID)) > 0 }) {
			s.do(catalog.Operation{Kind: catalog.Advance, Tenants: s.Tenants(g.ID)[:1], To: s.now})
		}
		s.pass(1)
	}
	s.wantAtHome(0.9, "after 15 s of advances in every group")
}

func TestAMoveThatHasYetToStartUndoesNoLaterCommand(t *testing.T) {
	for _, command := range []catalog.Operation{
		{Kind: catalog.Pin, Groups: []ids.GroupID{1}}, {Kind: catalog.Pin, Groups: []ids.GroupID{2}},
		{Kind: catalog.Handover, Groups: []ids.GroupID{2}, Server: "s3"}, {Kind: catalog.Merge, Groups: []ids.GroupID{2}, Target: 3},
		{Kind: catalog.Move, Tenants: []ids.TenantID{1}, Target: 3}, {Kind: catalog.Delete, Tenants: []ids.TenantID{1}},
	} {
		s := beginAt(t, version.Homes, 3, 3, 5, 10)
		overtaken := catalog.Operation{Kind: catalog.Move, Tenants: []ids.TenantID{1}, Groups: []ids.GroupID{1}, Target: 2}
		other := catalog.Operation{Kind: catalog.Move, Tenants: []ids.TenantID{4}, Groups: []ids.GroupID{4}, Target: 5}
		var backlog Backlog
		first := backlog.Begin(s.Catalog, append(slices.Repeat([]catalog.Operation{other}, batchMoves+1), overtaken))
		s.now += stamp.Millisecond
		s.do(command)
		if next := backlog.TakeBatch(s.Catalog); len(first) != batchMoves || len(next) != 1 || next[0].Target != other.Target || !backlog.Empty() {
			t.Errorf("after %d moves and a %s, the next batch is %+v; want only the move that it does not concern", len(first), command.Kind, next)
		}
	}
}
