package owners

import (
	"slices"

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
		tenants[i] = l.first + ids.TenantID(i)*l.step
	}
	return tenants
}

// Has reports whether the list has a tenant.
func (l List) Has(tenant ids.TenantID) bool {
	if l.listed != nil || l.count == 0 {
		_, found := slices.BinarySearch(l.listed, tenant)
		return found
	}
	distance, step := tenant-l.first, max(l.step, 1)
	return tenant >= l.first && distance%step == 0 && distance/step < ids.TenantID(l.count)
}

// Lists returns the tenants of each group that has any. It gives up, and returns nil, at more than so many groups.
func (t Table) Lists(maxGroups int) map[ids.GroupID]List {
	type building struct {
		List
		uneven bool
	}
	var groups byGroup[building]
	for tenant, group := range t.All() {
		b := groups.at(group)
		switch b.count {
		case 0:
			b.first = tenant
			groups.ids = append(groups.ids, group)
			if len(groups.ids) > maxGroups {
				return nil
			}
		case 1:
			b.step = tenant - b.first
		default:
			b.uneven = b.uneven || tenant != b.first+ids.TenantID(b.count)*b.step
		}
		b.count++
	}
	anyUneven := false
	for _, id := range groups.ids {
		if b := groups.at(id); b.uneven {
			b.listed, anyUneven = make([]ids.TenantID, 0, b.count), true
		}
	}
	for tenant, group := range t.All() {
		if !anyUneven {
			break
		}
		if b := groups.at(group); b.uneven {
			b.listed = append(b.listed, tenant)
		}
	}
	lists := make(map[ids.GroupID]List, len(groups.ids))
	for _, id := range groups.ids {
		lists[id] = groups.at(id).List
	}
	return lists
}

// byGroup is a map with a cache in front, since Lists looks in it twice for each tenant. Groups' IDs are given out in order,
// so few share a place in the cache.
type byGroup[V any] struct {
	ids    []ids.GroupID
	values map[ids.GroupID]*V
	cache  []cached[V]
}

type cached[V any] struct {
	id    ids.GroupID
	value *V
}

func (m *byGroup[V]) at(id ids.GroupID) *V {
	if len(m.values) >= len(m.cache)/2 {
		m.cache = make([]cached[V], max(4*len(m.cache), 16))
	}
	place := &m.cache[id&ids.GroupID(len(m.cache)-1)]
	if place.id != id {
		if m.values == nil {
			m.values = map[ids.GroupID]*V{}
		}
		if m.values[id] == nil {
			m.values[id] = new(V)
		}
		*place = cached[V]{id, m.values[id]}
	}
	return place.value
}
