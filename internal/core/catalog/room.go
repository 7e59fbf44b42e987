package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// A command is accepted only if its result fits the limits after every transfer in the queue has been carried. No
// transfer can then fail for lack of room, which would leave a command of several transfers half done.

// forecast is the most that the catalog can hold once some transfers have been carried. Tenants that leave a group are
// not subtracted, since their transfer may still fail.
type forecast struct {
	catalog  *Catalog
	groups   int
	tenants  int
	arriving map[ids.GroupID]int
	merging  map[ids.GroupID]bool // The sources of merges. Their sizes have been counted, so they must not grow.
}

// forecast returns the forecast for the transfers in the queue, and some more. Every transfer into a merge's source
// comes before that merge; see checkConflicts.
func (c *Catalog) forecast(more ...*Transfer) *forecast {
	f := &forecast{catalog: c, groups: len(c.Groups), tenants: c.Owners.Len(), arriving: map[ids.GroupID]int{}, merging: map[ids.GroupID]bool{}}
	for _, t := range slices.Concat(c.Transfers, more) {
		switch t.Kind {
		case Split:
			f.groups++
		case Create:
			f.tenants += len(t.Tenants)
			f.arriving[t.Target] += len(t.Tenants)
		case Move:
			f.arriving[t.Target] += len(t.Tenants)
		case Merge:
			f.arriving[t.Target] += f.size(t.Source)
			f.merging[t.Source] = true
		}
	}
	return f
}

func (f *forecast) size(id ids.GroupID) int { return f.catalog.tenants[id].Len() + f.arriving[id] }

// homesFor returns the groups that are to share some new tenants equally. A split is meant to keep its tenants apart, so the
// group that it made is used only if the others have no room.
func (f *forecast) homesFor(tenants int) []ids.GroupID {
	if f.catalog.Version >= version.SplitGroupsApart {
		homes, fit := f.homesAmong(tenants, func(g *view.Group) bool { return g.SplitFrom == 0 })
		if fit {
			return homes
		}
	}
	homes, _ := f.homesAmong(tenants, func(*view.Group) bool { return true })
	return homes
}

// homesAmong leaves out the groups that could not take an equal share, as long as another is left.
func (f *forecast) homesAmong(tenants int, eligible func(*view.Group) bool) (homes []ids.GroupID, fit bool) {
	for homes = f.smallestGroups(min(tenants, MaxCommandGroups), eligible); len(homes) > 0; homes = homes[:len(homes)-1] {
		fit = f.size(homes[len(homes)-1])+(tenants+len(homes)-1)/len(homes) <= MaxGroupTenants
		if fit || len(homes) == 1 {
			break
		}
	}
	return homes, fit
}

// smallestGroups returns up to n eligible groups that may be given new tenants, by size and then by ID.
func (f *forecast) smallestGroups(n int, eligible func(*view.Group) bool) (smallest []ids.GroupID) {
	// Transfers only make a group larger, or rule it out. So the answer is among the n smallest that no transfer concerns, and
	// those that are smaller still.
	var found []sized
	unconcerned := 0
	for g := range f.catalog.bySize.ascending() {
		if f.merging[g.id] || !eligible(f.catalog.Groups[g.id]) {
			continue
		}
		found = append(found, sized{g.size + f.arriving[g.id], g.id})
		if f.arriving[g.id] == 0 {
			unconcerned++
		}
		if unconcerned >= n {
			break
		}
	}
	slices.SortFunc(found, sized.compare)
	for _, g := range found[:min(n, len(found))] {
		smallest = append(smallest, g.id)
	}
	return smallest
}

// checkRoom refuses one command's transfers if they could make a group too large, or the groups too many.
func (c *Catalog) checkRoom(transfers []*Transfer) *Error {
	if len(transfers) == 0 || !transfers[0].is(Split, Move, Merge) {
		return nil
	}
	switch t, expected := transfers[0], c.forecast(transfers...); {
	case t.Kind == Split && expected.groups > MaxGroups:
		return refuse("merge some first", "a cluster has %d groups at most", MaxGroups)
	case expected.size(t.Target) > MaxGroupTenants:
		return groupFull(t.Target)
	}
	return nil
}

func groupFull(id ids.GroupID) *Error {
	return refuse("split it, or choose another", "group %d would have over %d tenants, which is the most that a group can have", id, MaxGroupTenants)
}
