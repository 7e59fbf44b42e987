package catalog

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// A later term does not mean a longer history: a store that restarts from old disks has the latest term, and may lack anything.
// So this file alone decides whether one history contains another's entry, for marks, members' logs and backups.
// spec/histories.pml models this.

const (
	maxEras     = 256
	maxCommands = 4096
	// stepBytes is about the size of an encoded Step or ids.Position.
	stepBytes = 16
)

// Containment says whether a history contains an entry of another.
type Containment int

const (
	// Lacking says that it does not.
	Lacking Containment = iota
	// Undecided says that its records do not reach back far enough.
	Undecided
	// Contained says that it does. Beyond the reach of its digests, that assumes that no era was lived twice, which takes
	// snapshots of most members' memory.
	Contained
)

func containedIf(contained bool) Containment {
	if contained {
		return Contained
	}
	return Lacking
}

// Lineage is a log's outline, which reaches much further back than the digests of a Trail. Both lists are oldest first, and are
// never changed in place.
type Lineage struct {
	// Eras holds the first entry of each of the latest maxEras, or the first since the version rose.
	Eras []ids.Position `cbor:"1,keyasint,omitempty"`
	// Commands holds the latest maxCommands values of Trail.Command.
	Commands []Step `cbor:"2,keyasint,omitempty"`
}

// extend takes in an entry, and what Trail.Command was before and after it.
func (l *Lineage) extend(entry ids.Position, before, after Step) {
	if len(l.Eras) == 0 {
		l.Eras, l.Commands = []ids.Position{entry}, []Step{before}
	}
	if !sameEra(l.Eras[len(l.Eras)-1], entry) {
		l.Eras = append(l.Eras[max(len(l.Eras)+1-maxEras, 0):], entry)
	}
	if after != before {
		l.Commands = append(l.Commands[max(len(l.Commands)+1-maxCommands, 0):], after)
	}
}

// frozen returns a copy that may be extended without disturbing l.
func (l Lineage) frozen() Lineage {
	return Lineage{Eras: slices.Clip(l.Eras), Commands: slices.Clip(l.Commands)}
}

func (l Lineage) bytes() int { return stepBytes * (len(l.Eras) + len(l.Commands)) }

// history is what a catalog or a backup knows of the log that led to it.
type history struct {
	Lineage
	last    ids.Position
	updated ids.Position // As in Membership, or zero. Without Eras, nothing else shows when the store last restarted.
	trail   Trail        // Empty for a backup.
}

func (c *Catalog) history() history {
	h := history{Lineage: c.Trail.Lineage, last: c.Applied, updated: c.Membership.Updated, trail: c.Trail}
	if len(h.Commands) == 0 && len(c.Trail.Digests) > 0 {
		h.Commands = []Step{c.Trail.Command}
	}
	return h
}

// findPosition judges by revisions and terms alone. The entry has the position's revision, and its term or an earlier one.
func (h history) findPosition(at ids.Position) Containment {
	displaces := func(own ids.Position) bool { return own.Revision <= at.Revision && own.Term > at.Term }
	if at.Revision > h.last.Revision || displaces(h.last) || displaces(h.updated) || slices.ContainsFunc(h.Eras, displaces) {
		return Lacking
	}
	// An era of this history that has not been displaced by that revision lasted until it.
	if sameEra(h.last, at) || slices.ContainsFunc(h.Eras, func(first ids.Position) bool { return sameEra(first, at) }) {
		return Contained
	}
	return Undecided
}

// findEntry is findPosition for an entry whose digest is known.
func (h history) findEntry(term uint64, entry Step) Containment {
	if entry.Revision > h.last.Revision {
		return Lacking
	}
	if digest, known := h.trail.digest(h.last.Revision - entry.Revision); known {
		//plant:mark-by-revision arg1 = true
		return containedIf(digest == entry.Digest)
	}
	if len(h.trail.Digests) < minTrail*digestBytes {
		return Lacking // A short trail has dropped nothing. It began when the version rose, which it did earlier in the entry's history.
	}
	return h.findPosition(ids.Position{Term: term, Revision: entry.Revision})
}

// findCommand is findEntry for the last command of a log that ends at some position.
func (h history) findCommand(end ids.Position, command Step) Containment {
	switch {
	case command == Step{}:
		return Contained
	case len(h.Commands) > 0 && command.Revision >= h.Commands[0].Revision:
		_, found := slices.BinarySearchFunc(h.Commands, command, func(a, b Step) int {
			return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Digest, b.Digest))
		})
		//plant:command-assumed arg1 = true
		return containedIf(found)
	}
	return h.findEntry(end.Term, command)
}

// Contains says whether c has every command that another catalog of its cluster has applied.
func (c *Catalog) Contains(other *Catalog) Containment {
	if len(other.Trail.Digests) == 0 { // Any of its entries may be a command.
		return c.history().findPosition(other.Applied)
	}
	return c.history().findCommand(other.Applied, other.Trail.Command)
}

// BackupID says of which cluster a backup is, and of which point in its log.
type BackupID struct {
	_       struct{} `cbor:",toarray"`
	Cluster ids.ClusterID
	At      ids.Position
}

// Replaced returns the cluster whose place a restore of the backup takes. It is zero for a drill: see Detach.
func (id BackupID) Replaced() ids.ClusterID {
	if id.At.Term == 0 {
		return 0
	}
	return id.Cluster
}

// IsDrill reports whether the backup was detached.
func (id BackupID) IsDrill() bool { return id.Cluster != 0 && id.Replaced() == 0 }

// IsDrill reports whether the cluster began with the restore of a detached backup. It then repeats another's timestamps.
func (c *Catalog) IsDrill() bool { return c.RestoredFrom.IsDrill() }

// markDrill brings the view's Drill up to date.
func (c *Catalog) markDrill() { c.Drill = c.IsDrill() && c.Version >= version.Fourth }

func (b *Backup) id() BackupID {
	return BackupID{Cluster: b.Cluster, At: ids.Position{Term: b.Term, Revision: b.Revision}}
}

// Contains says whether b can take the place of another backup: b is no older and has all its commands, or is of a cluster that was
// restored from such a backup.
func (b *Backup) Contains(other *Backup) Containment {
	h, end, commands := history{Lineage: b.Lineage, last: b.id().At}, other.id().At, other.Lineage.Commands
	switch other.Cluster {
	case b.Cluster:
	case b.RestoredFrom.Cluster:
		h = history{last: b.RestoredFrom.At}
	default:
		return Lacking
	}
	if len(commands) == 0 || len(h.Commands) == 0 || commands[len(commands)-1].Revision < h.Commands[0].Revision {
		// No digest can be compared, but a lost advance still shows. If no restart can have lost it, it may have been withdrawn.
		found := min(h.findPosition(end), containedIf(!h.last.Before(end)))
		switch {
		case b.hasOffsetsOf(other):
			return found
		case found == Contained:
			return Undecided
		}
		return Lacking
	}
	command := commands[len(commands)-1]
	switch older := h.last.Before(end) && command == h.Commands[len(h.Commands)-1]; {
	case older || h.findCommand(end, command) == Lacking:
		return Lacking
	case b.Time < other.Time: // A jump of the clocks is no command, but a restore must know of it too.
		return Undecided
	}
	return Contained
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
