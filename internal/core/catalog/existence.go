package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// A Create or a Delete describes a wanted state, so it succeeds whether or not its tenants existed. But its operator may
// have taken an ID that is in use, or be talking to the wrong cluster. So the outcome says which tenants were as wanted
// already, MustChange refuses a command that has any, and the catalog remembers which tenants it has deleted.

// Deletion is the record of a deleted tenant.
type Deletion struct {
	_      struct{} `cbor:",toarray"`
	Tenant ids.TenantID
	At     stamp.Timestamp
	Past   stamp.Timestamp // Its closing ceiling: see watermark.go.
}

// Absence is what a catalog can say of some tenants that it does not have.
type Absence struct {
	Unknown []ids.TenantID  // Those that it has no record of. Another cluster may be serving them.
	Since   stamp.Timestamp // When the first of the others was deleted.
	Bound   stamp.Timestamp // As BoundOfDeleted returns it, but zero if any tenant is Unknown.
}

// AbsenceOf describes those of some tenants that do not exist.
func (c *Catalog) AbsenceOf(tenants []ids.TenantID) (a Absence) {
	if c.Version >= version.CommandOutcomes {
		absent := sortedSet(slices.DeleteFunc(slices.Clone(tenants), func(t ids.TenantID) bool { return c.Owners.Of(t) != 0 }))
		first := len(c.Deletions)
		for _, tenant := range absent {
			if at, found := c.lastDeletionOf(tenant); !found {
				a.Unknown = append(a.Unknown, tenant)
			} else if at < first {
				first, a.Since = at, c.Deletions[at].At
			}
		}
	}
	if len(a.Unknown) == 0 {
		a.Bound = c.BoundOfDeleted(tenants)
	}
	return a
}

// AbsenceAfter describes the tenants of a Delete. One that began before version.CommandOutcomes may have left
// no record of them, and gets the bound that it would have got then.
func (c *Catalog) AbsenceAfter(op Operation) Absence {
	if slices.Contains(c.Uncompared, op.ID) {
		return Absence{Bound: c.BoundOfDeleted(op.Tenants)}
	}
	return c.AbsenceOf(op.Tenants)
}

// Creates returns, in order, the tenants that a command may make. Unlisted says that it may make others too, or change where an
// absent tenant is said to be.
func (cmd *Command) Creates() (tenants []ids.TenantID, unlisted bool) {
	if cmd.Submit == nil {
		return nil, false
	}
	ops := slices.Clone(cmd.Submit.Operations)
	for _, more := range cmd.Submit.More {
		ops = append(ops, more.Operation)
	}
	for _, op := range ops {
		switch {
		case op.is(Init, Restore, AddCell, RemoveCell, Offer, Exchange), op.Kind == Create && cmd.Submit.List != ListID{}:
			return nil, true
		case op.Kind == Create:
			tenants = append(tenants, op.Tenants...)
		}
	}
	return sortedSet(tenants), false
}

// IsCreating reports whether an applied command has yet to make a tenant. Any later entry may then do so.
func (c *Catalog) IsCreating(tenant ids.TenantID) bool {
	_, deferred := c.Creations[tenant]
	return deferred || slices.ContainsFunc(c.Transfers, func(t *Transfer) bool { return t.Kind == Create && slices.Contains(t.Tenants, tenant) })
}

// Unchanged returns, in order, the tenants that a Create finds made or a Delete finds gone, unless an earlier attempt at
// the same command has seen to that. A tenant that only waits for its offset counts as made.
func (c *Catalog) Unchanged(op Operation) (unchanged []ids.TenantID) {
	if c.Version < version.CommandOutcomes || !op.is(Create, Delete) {
		return nil
	}
	own := c.changedBy(op.ID)
	for tenant, owner := range c.Owners.OfEach(op.Tenants) {
		_, pending := c.Creations[tenant]
		exists := owner != 0 || pending
		if exists == (op.Kind == Create) && !contains(own, tenant) {
			unchanged = append(unchanged, tenant)
		}
	}
	return sortedSet(unchanged)
}

// noteUncompared keeps, in order, the IDs of the commands that began before version.CommandOutcomes and may yet be repeated. Nothing
// records what their earlier attempts found. A creation that waited for its offset has only its event to show for those.
func (c *Catalog) noteUncompared() {
	var begun []uint64
	for _, a := range c.Accepted {
		if a.Kind == Create || a.Kind == Delete {
			begun = append(begun, a.ID)
		}
	}
	for _, e := range c.History.ByKind[CommandEvent] {
		if e.Result == Waiting {
			begun = append(begun, e.ID)
		}
	}
	c.Uncompared = sortedSet(begun)
}

// spansFinalize reports whether op is a Create whose first attempt may have made tenants at a version that kept no record of it.
// noteUncompared misses one whose event had been dropped.
func (c *Catalog) spansFinalize(op Operation) bool {
	finalizes := func(a Accepted) bool { return a.Kind == Finalize && !a.Failed }
	return op.Kind == Create && op.To != 0 && op.Began != nil && c.acceptedAs(op.ID) == nil &&
		slices.ContainsFunc(c.Accepted[c.firstAcceptedAfter(*op.Began):], finalizes)
}

// compares reports whether the record of an accepted command says truly which of its tenants it left unchanged.
func (c *Catalog) compares(id uint64) bool {
	_, uncompared := slices.BinarySearch(c.Uncompared, id)
	return c.Version >= version.CommandOutcomes && !uncompared && !c.acceptedAs(id).Uncompared
}

// changedBy returns the tenants that earlier attempts at a command set out to change, and no other command has since.
func (c *Catalog) changedBy(id uint64) []ids.TenantID {
	earlier := c.acceptedAs(id)
	if earlier == nil || earlier.Tenants == nil {
		return nil
	}
	own := difference(earlier.Tenants, earlier.Unchanged)
	for _, later := range c.acceptedAfter(id) {
		if later.Kind == earlier.Kind && overlap(later.Tenants, own) {
			own = slices.DeleteFunc(own, func(t ids.TenantID) bool { return contains(later.Tenants, t) && !contains(later.Unchanged, t) })
		}
	}
	return own
}

// CheckVersionOf refuses an operation that has a field which the cluster's version lacks. The leader must call it before it
// proposes one, because a member of an older build would stop at the entry.
func (c *Catalog) CheckVersionOf(op Operation) *Error {
	if b := op.Backup; b != nil && b.Version > c.Version {
		return refuse("restore it into a new cluster of a newer build", "the backup is of cluster version %d, and this cluster is at version %d", b.Version, c.Version)
	}
	if op.is(AddCell, RemoveCell, Offer, Exchange) && !c.hasCells() {
		return c.CheckCellsWork()
	}
	if op.MustChange && c.Version < version.CommandOutcomes {
		return refuse("run `tso upgrade finalize` first", "a cluster at version %d cannot demand that tenants be new, or exist", c.Version)
	}
	return nil
}

func (c *Catalog) checkMustChange(op Operation) *Error {
	if !op.MustChange {
		return nil
	}
	unchanged := c.Unchanged(op)
	if err := c.CheckVersionOf(op); err != nil || len(unchanged) == 0 {
		return err
	}
	if op.Kind == Create {
		return refuse("choose another ID, or leave out --must-be-new if an interrupted command made it",
			"nothing was created: tenant %d exists already", unchanged[0])
	}
	if since := c.AbsenceOf(unchanged[:1]).Since; since != 0 {
		return refuse("if that was your own command, leave out --must-exist to read its bound; if not, check --store",
			"nothing was deleted: tenant %d left cluster %s at %s", unchanged[0], c.Cluster.Hex(), since.Time().UTC().Format(time.RFC3339))
	}
	return refuse("check the ID, and --store", "nothing was deleted: cluster %s has no tenant %d", c.Cluster.Hex(), unchanged[0])
}
