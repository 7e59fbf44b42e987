package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	// RestoreSlack is how far the new store's clocks may be behind the old one's.
	RestoreSlack = 10 * stamp.Second

	// RestoreWait is how long a restore waits after the operator has vouched that the old cluster has stopped. A restore
	// could start higher by as much instead. But the new cluster would then lie beyond the bound that the backup gives,
	// and a second restore of that backup would go back. So the wait makes up for all that Floor and Horizon.restore add
	// to the backup's limit, and for what one restart may have added to that limit.
	RestoreWait = RestoreSlack + burst + 2*(ClockSkew+restartReserve)
)

// Backup is what a new cluster needs in order to replace an old one. A backup holds no group's ceiling, because by the
// time of a restore any tenant may have moved to any group.
type Backup struct {
	Cluster  ids.ClusterID `cbor:"1,keyasint"`
	Peers    []ids.Address `cbor:"2,keyasint"`
	Revision ids.Revision  `cbor:"3,keyasint"`
	Term     uint64        `cbor:"13,keyasint,omitempty"` // Of the entry at Revision.
	// RestoredFrom is the backup from which Cluster was itself restored, if it was.
	RestoredFrom trail.BackupID `cbor:"14,keyasint,omitzero"`
	// Lineage is that of the old cluster's Trail.
	Lineage trail.Lineage `cbor:"70,keyasint,omitzero" since:"4"`
	// FormerMembers are those of Ledger. Some clients' settings may still name them.
	FormerMembers []ids.Address `cbor:"15,keyasint,omitempty"`
	// Predecessors are those of Ledger too.
	Predecessors []Predecessor `cbor:"80,keyasint,omitempty" since:"3"`
	// Founder and LineIsLonger are those of Ledger too.
	Founder      ids.ClusterID `cbor:"110,keyasint,omitempty" since:"4"`
	LineIsLonger bool          `cbor:"119,keyasint,omitempty" since:"4"`
	// Version is the old cluster's. A cluster at an earlier version would skip the fields that it does not know.
	Version version.Cluster `cbor:"40,keyasint,omitempty"`

	// Limit is the horizon at Time. The horizon cannot have moved faster than the clock since then.
	Time  stamp.Timestamp `cbor:"4,keyasint"`
	Limit stamp.Timestamp `cbor:"5,keyasint"`
	// InDoubtSince is zero, or a time since which the backup may lack commands: see outages.go. It is in the file at any
	// cluster version, since older builds skip it.
	InDoubtSince stamp.Timestamp `cbor:"95,keyasint,omitempty" since:"4"`

	Groups         []SavedGroup `cbor:"6,keyasint"`
	LastGroup      ids.GroupID  `cbor:"7,keyasint"`
	Initial        Initial      `cbor:"8,keyasint"`
	BalancerPaused bool         `cbor:"9,keyasint,omitempty"`

	// Owners holds the tenants from version.PackedOwners on. Until then each SavedGroup lists its own.
	Owners *owners.Encoded `cbor:"16,keyasint,omitempty" since:"3"`

	// Offsets includes those offsets of deleted tenants that are not in Archive, and offsets that were announced but not yet in use.
	Offsets     map[ids.TenantID]stamp.Timestamp `cbor:"10,keyasint,omitempty"`
	LeastOffset stamp.Timestamp                  `cbor:"11,keyasint,omitempty"`
	Archive     *owners.Encoded                  `cbor:"17,keyasint,omitempty" since:"3"` // See archive.go.

	RevokedKeys []ids.RevokedKey            `cbor:"12,keyasint,omitempty"`
	Limits      map[ids.TenantID]view.Rates `cbor:"20,keyasint,omitempty"`
	Servers     []SavedServer               `cbor:"21,keyasint,omitempty"`

	Cells cells.State `cbor:"170,keyasint,omitzero" since:"5"`
}

// Detach makes b a backup for a drill. A cluster that is restored from it has the same tenants, but does not take the old
// cluster's place: it does not wait for it, halt it, or answer to its addresses, and its backups replace none of the old one's.
// No entry has term zero. The file's digest takes the revision's place, so that a drill of another file is no repeat.
func (b *Backup) Detach(digest uint64) {
	b.Peers, b.FormerMembers, b.Predecessors, b.Founder, b.Term, b.Revision = nil, nil, nil, 0, 0, ids.Revision(digest)
	b.LineIsLonger, b.Cells = false, cells.State{}
	b.Servers, b.Groups = nil, slices.Clone(b.Groups) // Members call the servers that they have records of.
	for i := range b.Groups {
		b.Groups[i].Members = nil
	}
}

// SavedGroup is a group as a backup holds it.
type SavedGroup struct {
	ID      ids.GroupID    `cbor:"1,keyasint"`
	Tenants []ids.TenantID `cbor:"2,keyasint"`
	Pinned  bool           `cbor:"3,keyasint,omitempty"`
	// Members are indexes into Backup.Servers, with the primary first. They are saved only if the balancer leaves the
	// group where an operator has put it.
	Members []uint16 `cbor:"4,keyasint,omitempty"`
	// SplitFrom keeps the balancer from merging a group that was split off.
	SplitFrom ids.GroupID `cbor:"5,keyasint,omitempty"`
}

// SavedServer is a server as a backup holds it.
type SavedServer struct {
	Address ids.Address `cbor:"1,keyasint"`
	Drained bool        `cbor:"2,keyasint,omitempty"`
}

// originOf identifies a restore, so that a repeat of the restore that made a cluster is recognised.
func originOf(op Operation) uint64 { return Operation{Backup: op.Backup, To: op.To}.digest() }

// Backup returns the catalog's backup. Transfers under way are left out: their tenants stay at the source.
func (c *Catalog) Backup() (*Backup, *Error) {
	if len(c.Groups) == 0 {
		return nil, refuse("run `tso init` first", "there is nothing to back up")
	}
	b := &Backup{
		Cluster: c.Cluster, Peers: c.Membership.Members, Revision: c.Applied.Revision, Version: c.Version,
		Term: c.Applied.Term, RestoredFrom: c.RestoredFrom, FormerMembers: c.FormerMembers, Predecessors: c.Predecessors, Founder: c.Founder,
		Time: c.Time, InDoubtSince: c.inDoubtSince(), Limit: c.Horizon.Limit, LeastOffset: c.LeastOffset, Archive: c.archive.encoded(),
		LastGroup: c.LastGroup, Initial: c.Initial, BalancerPaused: c.BalancerPaused, RevokedKeys: c.RevokedKeys.Keys,
		Limits: maps.Clone(c.Limits), Offsets: map[ids.TenantID]stamp.Timestamp{},
	}
	b.Lineage, b.LineIsLonger = c.Trail.Lineage.Frozen(), c.LineIsLonger
	index := map[ids.Address]uint16{}
	for i, s := range c.ServersWhere(nil) {
		index[s.Address] = uint16(i)
		b.Servers = append(b.Servers, SavedServer{Address: s.Address, Drained: s.Draining})
	}
	if c.Version >= version.PackedOwners {
		b.Owners = c.Owners.Encoded()
	}
	b.Groups = make([]SavedGroup, 0, len(c.inOrder))
	for _, g := range c.inOrder {
		saved := SavedGroup{ID: g.ID, Pinned: g.Pinned, SplitFrom: g.SplitFrom}
		if b.Owners == nil {
			saved.Tenants = c.Tenants(g.ID)
		}
		if g.Pinned || c.BalancerPaused {
			for _, member := range g.Members {
				saved.Members = append(saved.Members, index[member])
			}
		}
		b.Groups = append(b.Groups, saved)
		b.Limit = max(b.Limit, g.Ceiling) // A restart leaves ceilings a little beyond the horizon.
	}
	for tenant, record := range c.Offsets {
		b.Offsets[tenant] = max(record.InUse, record.Announced)
	}
	c.saveMoves(b)
	return b, nil
}

// Tenants counts the backup's tenants.
func (b *Backup) Tenants() int {
	n := b.Owners.Table().Len()
	for _, g := range b.Groups {
		n += len(g.Tenants)
	}
	return n
}

// ApproximateBytes is about the size of the backup's encoding, unless its groups list their tenants.
func (b *Backup) ApproximateBytes() int {
	return b.Owners.Table().Bytes() + b.Cells.Bytes() + b.archive().Bytes() + view.OffsetBytes*(len(b.Groups)+len(b.Offsets)+len(b.Limits)) + b.Lineage.Bytes()
}

// owners returns the backup's tenants as a table, and by group, in whichever form it holds them.
func (b *Backup) owners() (owners.Table, map[ids.GroupID]owners.List) {
	if b.Owners != nil {
		return b.Owners.Table(), b.Owners.Lists(MaxGroups)
	}
	lists, all := make(map[ids.GroupID]owners.List, len(b.Groups)), make([]view.Owned, len(b.Groups))
	for i, g := range b.Groups {
		lists[g.ID], all[i] = owners.ListOf(g.Tenants), view.Owned{Group: g.ID, Tenants: g.Tenants}
	}
	var v view.View
	v.Own(all)
	return v.Owners, lists
}

// Floor returns a value above every group value that the old cluster can have issued up to now, even if the old
// cluster kept serving after the backup and restarted any number of times.
func (b *Backup) Floor(now stamp.Timestamp) stamp.Timestamp {
	return b.Limit + (now + RestoreSlack).Past(b.Time) + ClockSkew + restartReserve
}

// stoppedAt returns a time by which the old cluster of a Restore had stopped.
func (c *Catalog) stoppedAt(op Operation) stamp.Timestamp { return c.Time.Past(op.Waited) }

// MustWait reports whether op is a Restore that has yet to wait for RestoreWait. A backup that names no members is
// made up or for a drill, and has no old cluster to wait for.
func (c *Catalog) MustWait(op Operation) bool {
	return op.Kind == Restore && c.Initial.Groups == 0 && op.Backup != nil && len(op.Backup.Peers) > 0 && op.Waited < RestoreWait
}

// raise returns a saved offset plus enough to cover any advance, up to advancedTo, that followed the backup. The
// operator does not say which tenants were advanced, so every offset is raised. The result is a sum and not a maximum,
// because advancedTo may also stand for group values that ran ahead of the clock.
func (b *Backup) raise(offset, advancedTo stamp.Timestamp) stamp.Timestamp {
	return offset + min(offsetFor(advancedTo, b.Time), stamp.Max+1-offset)
}

// excessLead is how much further b's limit lies beyond its time than it can under right clocks. Clocks that were once
// ahead leave such a lead. The old cluster works it off, so each backup has its own, but a restore keeps it.
func (b *Backup) excessLead() stamp.Timestamp { return LeadOfLimit(b.Limit, b.Time) }

// Advances reports whether a restore of b may take tenants beyond where a restore of another backup would start them.
func (b *Backup) Advances(advancedTo stamp.Timestamp) bool {
	return advancedTo >= b.Time || b.excessLead() > 0
}

// AdvancedToAfter returns the advance that a restore of b amounts to, if it is given advancedTo once the old cluster has
// stopped by now. That lies beyond advancedTo by the backup's age and more, which no other backup can tell. So a later
// restore of another backup of the old cluster must be given the result.
func (b *Backup) AdvancedToAfter(advancedTo, now stamp.Timestamp) stamp.Timestamp {
	// The other backup may be dated as late as advancedTo, and its restore counts no time until the clock gets there.
	values := max(now+RestoreSlack, min(advancedTo, maxTime))
	if b.Time > now+RestoreSlack { // Meanwhile the new horizon rises from this backup's date, at half speed.
		values = max(values, b.Time+advancedTo.Past(now)/2)
	}
	return values + b.excessLead() + b.raise(b.furthestOffset(), advancedTo)
}

// furthestOffset returns the greatest offset of any tenant.
func (b *Backup) furthestOffset() stamp.Timestamp {
	furthest := max(b.LeastOffset, b.archive().highest())
	for _, offset := range b.Offsets {
		furthest = max(furthest, offset)
	}
	return furthest
}

// Check refuses a backup that no catalog could have produced. A checksum proves only that the file is as it was written.
// With millions of tenants this takes longer than an election, so a leader must not call it while its member waits.
func (b *Backup) Check() *Error {
	if b == nil || !b.valid() {
		return senseless()
	}
	return nil
}

func senseless() *Error { return refuse("use another", "the backup makes no sense") }

// CheckCoversClocks refuses an advancedTo that stands for the old clocks' lead, if raise would cap an offset. A capped offset
// covers any advance, but no such lead. It is checked before a restore is proposed, so that no saved entry changes its meaning.
func (b *Backup) CheckCoversClocks(advancedTo stamp.Timestamp) *Error {
	if offsetFor(advancedTo, b.Time) > (stamp.Max + 1).Past(b.furthestOffset()) {
		return refuse("wait until real time has passed the last time that the old clocks showed, then restore without --old-clocks-ahead",
			"a tenant is too far advanced for --advanced-to to cover the old clocks as well")
	}
	return nil
}

// Outline returns a backup that is quick to check. If b passes Check, a restore refuses the outline just if it refuses b.
func (b *Backup) Outline() *Backup {
	outline := *b
	outline.Groups, outline.Owners, outline.Archive, outline.Offsets, outline.Limits = b.Groups[:min(len(b.Groups), 1)], nil, nil, nil, nil
	outline.Cells = cells.State{}
	return &outline
}

func (b *Backup) valid() bool {
	switch {
	case len(b.Groups) == 0 || len(b.Groups) > MaxGroups || b.Tenants() > MaxTenants || len(b.Offsets) > MaxOffsetRecords || len(b.Limits) > MaxLimits:
		return false
	case b.Initial.Groups == 0 || b.LastGroup > math.MaxInt64 || b.Limit > maxTime+maxTime/4 || badOffset(b.LeastOffset):
		return false
	case slices.ContainsFunc(slices.Collect(maps.Values(b.Offsets)), badOffset):
		return false
	case len(b.Servers) > ids.MaxServers || slices.ContainsFunc(b.Servers, badAddress):
		return false
	case b.Owners != nil && b.Version < version.PackedOwners, !b.Cells.IsZero() && b.Version < version.Cells, !b.Cells.Valid():
		return false
	case b.Archive != nil && (b.Version < version.ArchivedOffsets || b.archive().Len() > MaxArchived || badOffset(b.archive().highest())):
		return false
	}
	table, lists := b.owners()
	previous, listed := ids.GroupID(0), 0
	for _, g := range b.Groups {
		if g.ID <= previous || lists[g.ID].Len() > MaxGroupTenants || !slices.IsSorted(g.Tenants) {
			return false
		}
		if len(g.Members) > ids.GroupSize || len(g.Members) > 0 && int(slices.Max(g.Members)) >= len(b.Servers) {
			return false
		}
		previous, listed = g.ID, listed+lists[g.ID].Len()
	}
	return previous <= b.LastGroup && table.Of(0) == 0 && listed == table.Len() && listed == b.Tenants()
}

func badAddress(s SavedServer) bool { return s.Address == "" || !ids.ValidName(s.Address) }

func badOffset(offset stamp.Timestamp) bool { return offset > stamp.Max+1 || offset.Counter() != 0 }

// Trim returns an operation with the same outcome as op, but without a backup's contents if this cluster already has
// groups. Such a restore is a repeat or a mistake, and a log entry of tens of megabytes would delay every tenant.
//
// A backup of another term, or with further advances, is no repeat, though its origin is the same. It is replaced with one that is refused.
func (c *Catalog) Trim(op Operation) Operation {
	switch {
	case op.Kind == Stage && !c.isNewPart(op): // So an attempt that follows a change of leader soon gets to where the last one ended.
		op.Backup = nil
	case op.Backup == nil || c.Initial.Groups == 0:
	case c.isRepeatOf(op.Backup):
		op.Backup = op.Backup.withoutContents()
		op.Backup.Term = c.RestoredFrom.At.Term // It must still be a repeat if it is trimmed again.
	default:
		op.Backup = new(Backup)
	}
	return op
}

// withoutContents returns only what identifies a backup, or nil for nil.
func (b *Backup) withoutContents() *Backup {
	if b == nil {
		return nil
	}
	return &Backup{Cluster: b.Cluster, Revision: b.Revision}
}

func (c *Catalog) checkRestore(op Operation) *Error {
	switch b := op.Backup; {
	case b != nil && b.Version > c.Version:
		return c.CheckVersionOf(op)
	case b != nil && c.Initial.Groups == 0 && op.Part != Part{} && b.Owners == nil:
		return partsLost()
	case b == nil || c.Initial.Groups == 0 && !b.valid():
		return b.Check()
	case c.Origin == originOf(op):
		return nil
	case c.Initial.Groups != 0:
		return refuse("restore into a new store, on empty disks, in place of `tso init`", "this cluster has groups already")
	case b.Tenants() > c.maxTenants():
		return c.tooManyTenants()
	case op.Force && op.To < b.Time:
		return refuse("give the timestamp that the old clocks would show now", "--advanced-to is before the backup's time, %d", b.Time)
	case b.Time > c.stoppedAt(op)+RestoreSlack && !op.Force:
		return refuse("set the clocks right, then retry; or if it is the old ones that were wrong, give --old-clocks-ahead", "the backup was taken at %s, which is after the store's time, %s",
			b.Time.Time().UTC().Format(time.RFC3339), c.Time.Time().UTC().Format(time.RFC3339))
	case op.To > b.Time && b.Floor(c.stoppedAt(op))+b.raise(b.LeastOffset, op.To) > stamp.Max:
		return refuse("check --advanced-to; if a restore printed it, a lower value could send timestamps back, so restore that one's file again, as docs/recovery.md says", "every tenant would start above the highest timestamp, %d", stamp.Max)
	}
	return cmp.Or(c.checkKeys(op), c.checkServers())
}

// restore lays out the backup's groups above all that the old cluster can have issued. The watermark is lifted too, so
// that a tenant that was created after the backup can be created again above its earlier timestamps.
func (c *Catalog) restore(op Operation) {
	if c.Origin == originOf(op) {
		return
	}
	b := op.Backup
	c.Origin, c.Initial, c.BalancerPaused = originOf(op), b.Initial, b.BalancerPaused
	c.RestoredFrom = b.id()
	c.notePredecessors(op)
	c.noteGapBeforeRestore(b)
	c.addFormerMembers(slices.Concat(b.FormerMembers, b.Peers)) // So that settings which were written for the old cluster lead to this one.
	c.Watermark = max(c.Watermark, b.Floor(c.stoppedAt(op)))
	c.Horizon.restore(c.Watermark, c.Time)
	c.LeastOffset = b.raise(b.LeastOffset, op.To)
	for tenant, offset := range b.Offsets {
		c.setOffset(tenant, view.Offset{InUse: b.raise(offset, op.To)})
	}
	c.restoreArchive(b, op.To)
	c.revokeKeys(op)
	c.drainAgain(b.Servers)
	c.layOut(b.Groups, b.Servers)
	table, lists := b.owners()
	if c.foundCell(op, b.Cells, table) {
		table, lists = owners.Table{}, nil
	}
	c.populate(table, func(id ids.GroupID) owners.List { return lists[id] })
	c.LastGroup = b.LastGroup
	for tenant, rates := range b.Limits {
		c.setLimits([]ids.TenantID{tenant}, rates)
	}
	c.settleMoves()
}

// drainAgain repeats a backup's drains. An address that has no server gets the record of one that has stopped, since a
// server is often drained in order to be stopped, and must still be drained when it returns.
func (c *Catalog) drainAgain(servers []SavedServer) {
	for _, saved := range servers {
		if !saved.Drained {
			continue
		}
		if c.Servers[saved.Address] == nil && len(c.Servers) < ids.MaxServers {
			c.Servers[saved.Address] = &view.Server{Address: saved.Address, State: view.Dismissed, Since: c.Time}
		}
		if s := c.Servers[saved.Address]; s != nil {
			s.Draining = true
			c.changedServer(s)
		}
	}
}

func (b *Backup) id() trail.BackupID {
	return trail.BackupID{Cluster: b.Cluster, At: ids.Position{Term: b.Term, Revision: b.Revision}}
}

// Contains says whether b can take the place of another backup: b is no older and has all its commands, or is of a cluster that was
// restored from such a backup.
func (b *Backup) Contains(other *Backup) trail.Containment {
	h, end, commands := trail.History{Lineage: b.Lineage, Last: b.id().At}, other.id().At, other.Lineage.Commands
	switch other.Cluster {
	case b.Cluster:
	case b.RestoredFrom.Cluster:
		h = trail.History{Last: b.RestoredFrom.At}
	default:
		return trail.Lacking
	}
	if len(commands) == 0 || len(h.Commands) == 0 || commands[len(commands)-1].Revision < h.Commands[0].Revision {
		// No digest can be compared, but a lost advance still shows. If no restart can have lost it, it may have been withdrawn.
		found := min(h.FindPosition(end), trail.ContainedIf(!h.Last.Before(end)))
		switch {
		case b.hasOffsetsOf(other):
			return found
		case found == trail.Contained:
			return trail.Undecided
		}
		return trail.Lacking
	}
	command := commands[len(commands)-1]
	switch older := h.Last.Before(end) && command == h.Commands[len(h.Commands)-1]; {
	case older || h.FindCommand(end, command) == trail.Lacking:
		return trail.Lacking
	case b.Time < other.Time: // A jump of the clocks is no command, but a restore must know of it too.
		return trail.Undecided
	}
	return trail.Contained
}

// hasOffsetsOf reports whether every tenant is at least as far advanced as in another backup.
func (b *Backup) hasOffsetsOf(other *Backup) bool {
	archived := b.archive()
	offsetOf := func(tenant ids.TenantID) stamp.Timestamp {
		return max(b.LeastOffset, b.Offsets[tenant], archived.offsetOf(tenant))
	}
	for tenant, offset := range other.Offsets {
		if offsetOf(tenant) < offset {
			return false
		}
	}
	for tenant, milliseconds := range other.archive().All() {
		if offsetOf(tenant) < offsetIn(milliseconds) {
			return false
		}
	}
	return b.LeastOffset >= other.LeastOffset
}
