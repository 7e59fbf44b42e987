package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func initialized(t testing.TB, groups uint64, zones []string) *fixture {
	s := formed(t, zones...)
	s.do(Operation{Kind: Init, Initial: Initial{Groups: groups, Tenants: 20 * groups}})
	return s
}

// primaries counts the groups that each server is primary of.
func (s *fixture) primaries() map[ids.Address]int {
	counts := map[ids.Address]int{}
	for _, g := range s.Groups {
		counts[g.Primary]++
	}
	return counts
}

func gap(counts map[ids.Address]int) int {
	all := slices.Collect(maps.Values(counts))
	return slices.Max(all) - slices.Min(all)
}

func TestInitSpreadsMembersOverZonesAndEvenlyWithinThem(t *testing.T) {
	for _, sizes := range [][]int{{1}, {2}, {3}, {1, 1}, {2, 1}, {60}, {30, 30}, {20, 20, 20}, {40, 15, 5}, {10, 10, 1}, {9, 7, 5, 3}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			s := initialized(t, 2000, zoned(sizes...))
			memberships := map[string]map[ids.Address]int{}
			for _, server := range s.Servers {
				memberships[server.Zone] = map[ids.Address]int{}
			}
			for _, g := range s.Groups {
				var zones []string
				for _, member := range g.Members {
					zones = append(zones, s.Servers[member].Zone)
					memberships[s.Servers[member].Zone][member]++
				}
				members := sortedSet(slices.Clone(g.Members))
				if len(members) != min(ids.GroupSize, len(s.Servers)) || len(sortedSet(zones)) != min(ids.GroupSize, len(sizes)) {
					t.Fatalf("group %d has members %v", g.ID, g.Members)
				}
			}
			if primaries := s.primaries(); len(primaries) != len(s.Servers) || gap(primaries) > 1 {
				t.Errorf("primaries are uneven: %v", primaries)
			}
			for zone, counts := range memberships {
				if gap(counts) > slices.Min(slices.Collect(maps.Values(counts))) { // The balancer would move standbys.
					t.Errorf("memberships in zone %s are uneven: %v", zone, counts)
				}
			}
		})
	}
}

func TestInitDealsTenantsRoundTheGroups(t *testing.T) {
	s := formed(t, "")
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 3, Tenants: 7}})
	for tenant := ids.TenantID(1); tenant <= 7; tenant++ {
		s.servedAbove(tenant, ids.GroupID((tenant-1)%3+1), 0)
	}
}

func TestDeadServersGroupsScatterOverTheSurvivors(t *testing.T) {
	for _, sizes := range [][]int{{60}, {20, 20, 20}, {6, 6, 5}} {
		whole := initialized(t, 2000, zoned(sizes...))
		snapshot, before := whole.Snapshot(), whole.primaries()
		for _, dead := range []ids.Address{"s1", "s9", "s17"} {
			whole.Catalog, _ = Load(snapshot)
			whole.kill(dead)
			standbys := len(whole.Servers) * 2 / 3 // Those in other zones.
			share := before[dead]/standbys + 1
			for successor, count := range whole.primaries() {
				if got := count - before[successor]; successor == "" || got > share+2 {
					t.Errorf("zones %v: %q took %d of %s's %d groups", sizes, successor, got, dead, before[dead])
				}
			}
		}
	}
}

func TestSuccessorIsNeitherDrainedNorFlappingIfThereIsAChoice(t *testing.T) {
	for name, spoil := range map[string]func(*fixture, ids.Address){
		"drained":  func(s *fixture, a ids.Address) { s.do(Operation{Kind: Drain, Server: a}) },
		"flapping": func(s *fixture, a ids.Address) { s.kill(a); s.register(a, "") },
	} {
		s := small(t)
		members := s.Groups[1].Members
		spoil(s, members[1]) // It now has the fewest primaries.
		s.kill("s1")
		if successor := s.Groups[1].Primary; successor != members[2] {
			t.Errorf("with %s %s, the successor is %s", members[1], name, successor)
		}
	}
}

func BenchmarkInitAtTenTimesTheSize(b *testing.B) {
	empty := formed(b, zoned(200, 200, 200)...)
	snapshot := empty.Snapshot()
	op := Operation{Kind: Init, Initial: Initial{Groups: 20_000, Tenants: 400_000}}
	for b.Loop() {
		c, _ := Load(snapshot)
		c.Apply(ids.Position{Term: 1, Revision: c.Applied.Revision + 1}, &Command{Time: dawn, Submit: &Submit{Operations: []Operation{op}}})
	}
}
