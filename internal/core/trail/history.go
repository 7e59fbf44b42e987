package trail

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// A later term does not mean a longer history: a store that restarts from old disks has the latest term, and may lack anything.
// So this file alone decides whether one history contains another's entry, for marks, members' logs and backups.
// spec/histories.pml models this.

const (
	maxEras     = 256
	MaxCommands = 4096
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

// ContainedIf returns Contained or Lacking.
func ContainedIf(contained bool) Containment {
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

// Extend takes in an entry, and what Trail.Command was before and after it.
func (l *Lineage) Extend(entry ids.Position, before, after Step) {
	if len(l.Eras) == 0 {
		l.Eras, l.Commands = []ids.Position{entry}, []Step{before}
	}
	if !sameEra(l.Eras[len(l.Eras)-1], entry) {
		l.Eras = append(l.Eras[max(len(l.Eras)+1-maxEras, 0):], entry)
	}
	if after != before {
		l.Commands = append(l.Commands[max(len(l.Commands)+1-MaxCommands, 0):], after)
	}
}

// Frozen returns a copy that may be extended without disturbing l.
func (l Lineage) Frozen() Lineage {
	return Lineage{Eras: slices.Clip(l.Eras), Commands: slices.Clip(l.Commands)}
}

// Bytes is about the size of the encoding.
func (l Lineage) Bytes() int { return stepBytes * (len(l.Eras) + len(l.Commands)) }

// History is what a catalog or a backup knows of the log that led to it.
type History struct {
	Lineage
	Last    ids.Position
	updated ids.Position // As in Membership, or zero. Without Eras, nothing else shows when the store last restarted.
	trail   Trail        // Empty for a backup.
}

// History returns the history that ends in an entry, given the Updated of its membership.
func (t *Trail) History(last, updated ids.Position) History {
	h := History{Lineage: t.Lineage, Last: last, updated: updated, trail: *t}
	if len(h.Commands) == 0 && len(t.Digests) > 0 {
		h.Commands = []Step{t.Command}
	}
	return h
}

// FindPosition judges by revisions and terms alone. The entry has the position's revision, and its term or an earlier one.
func (h History) FindPosition(at ids.Position) Containment {
	displaces := func(own ids.Position) bool { return own.Revision <= at.Revision && own.Term > at.Term }
	if at.Revision > h.Last.Revision || displaces(h.Last) || displaces(h.updated) || slices.ContainsFunc(h.Eras, displaces) {
		return Lacking
	}
	// An era of this history that has not been displaced by that revision lasted until it.
	if sameEra(h.Last, at) || slices.ContainsFunc(h.Eras, func(first ids.Position) bool { return sameEra(first, at) }) {
		return Contained
	}
	return Undecided
}

// FindEntry is findPosition for an entry whose digest is known.
func (h History) FindEntry(term uint64, entry Step) Containment {
	if entry.Revision > h.Last.Revision {
		return Lacking
	}
	if digest, known := h.trail.Digest(h.Last.Revision - entry.Revision); known {
		//plant:mark-by-revision arg1 = true
		return ContainedIf(digest == entry.Digest)
	}
	if len(h.trail.Digests) < MinDigests*DigestBytes {
		return Lacking // A short trail has dropped nothing. It began when the version rose, which it did earlier in the entry's history.
	}
	return h.FindPosition(ids.Position{Term: term, Revision: entry.Revision})
}

// FindCommand is findEntry for the last command of a log that ends at some position.
func (h History) FindCommand(end ids.Position, command Step) Containment {
	switch {
	case command == Step{}:
		return Contained
	case len(h.Commands) > 0 && command.Revision >= h.Commands[0].Revision:
		_, found := slices.BinarySearchFunc(h.Commands, command, func(a, b Step) int {
			return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Digest, b.Digest))
		})
		//plant:command-assumed arg1 = true
		return ContainedIf(found)
	}
	return h.FindEntry(end.Term, command)
}

// BackupID says of which cluster a backup is, and of which point in its log.
type BackupID struct {
	_       struct{} `cbor:",toarray"`
	Cluster ids.ClusterID
	At      ids.Position
}

// Replaced returns the cluster whose place a restore of the backup takes. It is zero for a drill: see Backup.Detach.
func (id BackupID) Replaced() ids.ClusterID {
	if id.At.Term == 0 {
		return 0
	}
	return id.Cluster
}

// IsDrill reports whether the backup was detached.
func (id BackupID) IsDrill() bool { return id.Cluster != 0 && id.Replaced() == 0 }
