package view

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// One entry can give thousands of groups a new primary, while their tenants wait. Its delta says only what has changed in them,
// since encoding and decoding their complete records would take longer than the rest of a failover.

// Succession says that some groups now have the same members, of which the first has just become their primary.
type Succession struct {
	_       struct{} `cbor:",toarray"`
	Members []ids.Address
	Groups  []Resumed
}

// Promotions lists, for each place of a standby, the groups in which that standby has become the primary, and moved to the front.
// In a large fleet no two groups have the same members, and every server would read thousands of addresses when a zone fails.
type Promotions [][]Resumed

// Resumed says that a group's first member leads it in a new epoch.
type Resumed struct {
	_     struct{} `cbor:",toarray"`
	Group ids.GroupID
	Epoch ids.Epoch
	// Both are zero if they equal those of the group before, as they nearly always do. They would be most of the delta.
	Floor, Ceiling stamp.Timestamp
}

// ResumedOf describes some groups that have just been given primaries.
func ResumedOf(groups []*Group) (list []Resumed) {
	list = slices.Grow(list, len(groups))
	for i, g := range groups {
		r := Resumed{Group: g.ID, Epoch: g.Epoch}
		if i == 0 || g.Floor != groups[i-1].Floor || g.Ceiling != groups[i-1].Ceiling {
			r.Floor, r.Ceiling = g.Floor, g.Ceiling
		}
		list = append(list, r)
	}
	return list
}

// followResumed applies a list that resumed has made. With no members, each group keeps its own.
func (v *View) followResumed(list []Resumed, members []ids.Address) {
	var floor, ceiling stamp.Timestamp
	for _, r := range list {
		if r.Ceiling != 0 {
			floor, ceiling = r.Floor, r.Ceiling
		}
		g := v.Groups[r.Group]
		if g == nil || len(g.Members) == 0 {
			continue
		}
		if len(members) > 0 {
			g.Members = members
		}
		g.Primary, g.Epoch, g.Promoted, g.Revision = g.Members[0], r.Epoch, v.Changed.Revision, v.Changed.Revision
		//plant:resumes-without-floor value1 = 0 * $
		g.Floor, g.Ceiling = floor, ceiling
		//plant:inherited-seal drop
		g.Seal = Seal{} // No seal outlasts the entry that names a primary, and this view may have missed the end of an earlier one.
	}
}

func (v *View) followPromotions(p Promotions) {
	for standby, list := range p {
		room := make([]ids.Address, 0, ids.GroupSize*len(list))
		for _, r := range list {
			g, place := v.Groups[r.Group], standby+1
			if g == nil || place >= len(g.Members) {
				continue
			}
			room = append(append(append(room, g.Members[place]), g.Members[:place]...), g.Members[place+1:]...)
			g.Members, room = slices.Clip(room), room[len(room):]
		}
		v.followResumed(list, nil)
	}
}

// Promote lists groups in Promotions. Those at each index have had the standby at that index promoted.
func (d *Delta) Promote(byStandby [ids.GroupSize - 1][]*Group) {
	for _, groups := range byStandby {
		for _, g := range groups {
			d.promoted = append(d.promoted, g.Members)
		}
	}
	if d.promoted == nil {
		return
	}
	for _, groups := range byStandby {
		d.Promotions = append(d.Promotions, ResumedOf(groups))
	}
}

// PromotedMembers returns the members of each group that was given to Promote.
func (d *Delta) PromotedMembers() [][]ids.Address { return d.promoted }
