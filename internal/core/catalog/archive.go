package catalog

import (
	"iter"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/view"
)

// A deleted tenant's offset must be kept for good (see Offset), but no server needs it. So it leaves View.Offsets, where it would take
// one of the MaxOffsets places, for the archive: a packed table that only members and backups hold. The entry that creates the tenant
// again brings the offset back. Neither step changes what OffsetRecord returns, so spec/offsets.pml need not tell the tables apart.

// archive is an owners.Table whose rows hold an offset in milliseconds in place of a group. A row is never removed or lowered.
type archive struct{ owners.Table }

func archivedRow(tenant ids.TenantID, offset stamp.Timestamp) owners.Row {
	return owners.Row{Tenant: tenant, Group: ids.GroupID(offset / stamp.Millisecond)}
}

// offsetIn returns the offset that a row stands for. One that would overflow gives a badOffset.
func offsetIn(milliseconds ids.GroupID) stamp.Timestamp {
	return min(stamp.Timestamp(milliseconds), stamp.Max/stamp.Millisecond+2) * stamp.Millisecond
}

func (a archive) offsetOf(tenant ids.TenantID) stamp.Timestamp { return offsetIn(a.Of(tenant)) }

// encoded returns nil for an empty archive, which is the only kind below version.ArchivedOffsets.
func (a archive) encoded() *owners.Encoded {
	if a.Len() == 0 {
		return nil
	}
	return a.Encoded()
}

// span reads every row.
func (a archive) span() (s ids.Span) {
	for tenant := range a.All() {
		s = s.With(tenant)
	}
	return s
}

// highest reads every row.
func (a archive) highest() stamp.Timestamp {
	var highest ids.GroupID
	for _, milliseconds := range a.All() {
		highest = max(highest, milliseconds)
	}
	return offsetIn(highest)
}

// OffsetRecord returns a tenant's record, from whichever table has it.
func (c *Catalog) OffsetRecord(tenant ids.TenantID) view.Offset {
	if record, found := c.Offsets[tenant]; found {
		return record
	}
	return view.Offset{InUse: c.archive.offsetOf(tenant)}
}

// OffsetOf is View.OffsetOf, and holds for deleted tenants too.
func (c *Catalog) OffsetOf(tenant ids.TenantID) (offset stamp.Timestamp, suspended bool) {
	record := c.OffsetRecord(tenant)
	return max(c.LeastOffset, record.InUse), record.Suspended
}

// OffsetsAbove yields, in no order, the offsets in use that are higher than in another catalog.
func (c *Catalog) OffsetsAbove(other *Catalog) iter.Seq2[ids.TenantID, stamp.Timestamp] {
	return func(yield func(ids.TenantID, stamp.Timestamp) bool) {
		offer := func(tenant ids.TenantID, offset stamp.Timestamp) bool {
			return offset <= other.OffsetRecord(tenant).InUse || yield(tenant, offset)
		}
		for tenant, record := range c.Offsets {
			if !offer(tenant, record.InUse) {
				return
			}
		}
		for tenant, milliseconds := range c.archive.Unshared(other.archive.Table) {
			if _, recorded := c.Offsets[tenant]; !recorded && !offer(tenant, offsetIn(milliseconds)) {
				return
			}
		}
	}
}

// OffsetsRaisedBy yields, in no order, the offsets that the latest entry has put in use, given its delta and its Reannounced.
func (c *Catalog) OffsetsRaisedBy(d *view.Delta, reannounced ...ids.TenantID) iter.Seq2[ids.TenantID, stamp.Timestamp] {
	return func(yield func(ids.TenantID, stamp.Timestamp) bool) {
		for _, tenant := range reannounced {
			if !yield(tenant, d.Offsets[tenant].InUse) {
				return
			}
		}
		for tenant, record := range d.Offsets {
			recalled := record.InUse == c.archive.offsetOf(tenant) && !contains(d.Archived, tenant)
			if record.Announced == 0 && !record.Withdrawn && !recalled && !yield(tenant, record.InUse) {
				return
			}
		}
	}
}

// isArchived reports whether only the archive has a tenant's offset.
func (c *Catalog) isArchived(tenant ids.TenantID) bool {
	_, recorded := c.Offsets[tenant]
	return !recorded && c.archive.Of(tenant) != 0
}

// recallOffsets brings back the offsets of tenants that are being created.
func (c *Catalog) recallOffsets(tenants []ids.TenantID) {
	for _, tenant := range tenants {
		if c.isArchived(tenant) {
			c.setOffset(tenant, c.OffsetRecord(tenant))
		}
	}
}

// mayArchive has archiveOffsets look at some tenants when this entry ends.
func (c *Catalog) mayArchive(tenants ...ids.TenantID) {
	for _, tenant := range tenants {
		if _, recorded := c.Offsets[tenant]; recorded {
			c.change.toArchive = append(c.change.toArchive, tenant)
		}
	}
}

// archiveOffsets frees the places of those tenants that this entry has left with no use for one. If the archive is full, they keep them.
func (c *Catalog) archiveOffsets() {
	if c.Version < version.ArchivedOffsets {
		return
	}
	var rows []owners.Row
	count, awaited := c.archive.Len(), c.awaited()
	for _, tenant := range sortedSet(slices.AppendSeq(c.change.toArchive, maps.Keys(c.change.Offsets))) {
		record := c.Offsets[tenant]
		if record.Announced != 0 || c.Owners.Of(tenant) != 0 || awaited(tenant) || c.Cells.Withheld.Has(tenant) || c.Cells.Expects(tenant) {
			continue
		}
		if c.archive.Of(tenant) == 0 {
			if count == MaxArchived {
				continue
			}
			count++
		}
		rows, c.change.Archived = append(rows, archivedRow(tenant, record.InUse)), append(c.change.Archived, tenant)
		c.HighestArchived = max(c.HighestArchived, record.InUse)
		delete(c.Offsets, tenant)
	}
	c.archive.Table = c.archive.With(rows)
}

// restoreArchive takes over a backup's archive, raised as its other offsets are.
func (c *Catalog) restoreArchive(b *Backup, advancedTo stamp.Timestamp) {
	c.archive = b.archive()
	if advancedTo > b.Time {
		rows := make([]owners.Row, 0, c.archive.Len())
		for tenant, milliseconds := range c.archive.All() {
			rows = append(rows, archivedRow(tenant, b.raise(offsetIn(milliseconds), advancedTo)))
		}
		c.archive.Table = owners.Table{}.With(rows)
	}
	c.HighestArchived = c.archive.highest()
	c.highestOffset, c.advancedIDs = max(c.highestOffset, c.HighestArchived), c.advancedIDs.Join(c.archive.span())
}

func (b *Backup) archive() archive { return archive{b.Archive.Table()} }
