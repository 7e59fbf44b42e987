package listing

import (
	"container/heap"
	"iter"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/report"
)

// Listing is a status of one moment, whose tenants are kept apart from its groups.
type Listing struct {
	report.Status              // Each group has only the number of its tenants.
	Highest       ids.TenantID // Of all the tenants.

	tenants source
}

// source is where a listing keeps its tenants.
type source interface {
	// open returns a function that gives a group's tenants in order, one for each call.
	open(ids.GroupID) (next func() (ids.TenantID, error))
	close() error
}

// Of returns the listing of a status whose groups have their tenants. It shares their memory.
func Of(status report.Status) *Listing {
	lists := make(inMemory, len(status.Groups))
	l := &Listing{Status: status, tenants: lists}
	l.Groups = report.List(status.Groups, report.Group.WithoutTenants)
	for _, g := range status.Groups {
		if list := g.List(); list.Len() > 0 {
			lists[g.ID], l.Highest = list, max(l.Highest, list.At(list.Len()-1))
		}
	}
	return l
}

type inMemory map[ids.GroupID]owners.List

func (m inMemory) open(group ids.GroupID) func() (ids.TenantID, error) {
	list, given := m[group], 0
	return func() (ids.TenantID, error) {
		given++
		return list.At(given - 1), nil
	}
}

func (inMemory) close() error { return nil }

// Close frees the listing's file, if it has one.
func (l *Listing) Close() error { return l.tenants.close() }

// Load returns the status, with every tenant in memory.
func (l *Listing) Load() (_ report.Status, err error) {
	status := l.Status
	status.Groups = make([]report.Group, len(l.Groups))
	for i, g := range l.Groups {
		next := l.tenants.open(g.ID)
		g.Tenants, g.Unlisted = make([]ids.TenantID, g.Size()), 0
		for j := range g.Tenants {
			g.Tenants[j], err = next()
			if err != nil {
				return report.Status{}, err
			}
		}
		status.Groups[i] = g
	}
	return status, nil
}

// Tenants yields the tenants of all groups, in order. It stops after an error.
func (l *Listing) Tenants() iter.Seq2[report.Tenant, error] {
	return func(yield func(report.Tenant, error) bool) {
		var merge cursors
		for i := range l.Groups {
			g := &l.Groups[i]
			merge = append(merge, cursor{rest: &remainder{g, g.Size(), l.tenants.open(g.ID)}})
		}
		for len(merge) > 0 {
			lowest := &merge[0]
			g := lowest.rest.group
			if lowest.at != 0 && !yield(report.Tenant{ID: lowest.at, Group: g.ID, Primary: g.Primary, OffsetMS: l.OffsetOf(lowest.at).OffsetMS}, nil) {
				return
			}
			if lowest.rest.count == 0 {
				heap.Pop(&merge)
				continue
			}
			next, err := lowest.rest.next()
			if err != nil {
				yield(report.Tenant{}, err)
				return
			}
			lowest.at, lowest.rest.count = next, lowest.rest.count-1
			heap.Fix(&merge, 0)
		}
	}
}

// cursor is a place in one group's tenants.
type cursor struct {
	at   ids.TenantID // Zero, which is no tenant's ID, before the first.
	rest *remainder
}

type remainder struct {
	group *report.Group
	count int
	next  func() (ids.TenantID, error)
}

// cursors implements heap.Interface, with the lowest tenant first.
type cursors []cursor

func (c cursors) Len() int           { return len(c) }
func (c cursors) Less(i, j int) bool { return c[i].at < c[j].at }
func (c cursors) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *cursors) Push(x any)        { *c = append(*c, x.(cursor)) }

func (c *cursors) Pop() (last any) {
	last, *c = (*c)[len(*c)-1], (*c)[:len(*c)-1]
	return last
}
