package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/view"
)

type snapshot struct {
	View    view.Delta      `cbor:"1,keyasint"`
	Ledger  *Ledger         `cbor:"2,keyasint"`
	Archive *owners.Encoded `cbor:"3,keyasint,omitempty" since:"3"`
}

// These are the most that an ID takes in a snapshot, and that a command adds for each tenant that it names.
const (
	idBytes            = 9
	commandTenantBytes = 2*view.OffsetBytes + 2*idBytes
)

// Snapshot encodes the whole catalog. Catalogs that have applied the same log give equal bytes.
func (c *Catalog) Snapshot() []byte {
	encode, _ := c.Freeze()
	return encode()
}

// Freeze returns a function that gives the catalog's present Snapshot, from any goroutine and however the catalog has changed
// meanwhile. It also returns about how large that is. Freeze copies no tenant, so nearly all the work is the function's.
func (c *Catalog) Freeze() (encode func() []byte, size int) {
	s := snapshot{View: *c.Whole(), Ledger: c.Ledger.frozen(), Archive: c.archive.encoded()}
	l := s.Ledger
	size = s.View.ApproximateBytes() + c.archive.Bytes() + l.Staging.bytes() + view.RecordBytes*len(l.Accepted) + view.OffsetBytes*len(l.Deletions) + len(l.Trail.Digests) + l.Trail.Lineage.Bytes()
	size += l.Slowdowns.Bytes() + l.Cells.Bytes() + idBytes*len(l.List.Tenants)
	for _, events := range l.History.ByKind {
		size += view.RecordBytes * len(events)
	}
	return func() []byte { return codec.EncodeLarge(s, size) }, size
}

// frozen returns a copy that shares nothing that Apply changes in place. The lists that it leaves alone are replaced whole.
func (l Ledger) frozen() *Ledger {
	l.Deletions, l.Merges, l.Trail.Digests = slices.Clip(l.Deletions), slices.Clip(l.Merges), slices.Clip(l.Trail.Digests) // Only appended to.
	l.Trail.Lineage, l.Cells = l.Trail.Lineage.Frozen(), l.Cells.Frozen()
	l.Boots, l.Creations, l.Slowdowns = maps.Clone(l.Boots), maps.Clone(l.Creations), maps.Clone(l.Slowdowns)
	l.Accepted, l.Transfers = slices.Clone(l.Accepted), slices.Clone(l.Transfers)
	for i, t := range l.Transfers {
		l.Transfers[i] = new(*t)
	}
	for kind, events := range l.History.ByKind {
		l.History.ByKind[kind] = slices.Clone(events)
	}
	return &l
}

// Clone returns what Load would make of the catalog's Snapshot, without a pass over the tenants.
func (c *Catalog) Clone() *Catalog {
	clone := New()
	clone.Ledger = *c.Ledger.frozen()
	whole := c.Whole()
	clone.Follow(whole)
	clone.index(whole.Groups, c.tenants)
	clone.deletions, clone.archive, clone.advancedIDs = c.deletions.clone(), c.archive, c.advancedIDs
	return clone
}

// Load is the inverse of Snapshot. It refuses a catalog whose version this build cannot run.
func Load(data []byte) (*Catalog, error) {
	c := New()
	s := snapshot{Ledger: &c.Ledger}
	if err := codec.Decode(data, &s); err != nil {
		return nil, fmt.Errorf("catalog snapshot: %w", err)
	}
	if err := s.View.Version.Check(); err != nil {
		return nil, err
	}
	c.Follow(&s.View)
	c.archive = archive{s.Archive.Table()}
	c.advancedIDs = c.archive.span()
	if len(s.View.Groups) != len(c.Groups) || len(s.View.RemovedGroups) > 0 {
		return nil, errors.New("catalog snapshot: a group is listed twice, or is not in the view")
	}
	listed := s.View.Table.Table().Len()
	for _, owned := range s.View.Owners {
		listed += len(owned.Tenants)
	}
	if listed != c.Owners.Len() || c.Owners.Of(0) != 0 {
		return nil, errors.New("catalog snapshot: a tenant is in no group, or in two")
	}
	c.index(s.View.Groups, c.Owners.Lists(MaxGroups))
	for _, d := range c.Deletions {
		c.deletions.add(d.Tenant)
	}
	if err := c.verifyRecords(); err != nil {
		return nil, fmt.Errorf("catalog snapshot: %w", err)
	}
	return c, nil
}

// index works out all that a snapshot leaves out, once the view has taken in these groups.
func (c *Catalog) index(groups []view.Group, lists map[ids.GroupID]owners.List) {
	c.sizeIndexes(len(groups))
	for i := range groups {
		c.inOrder = append(c.inOrder, c.Groups[groups[i].ID])
	}
	slices.SortFunc(c.inOrder, func(a, b *view.Group) int { return cmp.Compare(a.ID, b.ID) }) // A pass, since they come in order.
	for _, g := range c.inOrder {
		c.setTenants(g.ID, lists[g.ID])
		if len(g.Members) > 0 { // Verify rejects a group with no members.
			c.indexPrimary(g)
		}
	}
	c.markDrill()
	c.highestOffset = c.HighestArchived
	for tenant, record := range c.Offsets {
		c.highestOffset, c.advancedIDs = max(c.highestOffset, record.InUse), c.advancedIDs.With(tenant)
		if record.Announced != 0 {
			c.announced[tenant] = true
		}
	}
	c.indexAccepted()
}

// ApproximateBytes is about the size of a snapshot or a whole view, if IDs and names are of usual lengths. Callers allow time by it,
// so a tenant counts for no less than in a list: however well it is packed, a member that loads it must index it.
func (c *Catalog) ApproximateBytes() int {
	return max(c.Owners.Bytes(), view.ListedBytes*c.Owners.Len()) + c.archive.Bytes() + c.Staging.bytes() + c.Cells.Bytes() + view.RecordBytes*(len(c.Groups)+len(c.Servers))
}

// SnapshotBound errs high on the size of a snapshot, once the transfers in the queue are done. Unlike ApproximateBytes it counts the
// records of commands, which can be many times as large as the rest.
func (c *Catalog) SnapshotBound() int {
	records := len(c.Groups) + len(c.Servers) + len(c.Accepted) + len(c.Transfers) + len(c.Merges) + len(c.Outages)
	for _, events := range c.History.ByKind {
		records += 2 * len(events) // An event has sentences.
	}
	bytes := c.Owners.Bytes() + c.archive.Bytes() + c.Staging.bytes() + len(c.Trail.Digests) + c.Trail.Lineage.Bytes() + c.Slowdowns.Bytes() + c.Cells.Bytes()
	bytes += idBytes * len(c.List.Tenants)
	for _, t := range c.Transfers {
		bytes += commandTenantBytes * len(t.Tenants)
	}
	tenants := len(c.Offsets) + len(c.announced) + len(c.Limits) + len(c.Deletions) + len(c.Creations)
	return bytes + view.RecordBytes*records + view.OffsetBytes*tenants + 2*idBytes*c.accepted.names // A name may be among the Unchanged too.
}

// GrowthBound errs high on what an operation adds to a snapshot.
func (op *Operation) GrowthBound() int {
	tenants := len(op.Tenants)
	if op.Cell != nil {
		tenants += cells.Records(op.Cell.Call, op.Cell.Answer)
	}
	return view.RecordBytes*(4+len(op.Groups)) + commandTenantBytes*tenants
}

// GrowthBound is the sum for all the operations of an entry.
func (s *Submit) GrowthBound() (bytes int) {
	for i := range s.Operations {
		bytes += s.Operations[i].GrowthBound()
	}
	for i := range s.More {
		bytes += s.More[i].Operation.GrowthBound()
	}
	return bytes
}

// Verify checks the invariants that Apply keeps and relies on.
func (c *Catalog) Verify() error {
	for _, g := range c.inOrder {
		tenants := c.Tenants(g.ID)
		for i, tenant := range tenants {
			if c.Owners.Of(tenant) != g.ID || i > 0 && tenant <= tenants[i-1] {
				return fmt.Errorf("group %d: its tenants are out of order, or one is another's", g.ID)
			}
		}
	}
	return c.verifyRecords()
}

// verifyRecords is the part of Verify that reads no tenant.
func (c *Catalog) verifyRecords() error {
	if slices.Contains(c.Staging.Parts, nil) {
		return errors.New("a part of a backup is missing")
	}
	if len(c.accepted.places) < len(c.Accepted) {
		return errors.New("a command is remembered twice")
	}
	if len(c.inOrder) != len(c.Groups) || c.bySize.Len() != len(c.Groups) {
		return errors.New("a group is missing from an index")
	}
	if c.Boots == nil {
		return errors.New("a table is missing")
	}
	if len(c.Groups) > MaxGroups || c.Owners.Len() > MaxTenants || len(c.Offsets) > MaxOffsetRecords || c.archive.Len() > MaxArchived ||
		len(c.Limits) > MaxLimits || len(c.Servers) > ids.MaxServers {
		return errors.New("a table is over its limit")
	}
	seals := map[ids.GroupID]ids.Revision{}
	for _, t := range c.Transfers {
		shares := t != nil && t.is(Delete, Advance) && seals[t.Source] == t.Sealed
		if t == nil || t.Sealed != 0 && (c.Groups[t.Source] == nil || seals[t.Source] != 0 && !shares) {
			return errors.New("a transfer has no source of its own")
		}
		if t.Kind == Depart && (t.Cell == nil || int(t.Cell.To) >= len(c.Cells.Cells)) {
			return errors.New("a transfer leads to no cell")
		}
		if t.Sealed != 0 {
			seals[t.Source] = t.Sealed
		}
	}
	listed := 0
	for _, g := range c.inOrder {
		if err := c.verifyGroup(g, seals[g.ID]); err != nil {
			return fmt.Errorf("group %d: %w", g.ID, err)
		}
		listed += c.tenants[g.ID].Len()
	}
	if listed != c.Owners.Len() {
		return errors.New("a tenant is in no group, or in two")
	}
	return errors.Join(c.History.verify(), c.Slowdowns.Verify(), c.Cells.Verify())
}

func (c *Catalog) verifyGroup(g *view.Group, sealed ids.Revision) error {
	tenants, primary := c.tenants[g.ID].Len(), c.Servers[g.Primary]
	switch {
	case g.ID == 0 || g.ID > c.LastGroup:
		return errors.New("its ID was never given out")
	case g.Floor >= g.Ceiling:
		return errors.New("its floor has reached its ceiling")
	case len(g.Members) == 0 || len(g.Members) > ids.GroupSize:
		return fmt.Errorf("it has %d members", len(g.Members))
	case g.Primary != "" && (primary == nil || primary.State == view.Dismissed || g.Members[0] != g.Primary):
		return errors.New("its primary is dismissed, or is not its first member")
	case c.led[g.Members[0]][g.ID] != g:
		return errors.New("its first member does not list it")
	case tenants > MaxGroupTenants:
		return fmt.Errorf("it has %d tenants", tenants)
	case g.Seal.Revision != sealed:
		return errors.New("its seal is not its transfer's")
	}
	return nil
}
