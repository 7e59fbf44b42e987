package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// noteSuccessions puts in the delta some groups that have lost their primaries, given the members that each had before. Those that
// are still vacant go as complete records.
func (c *Catalog) noteSuccessions(orphans []*view.Group, before [][]ids.Address) {
	type alike struct {
		groups []*view.Group
		place  int // That the first one's primary had before, or -1.
	}
	var kinds []alike
	byMembers := map[[ids.GroupSize]ids.Address]int{}
	for i, g := range orphans {
		if g.Primary == "" {
			c.changedGroup(g)
			continue
		}
		var members [ids.GroupSize]ids.Address
		copy(members[:], g.Members)
		at, found := byMembers[members]
		if !found {
			at, kinds = len(kinds), append(kinds, alike{place: slices.Index(before[i], g.Primary)})
			byMembers[members] = at
		}
		kinds[at].groups = append(kinds[at].groups, g)
	}
	var promoted [ids.GroupSize - 1][]*view.Group
	for _, k := range kinds {
		if g := k.groups[0]; len(k.groups) == 1 && k.place > 0 && c.Version >= version.Promotions {
			//plant:promotes-another-standby before k.place = 1
			promoted[k.place-1] = append(promoted[k.place-1], g)
		} else {
			c.change.Successions = append(c.change.Successions, view.Succession{Members: g.Members, Groups: view.ResumedOf(k.groups)})
		}
	}
	c.change.Promote(promoted)
}
