// Package storage is a store member's Raft log on its way to the disk. Saving never blocks the core, so a slow or hung disk
// delays commits but no lease.
//
// A write is queued together with what must wait for it. The shell takes the queue as one batch, and says when that is saved.
// Package raftlog has the format on the disk.
package storage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

const (
	// The log is compacted once it outgrows both CompactBytes and a multiple of its snapshot. That bounds its memory: for
	// the disk's own reasons to compact, see Room.
	defaultCompactBytes = 2 << 20
	compactRatio        = 4
	entryOverheadBytes  = 128
	// However large the snapshot, the log must be quick to replay. It is compacted at maxGrownBytes, or once its entries
	// have taken maxReplayTime to apply.
	maxGrownBytes = 32 << 20
	maxReplayTime = time.Second

	// keptEntries is how many entries stay in memory behind a snapshot, so that a slightly slow member needs no
	// snapshot.
	keptEntries = 256
	// keptBytes of entries stay too, if the snapshot is larger than that.
	keptBytes = 4 << 20
	// maxQueuedSteps bounds what a hung disk can pile up. Beyond it, appends are dropped.
	maxQueuedSteps = 1024
	// maxBatchBytes bounds the entries of a batch of several writes, so that a long catch-up fits into the disk's room piece by piece.
	maxBatchBytes = 1 << 20

	// A disk is slow for good once each save has taken lastingSync for lastingSpell. A shorter delay is not worth an election.
	lastingSync, lastingSpell = 50 * time.Millisecond, 5 * time.Second
	// lossNotice is how long the status tells of a log that was lost.
	lossNotice = 10 * time.Minute
)

// Genesis is where the log of an empty disk ends.
var Genesis = ids.Position{Term: 1, Revision: 1}

// Log is the queue of writes, and a copy in memory of what the disk holds. Call Load before anything else.
type Log struct {
	// CompactBytes is about the least that the log grows by between snapshots. Zero means defaultCompactBytes.
	CompactBytes int
	// Place is the member's among the members. Each compacts a large log at its own pace, so that few do at once.
	Place int
	// Clock times the applying of entries, and decides nothing but when to compact. Without it they take no time, as in the simulator.
	Clock func() clock.Instant

	saved *raft.MemoryStorage // What the disk holds, but for the snapshot's data: a member that needs it is sent a new one.
	hard  *pb.HardState       // The latest term, vote and commit index, saved or not.
	last  ids.Position        // The position of the latest entry, saved or not.

	queued, saving []step // The steps that wait for the next batch, and the batch being saved.
	busy           bool   // A batch is being saved, even if all its steps have been skipped.
	savingSince    clock.Instant
	saveTime       time.Duration // How long the last batch took to save.
	slowSince      clock.Instant // When the present run of saves began that each took lastingSync, or zero.
	lostAt         clock.Instant // See NoteLoss.

	grownBytes, snapshotBytes int           // The size of the entries since the last snapshot, and of that snapshot.
	replayTime                time.Duration // How long the entries since the last compaction have taken to apply.
}

// Load makes an image, which the disk holds, the whole log.
func (l *Log) Load(image raftlog.Image) {
	l.saved, l.hard, l.last = raft.NewMemoryStorage(), image.HardState, LastOf(image)
	l.Store(raftlog.Write(image))
}

// Storage returns the saved log, for Raft to read.
func (l *Log) Storage() raft.Storage { return l.saved }

// Hard returns the latest term, vote and commit index, saved or not.
func (l *Log) Hard() *pb.HardState { return l.hard }

// SetHard records a new commit index, which is not worth a write of its own.
func (l *Log) SetHard(hard *pb.HardState) { l.hard = hard }

// Term returns the latest term, saved or not.
func (l *Log) Term() uint64 { return l.hard.GetTerm() }

// Last returns the position of the latest entry, saved or not.
func (l *Log) Last() ids.Position { return l.last }

// SavedHard returns the term, vote and commit index that the disk holds.
func (l *Log) SavedHard() *pb.HardState {
	hard, _, err := l.saved.InitialState()
	assert.NoError(err)
	return hard
}

// Entry returns a saved entry that has not been compacted.
func (l *Log) Entry(revision ids.Revision) *pb.Entry {
	return assert.Must(l.saved.Entries(uint64(revision), uint64(revision)+1, math.MaxUint64))[0]
}

// After returns the saved entries that follow a revision. None of them may have been compacted.
func (l *Log) After(revision ids.Revision) []*pb.Entry {
	last := l.LastSaved().Revision
	if revision >= last {
		return nil
	}
	return assert.Must(l.saved.Entries(uint64(revision)+1, uint64(last)+1, math.MaxUint64))
}

// BytesAfter returns the size of the saved entries that follow a revision, and have not been compacted.
func (l *Log) BytesAfter(revision ids.Revision) int {
	return sizeOf(l.After(max(revision, ids.Revision(assert.Must(l.saved.FirstIndex())-1))))
}

// SnapshotBytes returns the size of the last snapshot.
func (l *Log) SnapshotBytes() int { return l.snapshotBytes }

// Outgrows reports whether the log is due to be compacted, once it has grown by so many more bytes.
func (l *Log) Outgrows(more int) bool { return l.grownBytes+more > l.growthLimit() }

// SnapshotIsOutgrown reports whether the log is due to be compacted because c's tenants take far more than the last snapshot did.
// One small entry can make millions, and a disk takes its Room by that snapshot.
func (l *Log) SnapshotIsOutgrown(c *catalog.Catalog) bool {
	return c.Owners.Bytes()-l.snapshotBytes > max(l.growthLimit(), defaultCompactBytes)/2
}

func (l *Log) growthLimit() int {
	return max(cmp.Or(l.CompactBytes, defaultCompactBytes), min(compactRatio*l.snapshotBytes, l.staggered(maxGrownBytes)))
}

// Timed runs a function that applies some of the log's entries, and counts its time toward SlowToReplay.
func (l *Log) Timed(apply func()) {
	if l.Clock != nil {
		began := l.Clock()
		defer func() { l.replayTime += l.Clock().Sub(began) }()
	}
	apply()
}

// AddReplayTime is Timed for an entry that was applied outside the member's events.
func (l *Log) AddReplayTime(took time.Duration) { l.replayTime += took }

// SlowToReplay reports whether the log is due to be compacted for the time that its entries take.
func (l *Log) SlowToReplay() bool {
	return l.replayTime.Milliseconds() > int64(l.staggered(int(maxReplayTime.Milliseconds())))
}

func (l *Log) staggered(limit int) int { return limit - l.Place%8*limit/16 }

// SnapshotRevision returns the last revision that the last snapshot covers.
func (l *Log) SnapshotRevision() ids.Revision {
	return PositionOf(assert.Must(l.saved.Snapshot()).GetMetadata()).Revision
}

// Image returns the saved log as a snapshot and the entries after it. The argument has only the snapshot.
func (l *Log) Image(snapshot raftlog.Image) raftlog.Image {
	image, applied, saved := snapshot, snapshot.Snapshot.GetMetadata().GetIndex(), l.SavedHard()
	image.Entries, image.HardState = l.After(ids.Revision(applied)), &pb.HardState{Term: saved.Term, Vote: saved.Vote, Commit: &applied}
	return image
}

// Compact drops the entries that a snapshot of c covers from memory, and returns the write that drops them from the disk.
func (l *Log) Compact(c *catalog.Catalog, snapshot raftlog.Image) raftlog.Write {
	w, applied := raftlog.Write(l.Image(snapshot)), uint64(c.Applied.Revision)
	w.Compacts = true
	assert.Must(l.saved.CreateSnapshot(applied, w.Snapshot.Metadata.ConfState, nil))
	l.grownBytes, l.snapshotBytes, l.replayTime = 0, len(w.Snapshot.Data)+w.DataBytes, 0
	first := assert.Must(l.saved.FirstIndex())
	if kept := l.entriesToKeep(first, applied); applied > first+kept {
		assert.NoError(l.saved.Compact(applied - kept))
	}
	return w
}

func (l *Log) entriesToKeep(first, applied uint64) uint64 {
	var kept uint64
	if l.snapshotBytes > keptBytes {
		bytes := 0
		for _, e := range slices.Backward(assert.Must(l.saved.Entries(first, applied+1, math.MaxUint64))) {
			bytes += len(e.Data) + entryOverheadBytes
			if bytes > keptBytes {
				break
			}
			kept++
		}
	}
	return max(kept, keptEntries)
}

// MatchesDisk reports whether memory holds the same log as the disk. An empty disk lacks the genesis snapshot.
func (l *Log) MatchesDisk() bool { return l.Idle() && l.last != Genesis }

// LastSaved returns the position of the last entry on the disk.
func (l *Log) LastSaved() ids.Position {
	last := assert.Must(l.saved.LastIndex())
	return ids.Position{Term: assert.Must(l.saved.Term(last)), Revision: ids.Revision(last)}
}

// Holds reports whether the saved log has an entry, and has not compacted it.
func (l *Log) Holds(entry ids.Position) bool {
	term, err := l.saved.Term(uint64(entry.Revision))
	return err == nil && term == entry.Term
}

// Store mirrors a saved write in memory.
func (l *Log) Store(w raftlog.Write) {
	if w.Snapshot != nil {
		assert.NoError(l.saved.ApplySnapshot(&pb.Snapshot{Metadata: w.Snapshot.Metadata}))
		l.grownBytes, l.snapshotBytes = 0, len(w.Snapshot.Data)+w.DataBytes
	}
	assert.NoError(l.saved.Append(w.Entries))
	assert.NoError(l.saved.SetHardState(w.HardState))
	l.grownBytes += sizeOf(w.Entries)
}

func sizeOf(entries []*pb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Data) + entryOverheadBytes
	}
	return bytes
}
