package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/view"
)

// Init and Restore both make a cluster's first groups, and then give them their tenants.

func (c *Catalog) initialize(initial Initial) {
	if c.Initial == initial {
		return
	}
	c.Initial = initial
	if c.Version >= version.Homes {
		c.Initialized = c.Time
	}
	c.passLostCluster()
	groups := make([]SavedGroup, initial.Groups)
	for i := range groups {
		groups[i].ID = ids.GroupID(i + 1)
	}
	c.layOut(groups, nil)
	c.foundCell(Operation{}, cells.State{}, owners.Table{})
	c.populate(owners.RoundRobin(initial.Tenants, initial.Groups), func(id ids.GroupID) owners.List {
		count := (initial.Tenants + initial.Groups - uint64(id)) / initial.Groups
		return owners.Spaced(ids.TenantID(id), ids.TenantID(initial.Groups), int(count))
	})
}

// layOut makes a cluster's first groups, which must be in order of ID. A group keeps its saved members, among the former
// servers, if its primary is here. The other groups get their primaries round robin.
func (c *Catalog) layOut(groups []SavedGroup, former []SavedServer) {
	usable := c.fit
	if len(c.ServersWhere(usable)) == 0 {
		usable = (*view.Server).Available
	}
	if len(c.ServersWhere(usable)) == 0 { // A restore has drained them all.
		usable = func(s *view.Server) bool { return s != nil && s.State == view.Live }
	}
	spread, servers := NewSpread(&c.View, usable), c.ServersWhere(usable)
	c.makeRoom(len(groups))
	var lists view.MemberLists
	for i, saved := range groups {
		members := []ids.Address{servers[i%len(servers)].Address}
		if len(saved.Members) > 0 && usable(c.Servers[former[saved.Members[0]].Address]) {
			members = nil
			for _, index := range saved.Members {
				member := former[index].Address
				if usable(c.Servers[member]) && !slices.Contains(members, member) {
					members = append(members, member)
				}
			}
		}
		c.LastGroup = saved.ID - 1
		g := c.newGroup(spread.Fill(saved.ID, members), members[0])
		lists.Share(g)
		g.Touched, g.Pinned, g.SplitFrom = c.Time, saved.Pinned, saved.SplitFrom
		c.lift(g, c.Watermark)
	}
}

// makeRoom sizes the tables of a catalog that has no groups yet. Growing them would be much of the work of making thousands.
func (c *Catalog) makeRoom(groups int) {
	assert.That(len(c.Groups) == 0, "laid out groups twice")
	c.Groups, c.change.groups = make(map[ids.GroupID]*view.Group, groups), slices.Grow(c.change.groups, 2*groups)
	c.sizeIndexes(groups)
}

// sizeIndexes empties the indexes of groups, and gives them room for so many.
func (c *Catalog) sizeIndexes(groups int) {
	c.tenants, c.inOrder = make(map[ids.GroupID]owners.List, groups), make([]*view.Group, 0, groups)
	c.bySize = sizeHeap{make([]sized, 0, groups), make(map[ids.GroupID]int, groups)}
}

// populate gives the groups that layOut has just made their tenants. The table and the lists must agree.
func (c *Catalog) populate(table owners.Table, listOf func(ids.GroupID) owners.List) {
	c.Owners, c.Staging = table, Staging{}
	for _, g := range slices.Backward(c.inOrder) { // From the leaves of bySize to its root, so that few groups move in it.
		c.setTenants(g.ID, listOf(g.ID))
	}
	if c.Version >= version.PackedOwners {
		c.change.Table = table.Encoded()
	} else {
		c.change.Owners = append(c.change.Owners, c.listOwners()...)
	}
}
