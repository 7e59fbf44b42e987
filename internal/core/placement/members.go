package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// goneAfter is how long a revoked server stays a member of its groups, so that a quick restart changes nothing.
const goneAfter = 10 * stamp.Second

// repair gives each group three members that can serve, in as many different zones as possible. repair ignores the
// cooldown, because a change of standbys does not affect tenants.
func (r *round) repair() {
	spread := catalog.NewSpread(&r.Catalog.View, r.eligible)
	for _, g := range r.groups {
		if g.taken || !r.withinBudget(catalog.Assign) {
			continue
		}
		var room [2][ids.GroupSize]*server
		kept, spare := r.partitionMembers(g, room[0][:0], room[1][:0])
		if len(kept) == ids.GroupSize {
			continue
		}
		// If no better server can be found, the group keeps a member that should be replaced.
		members := spread.Fill(g.ID, addresses(kept))
		for _, s := range spare {
			if len(members) < ids.GroupSize && !slices.Contains(members, s.Address) {
				members = append(members, s.Address)
			}
		}
		if len(members) < len(g.Members) || slices.ContainsFunc(members, g.lacks) {
			r.start(g, catalog.Operation{Kind: catalog.Assign, Members: members, Reason: repairReason(spare)})
		}
	}
}

// repairReason tells an operator why a group's members change, given the members that should be replaced.
func repairReason(spare []*server) string {
	switch {
	case len(spare) == 0:
		return "the group lacked a standby"
	case spare[0].Draining:
		return "a standby is drained"
	case spare[0].State == catalog.Revoked:
		return "a standby is down"
	}
	return "two members shared a zone"
}

func (g *group) lacks(member ids.Address) bool { return !slices.Contains(g.Members, member) }

// partitionMembers appends to kept the members that a group should keep, and to spare the members that should be
// replaced.
func (r *round) partitionMembers(g *group, kept, spare []*server) (_, _ []*server) {
	kept = append(kept, g.members[0])
	for _, s := range g.members[1:] {
		switch {
		case s == nil:
		case s.Draining, s.State == catalog.Revoked && (r.Eager || r.Now.Past(s.Since) >= goneAfter):
			spare = append(spare, s)
		case inZone(kept, s.Zone) && r.missesZone(g):
			spare = append(spare, s)
		default:
			kept = append(kept, s)
		}
	}
	return kept, spare
}

// missesZone reports whether some zone has an eligible server but no member of the group.
func (r *round) missesZone(g *group) bool {
	for zone := range r.zones {
		if !inZone(g.members[:], zone) {
			return true
		}
	}
	return false
}

func inZone(servers []*server, zone string) bool {
	return slices.ContainsFunc(servers, func(s *server) bool { return s != nil && s.Zone == zone })
}

func addresses(servers []*server) (found []ids.Address) {
	for _, s := range servers {
		found = append(found, s.Address)
	}
	return found
}

// shareStandbys gives a standby's place to the server of the same zone that is in the fewest groups, if that is well
// under half as many. Chance seldom leaves such a gap, but a new server does, and would take no share of any failover.
func (r *round) shareStandbys() {
	emptiest := map[string]*server{}
	for zone, servers := range r.zones {
		emptiest[zone] = slices.MinFunc(servers, byMemberships)
	}
	for _, g := range r.groups {
		for i, from := range g.members {
			if i == 0 || from == nil || !from.eligible || !r.movable(g) {
				continue
			}
			to := emptiest[from.Zone]
			wideGap := from.memberships > 2*(to.memberships+ids.GroupSize) // Among a few groups, any ratio may be chance.
			if wideGap && g.lacks(to.Address) && r.withinBudget(catalog.Assign) {
				members := slices.Clone(g.Members)
				members[i] = to.Address
				reason := fmt.Sprintf("the old standby was in %d groups, and the new one in %d", from.memberships, to.memberships)
				r.start(g, catalog.Operation{Kind: catalog.Assign, Members: members, Reason: reason})
				from.memberships--
				to.memberships++
				emptiest[to.Zone] = slices.MinFunc(r.zones[to.Zone], byMemberships)
			}
		}
	}
}

func byMemberships(a, b *server) int { return cmp.Compare(a.memberships, b.memberships) }
