package owners

import (
	"cmp"
	"math/bits"
	"sort"

	"github.com/ledgerline/tso/internal/base/ids"
)

// List is one group's tenants, in order. Evenly spaced ones, as `tso init` makes them, take no memory.
type List struct {
	listed      []ids.TenantID // Nil if the tenants are evenly spaced.
	first, step ids.TenantID
	count       int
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
	tenants := make([]ids.TenantID, l.count)
	for i := range tenants {
		tenants[i] = l.At(i)
	}
	return tenants
}

// Lists returns the tenants of each group that has any. It gives up, and returns nil, at more than so many groups.
func (t Table) Lists(maxGroups int) map[ids.GroupID]List {
	var room [maxRows]Row
	leaves, groups := t.root.appendLeaves(nil), tallies{places: make([]tally, 16)}
	for _, l := range leaves {
		for _, row := range l.unpack(room[:0]) {
			groups.add(row)
		}
		if groups.used > maxGroups {
			return nil
		}
	}
	lists, filling, anyUneven := make(map[ids.GroupID]List, groups.used), make([][]ids.TenantID, len(groups.places)), false
	for at, g := range groups.places {
		if g.uneven {
			tenants := make([]ids.TenantID, g.count)
			lists[g.id], filling[at], anyUneven = ListOf(tenants), tenants[:0], true
		} else if g.id != 0 {
			lists[g.id] = Spaced(g.last-g.step*ids.TenantID(g.count-1), g.step, int(g.count))
		}
	}
	if !anyUneven {
		return lists
	}
	for _, l := range leaves {
		for _, row := range l.unpack(room[:0]) {
			if list := &filling[groups.placeOf(row.Group)]; *list != nil {
				*list = append(*list, row.Tenant)
			}
		}
	}
	return lists
}

// tally sums up the tenants of one group that have been read so far.
type tally struct {
	id         ids.GroupID
	last, step ids.TenantID
	count      uint32
	uneven     bool
}

// tallies is a hash table with linear probing. Lists looks in it twice for each tenant, and a map of pointers would double its cache misses.
type tallies struct {
	places []tally // A power of two, and at most half full.
	used   int
}

func (t *tallies) placeOf(id ids.GroupID) int {
	at := int(uint64(id) * 0x9e3779b97f4a7c15 >> bits.LeadingZeros64(uint64(len(t.places)-1))) // Fibonacci hashing.
	for t.places[at].id != id && t.places[at].id != 0 {
		at = (at + 1) & (len(t.places) - 1)
	}
	return at
}

func (t *tallies) add(row Row) {
	g := &t.places[t.placeOf(row.Group)]
	step := row.Tenant - g.last
	*g = tally{id: row.Group, last: row.Tenant, step: step, count: g.count + 1, uneven: g.uneven || g.count > 1 && step != g.step}
	if g.count == 1 {
		t.used++
		t.makeRoom()
	}
}

func (t *tallies) makeRoom() {
	if 2*t.used <= len(t.places) {
		return
	}
	old := t.places
	t.places = make([]tally, 2*len(old))
	for _, g := range old {
		if g.id != 0 {
			t.places[t.placeOf(g.id)] = g
		}
	}
}
