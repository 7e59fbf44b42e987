package replica

import "github.com/ledgerline/tso/internal/core/raftlog"

// Compaction returns all that has been saved as one write with a snapshot, for a disk that needs a new file. The batch that is
// being saved, if there is one, follows on from it, unless that has a snapshot of its own.
func (r *Replica) Compaction() (raftlog.Write, error) {
	if r.failure != nil { // The catalog may have stopped short of the log.
		return raftlog.Write{}, r.failure
	}
	if r.unsaved.onDisk != nil {
		return raftlog.Write(*r.unsaved.onDisk), nil
	}
	if r.life.InRaft() && r.catalog.Applied.Revision > r.log.SnapshotRevision() {
		return r.log.Compact(r.catalog, r.snapshotOf(r.catalog)), nil
	}
	return raftlog.Write(r.Image()), nil
}

// SaveAgain gives the disk a write that changes nothing, unless it has one to save. Until that is saved, the disk counts as slow.
func (r *Replica) SaveAgain() {
	if r.log.Idle() {
		r.log.Enqueue(&raftlog.Write{HardState: r.log.Hard()}, func() {})
	}
}
