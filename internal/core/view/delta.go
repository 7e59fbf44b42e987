package view

import (
	"maps"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/owners"
)

// Delta is everything that one entry changed in the view. Applying deltas gives the same result as loading a whole
// view. A delta carries complete records, except for what a failover or a restart of the store does to many groups.
type Delta struct {
	Cluster  ids.ClusterID   `cbor:"1,keyasint"`
	Previous ids.Position    `cbor:"2,keyasint"`
	Position ids.Position    `cbor:"3,keyasint"`
	Whole    bool            `cbor:"4,keyasint,omitempty"` // The delta replaces the view instead of following Previous.
	Version  version.Cluster `cbor:"40,keyasint"`

	Servers        []Server      `cbor:"6,keyasint,omitempty"`
	Groups         []Group       `cbor:"7,keyasint,omitempty"`
	Owners         []Owned       `cbor:"8,keyasint,omitempty"` // Applied in order, so a later element overrides an earlier one.
	RemovedServers []ids.Address `cbor:"9,keyasint,omitempty"`
	RemovedGroups  []ids.GroupID `cbor:"10,keyasint,omitempty"`
	Membership     *Membership   `cbor:"11,keyasint,omitempty"` // Nil if it has not been updated.

	// Table replaces the view's owners, before Owners is applied. Only a whole view, an Init and a Restore have one.
	Table    *owners.Encoded `cbor:"17,keyasint,omitempty" since:"3"`
	prepared *preparedOwners // See PrepareOwners.

	Offsets     map[ids.TenantID]Offset `cbor:"12,keyasint,omitempty"`
	LeastOffset stamp.Timestamp         `cbor:"13,keyasint,omitempty"`
	Limits      map[ids.TenantID]Rates  `cbor:"20,keyasint,omitempty"` // Zero Rates remove a limit.

	Archived        []ids.TenantID  `cbor:"18,keyasint,omitempty" since:"3"` // Sorted. Their records leave the view after Offsets is applied.
	HighestArchived stamp.Timestamp `cbor:"19,keyasint,omitempty" since:"3"`

	Drill bool `cbor:"22,keyasint,omitempty" since:"4"`

	RevokedKeys *KeyList `cbor:"16,keyasint,omitempty"` // The whole list, if it has changed.

	// In a restart every group loses its primary, and then gets it back. As complete records, that would be gigabytes
	// for a fleet of hundreds of servers. Both fields are applied before Groups.
	RestartFloor stamp.Timestamp `cbor:"14,keyasint,omitempty"` // If set, every group is left vacant, with this floor.
	Resumed      []Resumed       `cbor:"15,keyasint,omitempty"`

	Successions []Succession    `cbor:"21,keyasint,omitempty" since:"3"` // Of a failover. Applied before Groups too.
	Promotions  Promotions      `cbor:"25,keyasint,omitempty" since:"5"` // Likewise.
	promoted    [][]ids.Address // The members of the groups in Promotions. Only the catalog that made the delta knows them.

	// See brief.go.
	local  bool
	For    ids.Address `cbor:"23,keyasint,omitempty" since:"5"`
	Joined bool        `cbor:"24,keyasint,omitempty" since:"5"`
}

// ApproximateBytes is about the size of the delta's encoding, if IDs and names are of usual lengths.
func (d *Delta) ApproximateBytes() int {
	bytes := d.Table.Table().Bytes() + RecordBytes*(len(d.Groups)+len(d.Servers)) + OffsetBytes*(len(d.Offsets)+len(d.Limits))
	for _, owned := range d.Owners {
		bytes += ListedBytes * len(owned.Tenants)
	}
	for _, s := range d.Successions {
		bytes += RecordBytes/2 + 2*ListedBytes*len(s.Groups)
	}
	for _, list := range d.Promotions {
		bytes += 2 * ListedBytes * len(list)
	}
	return bytes + ListedBytes*len(d.Archived)
}

// ChangedGroups lists the groups that a delta names, other than those that it removes. A group may appear twice.
func (d *Delta) ChangedGroups() []ids.GroupID {
	return d.changedGroups(func(Succession) bool { return true })
}

// ChangedGroupsFor is ChangedGroups without the Successions to any but one server.
func (d *Delta) ChangedGroupsFor(server ids.Address) []ids.GroupID {
	return d.changedGroups(func(s Succession) bool { return len(s.Members) > 0 && s.Members[0] == server })
}

func (d *Delta) changedGroups(counts func(Succession) bool) []ids.GroupID {
	changed := make([]ids.GroupID, 0, len(d.Resumed)+len(d.Groups))
	for _, list := range append([][]Resumed{d.Resumed}, d.Promotions...) {
		for _, r := range list {
			changed = append(changed, r.Group)
		}
	}
	for _, s := range d.Successions {
		if !counts(s) {
			continue
		}
		for _, r := range s.Groups {
			changed = append(changed, r.Group)
		}
	}
	for i := range d.Groups {
		changed = append(changed, d.Groups[i].ID)
	}
	return changed
}

// Owned gives tenants to a group. Group zero deletes them.
type Owned struct {
	_       struct{} `cbor:",toarray"`
	Group   ids.GroupID
	Tenants []ids.TenantID
}

// Follow applies d in one step, if d is the view's next change or a later whole view. The result says whether d was
// applied.
func (v *View) Follow(d *Delta) bool {
	if !v.canFollow(d) {
		return false
	}
	if d.Whole {
		*v = New()
		v.Groups = make(map[ids.GroupID]*Group, len(d.Groups))
	}
	v.Cluster, v.Changed, v.LeastOffset = d.Cluster, d.Position, d.LeastOffset
	v.Version, v.HighestArchived, v.Drill = d.Version, d.HighestArchived, d.Drill
	if d.Membership != nil {
		v.Membership = *d.Membership
	}
	for _, s := range d.Servers {
		v.Servers[s.Address] = &s
	}
	if d.RevokedKeys != nil {
		v.RevokedKeys = *d.RevokedKeys
	}
	v.followGroups(d)
	if d.Table != nil {
		v.Owners = d.Table.Table()
	}
	//plant:stale-owners cond = p != nil
	if p := d.prepared; p != nil && p.from.Is(v.Owners) {
		v.Owners = p.to
	} else {
		v.Own(d.Owners)
	}
	if len(v.Offsets) == 0 && len(d.Offsets) > 0 {
		v.Offsets = maps.Clone(d.Offsets) // This is ten times quicker.
	} else {
		maps.Copy(v.Offsets, d.Offsets)
	}
	for _, tenant := range d.Archived {
		delete(v.Offsets, tenant)
	}
	for tenant, rates := range d.Limits {
		v.SetLimit(tenant, rates)
	}
	for _, address := range d.RemovedServers {
		delete(v.Servers, address)
	}
	for _, id := range d.RemovedGroups {
		delete(v.Groups, id)
	}
	return true
}

func (v *View) canFollow(d *Delta) bool {
	if d.Whole {
		return v.Changed.Before(d.Position)
	}
	return d.Previous == v.Changed || d.passesThrough(v.Changed)
}

func (v *View) followGroups(d *Delta) {
	revision := d.Position.Revision
	if d.RestartFloor != 0 {
		for _, g := range v.Groups {
			g.Primary, g.Revision = "", revision
			g.Floor, g.Ceiling = d.RestartFloor, d.RestartFloor+LastReserve
		}
	}
	v.followResumed(d.Resumed, nil)
	for _, s := range d.Successions {
		v.followResumed(s.Groups, s.Members)
	}
	v.followPromotions(d.Promotions)
	var lists MemberLists
	for _, g := range d.Groups {
		if len(d.Groups) > len(v.Servers) {
			lists.Share(&g)
		}
		v.Groups[g.ID] = &g
	}
}

// Own gives tenants to groups, in order.
func (v *View) Own(changes []Owned) {
	count := 0
	for _, owned := range changes {
		count += len(owned.Tenants)
	}
	rows := make([]owners.Row, 0, count)
	for _, owned := range changes {
		for _, tenant := range owned.Tenants {
			rows = append(rows, owners.Row{Tenant: tenant, Group: owned.Group})
		}
	}
	v.Owners = v.Owners.With(rows)
}

// These are the usual sizes in a delta or a snapshot: of a group, a server, a command or an event, of an offset or a deletion, and
// of a tenant in a list.
const (
	RecordBytes = 128
	OffsetBytes = 32
	ListedBytes = 5
)
