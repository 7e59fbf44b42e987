package owners

import (
	"cmp"
	"sort"

	"github.com/ledgerline/tso/internal/base/ids"
)

// List is one group's tenants, in order. Evenly spaced ones, as `tso init` makes them, take no memory.
type List struct {
	listed      []ids.TenantID // Nil if the tenants are evenly spaced.
	first, step ids.TenantID
	count       int

	// A long list that has been changed is in parts instead, which its earlier forms share: see parts.go.
	parts []part
}

// ListOf returns the list of some sorted tenants. It keeps the slice, which nobody may change.
func ListOf(sorted []ids.TenantID) List { return List{listed: sorted, count: len(sorted)} }

// Spaced returns the list of some evenly spaced tenants.
func Spaced(first, step ids.TenantID, count int) List {
	return List{first: first, step: step, count: count}
}

// Len returns the number of tenants.
func (l List) Len() int { return l.count }

// At returns the tenant with an index below Len.
func (l List) At(i int) ids.TenantID {
	if l.parts != nil {
		p := l.parts[sort.Search(len(l.parts), func(at int) bool { return l.parts[at].before > i })-1]
		return p.At(i - p.before)
	}
	if l.listed != nil {
		return l.listed[i]
	}
	return l.first + ids.TenantID(i)*l.step
}

// Has reports whether a tenant is in the list.
func (l List) Has(tenant ids.TenantID) bool {
	_, found := sort.Find(l.count, func(i int) int { return cmp.Compare(tenant, l.At(i)) })
	return found
}

// Slice returns the tenants, or nil if there are none. The caller must not change the slice.
func (l List) Slice() []ids.TenantID {
	if l.count == 0 {
		return nil
	}
	if l.listed != nil {
		return l.listed
	}
	return l.appendTo(make([]ids.TenantID, 0, l.count))
}

func (l List) appendTo(tenants []ids.TenantID) []ids.TenantID {
	for _, p := range l.parts {
		tenants = p.appendTo(tenants)
	}
	if l.parts != nil || l.listed != nil {
		return append(tenants, l.listed...)
	}
	for i := range l.count {
		tenants = append(tenants, l.At(i))
	}
	return tenants
}

// Lists returns the tenants of each group that has any. It gives up, and returns nil, at more than so many groups.
func (t Table) Lists(maxGroups int) map[ids.GroupID]List {
	var room [maxRows]Row
	var tallies byGroup[tally]
	var groups []ids.GroupID
	leaves := t.root.appendLeaves(nil)
	for _, l := range leaves {
		for _, row := range l.unpack(room[:0]) {
			g := tallies.at(row.Group)
			if g.count == 0 {
				groups = append(groups, row.Group)
			}
			g.add(row.Tenant)
		}
		if len(groups) > maxGroups {
			return nil
		}
	}
	var unfilled byGroup[[]ids.TenantID]
	lists, anyUneven := make(map[ids.GroupID]List, len(groups)), false
	for _, id := range groups {
		g := tallies.at(id)
		if g.uneven {
			tenants := make([]ids.TenantID, g.count)
			lists[id], *unfilled.at(id), anyUneven = ListOf(tenants), tenants[:0], true
		} else {
			lists[id] = Spaced(g.last-g.step*ids.TenantID(g.count-1), g.step, int(g.count))
		}
	}
	if !anyUneven {
		return lists
	}
	for _, l := range leaves {
		for _, row := range l.unpack(room[:0]) {
			if list := unfilled.at(row.Group); *list != nil {
				*list = append(*list, row.Tenant)
			}
		}
	}
	return lists
}

// tally sums up the tenants of one group that have been read so far.
type tally struct {
	last, step ids.TenantID
	count      uint32
	uneven     bool
}

func (g *tally) add(tenant ids.TenantID) {
	step := tenant - g.last
	if step != g.step && g.count > 1 {
		g.uneven = true
	}
	g.last, g.step = tenant, step
	g.count++
}

// maxDenseID bounds the memory of a byGroup. Groups are numbered in turn, so it takes a million splits to get beyond.
const maxDenseID = 1 << 20

// byGroup has a value for each group. Lists looks in it twice for each tenant. Neighbouring tenants are often in neighbouring
// groups, which a hash table would scatter, at the cost of a cache miss for each.
type byGroup[V any] struct {
	dense  []V
	sparse map[ids.GroupID]*V
}

// at returns a group's value, which stays in place until the next call.
func (b *byGroup[V]) at(id ids.GroupID) *V {
	if id < ids.GroupID(len(b.dense)) {
		return &b.dense[id]
	}
	return b.beyond(id)
}

func (b *byGroup[V]) beyond(id ids.GroupID) *V {
	if id < maxDenseID {
		b.dense = append(b.dense, make([]V, min(2*int(id)+1, maxDenseID)-len(b.dense))...)
		return &b.dense[id]
	}
	if b.sparse == nil {
		b.sparse = map[ids.GroupID]*V{}
	}
	if b.sparse[id] == nil {
		b.sparse[id] = new(V)
	}
	return b.sparse[id]
}
