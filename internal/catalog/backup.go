package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/stamp"
)

// RestoreSlack is how far the new store's clocks may be behind the old one's.
const RestoreSlack = 10 * stamp.Second

// Backup is what a new cluster needs in order to take an old one's place. It holds
// no group's ceiling, since by now any tenant may have moved to any group.
type Backup struct {
	Cluster  ClusterID `cbor:"1,keyasint"`
	Peers    []Address `cbor:"2,keyasint"`
	Revision Revision  `cbor:"3,keyasint"`

	// Nothing above Limit had been allowed at Time; and the horizon keeps that bound
	// from moving faster than the clock ever after, except for an advance.
	Time  stamp.Timestamp `cbor:"4,keyasint"`
	Limit stamp.Timestamp `cbor:"5,keyasint"`

	Groups         []SavedGroup `cbor:"6,keyasint"`
	LastGroup      GroupID      `cbor:"7,keyasint"`
	Initial        Initial      `cbor:"8,keyasint"`
	BalancerPaused bool         `cbor:"9,keyasint,omitempty"`
}

// SavedGroup is a group without its servers.
type SavedGroup struct {
	ID      GroupID    `cbor:"1,keyasint"`
	Tenants []TenantID `cbor:"2,keyasint"`
	Pinned  bool       `cbor:"3,keyasint,omitempty"`
}

// Origin names the restore that made a cluster, so that a repeat of it is recognised.
type Origin struct {
	_          struct{} `cbor:",toarray"`
	Cluster    ClusterID
	Revision   Revision
	AdvancedTo stamp.Timestamp
}

func originOf(op Operation) Origin {
	return Origin{Cluster: op.Backup.Cluster, Revision: op.Backup.Revision, AdvancedTo: op.To}
}

// Backup returns the catalog's backup. Transfers under way are left out: their
// tenants stay at the source. But an advance that is queued counts as made.
func (c *Catalog) Backup() (*Backup, *Error) {
	if len(c.Groups) == 0 {
		return nil, refuse("run `tso init` first", "there is nothing to back up")
	}
	horizon := c.Horizon
	if c.Leap != nil {
		horizon.Limit = max(horizon.Limit, c.Leap.Limit)
	}
	for _, t := range c.Transfers {
		if t.Kind == Advance {
			horizon.jump(t.To)
		}
	}
	b := &Backup{
		Cluster: c.Cluster, Peers: c.Peers, Revision: c.Applied.Revision,
		Time: horizon.Time, Limit: max(horizon.Limit, horizon.Highest),
		LastGroup: c.LastGroup, Initial: c.Initial, BalancerPaused: c.BalancerPaused,
	}
	for _, g := range c.GroupsWhere(nil) {
		b.Groups = append(b.Groups, SavedGroup{ID: g.ID, Tenants: c.tenants[g.ID], Pinned: g.Pinned})
	}
	return b, nil
}

// Tenants counts the backup's tenants.
func (b *Backup) Tenants() (n int) {
	for _, g := range b.Groups {
		n += len(g.Tenants)
	}
	return n
}

// Floor lies above all that the old cluster can have issued until now, if it served
// all the while, restarted as often as it liked, and was advanced no further than advancedTo.
func (b *Backup) Floor(now, advancedTo stamp.Timestamp) stamp.Timestamp {
	return max(b.Limit, advancedTo+burst) + now.Past(b.Time) + restartSlack + MinReserve + RestoreSlack
}

// sound reports whether Restore can build a catalog from b. A checksum says only that it is as it was written.
func (b *Backup) sound() bool {
	if len(b.Groups) == 0 || len(b.Groups) > MaxGroups || b.Tenants() > MaxTenants || b.Initial.Groups == 0 {
		return false
	}
	var previous GroupID
	var tenants []TenantID
	for _, g := range b.Groups {
		if g.ID <= previous || !slices.IsSorted(g.Tenants) {
			return false
		}
		previous, tenants = g.ID, append(tenants, g.Tenants...)
	}
	return previous <= b.LastGroup && !slices.Contains(tenants, 0) && len(sortedSet(tenants)) == b.Tenants()
}

func (c *Catalog) checkRestore(op Operation) *Error {
	switch b := op.Backup; {
	case b == nil || !b.sound():
		return refuse("use another", "the backup makes no sense")
	case c.Origin == originOf(op):
		return nil
	case c.Initial.Groups != 0:
		return refuse("restore into a new store, on empty disks, in place of `tso init`", "this cluster has groups already")
	case b.Time > c.Time+RestoreSlack:
		return refuse("set the clocks right, then retry", "the backup was taken at %s, which is after the store's time, %s",
			b.Time.Time().UTC().Format(time.RFC3339), c.Time.Time().UTC().Format(time.RFC3339))
	case max(b.Limit, op.To) > stamp.Max || b.Floor(c.Time, op.To) > stamp.Max:
		return refuse("check --advanced-to", "the floor would lie above the highest timestamp")
	}
	return c.checkServers()
}

// restore lifts Buried too, so that a tenant made after the backup can be made again above its past.
func (c *Catalog) restore(op Operation) {
	if c.Origin == originOf(op) {
		return
	}
	b := op.Backup
	c.Origin, c.Initial, c.BalancerPaused = originOf(op), b.Initial, b.BalancerPaused
	c.Buried = max(c.Buried, b.Floor(c.Time, op.To))
	c.Horizon.jump(c.Buried)
	c.layOut(b.Groups)
	c.LastGroup = b.LastGroup
}
