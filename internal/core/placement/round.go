package placement

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// group is a group as the planner knows it.
type group struct {
	id ids.GroupID
	load
	moved stamp.Timestamp // When the planner last handed it over.

	surveyed
}

// surveyed lasts for one round.
type surveyed struct {
	*catalog.Group
	members [ids.GroupSize]*server // As in Members; nil where the catalog has no such server.
	taken   bool                   // Pinned, vacant, in a transfer, or named by this round already.
	weight  float64                // See weigh. Zero if its primary is not weighed.
}

// server is a server as it would be after the operations planned so far.
type server struct {
	*catalog.Server
	eligible      bool // It may be given work.
	measured bool // The load of all its groups is known.

	leads       []*group
	memberships int
	capacity    capacity
	handicap     float64
	weight      float64 // See evenPrimaries.
}

// round is one plan in the making.
type round struct {
	Input
	plan  Plan
	spent map[catalog.Kind]int

	groups  []*group
	servers []*server           // By address.
	zones   map[string]struct{} // Those with a fit server.

	weighed []*server // The fit and measured. Only they take primaries.
	donors  []*server // Those, and others that are well.
	rate    float64   // Their requests a second, in all.
	level   float64   // The weight that each should have.
}

// discover adds the groups made since it last looked. IDs only rise.
func (p *Planner) discover(c *catalog.Catalog) {
	if p.newest == c.LastGroup {
		return
	}
	for _, record := range c.GroupsWhere(func(g *catalog.Group) bool { return g.ID > p.newest }) {
		g := &group{id: record.ID}
		p.groups, p.byID[g.id] = append(p.groups, g), g
	}
	p.newest = c.LastGroup
}

func (p *Planner) survey(in Input) *round {
	c := in.Catalog
	r := &round{Input: in, spent: map[catalog.Kind]int{}, zones: map[string]struct{}{}}
	at := make(map[ids.Address]*server, len(c.Servers))
	for _, record := range c.ServersWhere(nil) {
		s := &server{Server: record, eligible: r.eligible(record), measured: true, capacity: p.capacities[record.Address]}
		r.servers, at[s.Address] = append(r.servers, s), s
		if s.eligible {
			r.zones[s.Zone] = struct{}{}
		}
	}
	p.Refresh(c)
	r.groups = p.groups
	bound := map[ids.GroupID]ids.Address{} // Load counts where it is going, or it would be shed twice.
	for _, t := range c.Transfers {
		for _, id := range []ids.GroupID{t.Source, t.Target} {
			if g := p.byID[id]; g != nil {
				g.taken = true
			}
		}
		if t.Kind == catalog.Handover {
			bound[t.Source] = t.Server
		}
	}
	for _, g := range r.groups {
		for i, address := range g.Members {
			if g.members[i] = at[address]; g.members[i] != nil {
				g.members[i].memberships++
			}
		}
		primary := g.members[0]
		if successor, ok := bound[g.id]; ok {
			primary = at[successor]
		}
		if primary != nil && g.Primary != "" {
			primary.leads, primary.measured = append(primary.leads, g), primary.measured && g.measured()
		}
	}
	return r
}

// Refresh brings the list of groups up to date, and clears what the last round wrote on them.
func (p *Planner) Refresh(c *catalog.Catalog) {
	p.discover(c)
	p.groups = slices.DeleteFunc(p.groups, func(g *group) bool {
		record := c.Groups[g.id]
		if record == nil {
			delete(p.byID, g.id)
			return true
		}
		g.surveyed = surveyed{Group: record, taken: record.Pinned || record.Primary == ""}
		return false
	})
}

func (r *round) eager() bool { return r.Mode >= Eager }

func (r *round) eligible(s *catalog.Server) bool {
	if r.eager() {
		return s.Available() && r.ReadyFor(s) > 0
	}
	return s.Available() && r.ReadyFor(s) >= minReadyTime && s.Steady(r.Now)
}

// movable reports whether a group may be changed for no better reason than balance.
func (r *round) movable(g *group) bool {
	return !g.taken && (r.eager() || r.Now.Past(max(g.Touched, g.moved)) >= cooldown)
}

// withinBudget reports whether the round may start one more operation of a kind.
func (r *round) withinBudget(kind catalog.Kind, limit int) bool {
	if r.eager() {
		limit *= eagerRounds
	}
	return r.spent[kind] < limit
}

func (r *round) start(g *group, op catalog.Operation) {
	op.Groups, op.Automatic, g.taken = []ids.GroupID{g.id}, true, true
	r.plan.Operations = append(r.plan.Operations, op)
	r.spent[op.Kind]++
}
