package placement

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// goneAfter is how long a revoked server stays a member of its groups, so that a quick restart changes nothing.
	goneAfter = 10 * stamp.Second
	// membershipSlack is the difference between servers' numbers of memberships that is tolerated, as a share of the
	// mean.
	membershipSlack = 0.1
)

// repair gives each group three members that can serve, in as many different zones as possible. repair ignores the
// cooldown, because a change of standbys does not affect tenants.
func (r *round) repair() {
	var spread *catalog.Spread // Built only when needed, because building one is slow.
	for _, g := range r.groups {
		if g.taken || !r.withinBudget(catalog.Assign, maxAssigns) {
			continue
		}
		var room [2][ids.GroupSize]*server
		kept, spare := r.partitionMembers(g, room[0][:0], room[1][:0])
		if len(kept) == ids.GroupSize {
			continue
		}
		if spread == nil {
			spread = catalog.NewSpread(&r.Catalog.View, r.eligible)
		}
		// If no better server can be found, the group keeps a member that should be replaced.
		members := spread.Fill(addresses(kept))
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
		case s.Draining, s.State == catalog.Revoked && (r.eager() || r.Now.Past(s.Since) >= goneAfter):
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

// evenMemberships moves standbys to the servers with the fewest memberships, so that a new server takes its share of
// any failover. The step runs only in a round that changes nothing else, because other operations would make its
// counts wrong.
//
// Each zone is also evened by itself, since zones of different sizes cannot be even with each other.
func (r *round) evenMemberships() {
	if len(r.plan.Operations) > 0 {
		return
	}
	all, zones := new(pool), map[string]*pool{}
	for zone := range r.zones {
		zones[zone] = new(pool)
	}
	for _, s := range r.servers {
		if s.eligible {
			all.add(s)
			zones[s.Zone].add(s)
		}
	}
	for _, g := range r.groups {
		for i, from := range g.members {
			if i == 0 || from == nil || !from.eligible || !r.movable(g) {
				continue
			}
			to := all.replacementFor(g, from)
			if to == nil {
				to = zones[from.Zone].replacementFor(g, from)
			}
			if to == nil || !r.withinBudget(catalog.Assign, maxAssigns) {
				continue
			}
			members := slices.Clone(g.Members)
			members[i] = to.Address
			reason := fmt.Sprintf("the old standby was in %d groups, and the new one in %d", from.memberships, to.memberships)
			r.start(g, catalog.Operation{Kind: catalog.Assign, Members: members, Reason: reason})
			from.memberships--
			to.memberships++
			all.recount()
			zones[from.Zone].recount()
			zones[to.Zone].recount()
		}
	}
}

// pool is a set of servers that should have equal numbers of memberships.
type pool struct {
	servers     []*server
	memberships int
	emptiest    *server
}

func (p *pool) add(s *server) {
	p.servers, p.memberships = append(p.servers, s), p.memberships+s.memberships
	if p.emptiest == nil || s.memberships < p.emptiest.memberships {
		p.emptiest = s
	}
}

func (p *pool) recount() {
	servers := p.servers
	*p = pool{servers: servers[:0]}
	for _, s := range servers {
		p.add(s)
	}
}

// replacementFor returns the server that should take a standby's place in a group, or nil.
func (p *pool) replacementFor(g *group, from *server) *server {
	to, mean := p.emptiest, float64(p.memberships)/float64(len(p.servers))
	if float64(from.memberships) <= mean || float64(from.memberships-to.memberships) <= max(1, membershipSlack*mean) {
		return nil
	}
	if !g.lacks(to.Address) || to.Zone != from.Zone && inZone(g.members[:], to.Zone) {
		return nil
	}
	return to
}
