package storage

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

func entry(index uint64) *pb.Entry { return &pb.Entry{Term: new(uint64(1)), Index: &index} }

func snapshotAt(index uint64) *pb.Snapshot {
	return &pb.Snapshot{Data: []byte("catalog"), Metadata: &pb.SnapshotMetadata{Term: new(uint64(1)), Index: &index, ConfState: new(pb.ConfState)}}
}

func emptyLog() *Log {
	l := &Log{CompactBytes: 10 * entryOverheadBytes}
	l.Load(raftlog.Image{Snapshot: snapshotAt(1), HardState: &pb.HardState{Term: new(uint64(1))}})
	return l
}

// appendEntry queues the next entry as a replica does.
func appendEntry(l *Log) {
	w := raftlog.Write{Entries: []*pb.Entry{entry(uint64(l.Last().Revision) + 1)}, HardState: l.Hard()}
	l.Enqueue(&w, func() { l.Store(w) })
}

func TestNothingThatWaitsForAWriteRunsBeforeItIsSaved(t *testing.T) {
	l, acknowledged := emptyLog(), 0
	appendEntry(l)
	if batch := l.TakeBatch(1, nil); len(batch) != 1 {
		t.Fatalf("the batch has %d writes", len(batch))
	}
	l.Enqueue(nil, func() { acknowledged++ })
	if l.RunStep() || l.HasBatch() || l.Holds(l.Last()) {
		t.Fatal("something went ahead of the save")
	}
	l.Saved(2)
	if !l.RunStep() || acknowledged != 1 || !l.Idle() || l.LastSaved() != l.Last() {
		t.Errorf("after the save, the step ran %d times, and the disk ends at %v", acknowledged, l.LastSaved())
	}
}

func TestHungSaveCountsAsSlowBeforeItEnds(t *testing.T) {
	l, began := emptyLog(), clock.Instant(time.Hour)
	appendEntry(l)
	l.TakeBatch(began, nil)
	later := began.Add(3 * time.Second)
	if l.SyncTime(later) != 3*time.Second || !l.SavingFor(3*time.Second, later) || l.SavingFor(4*time.Second, later) {
		t.Errorf("a save that has hung for 3 s takes %v", l.SyncTime(later))
	}
	for range maxQueuedSteps {
		appendEntry(l)
	}
	if !l.Full() {
		t.Error("appends pile up without a limit")
	}
	l.Saved(later)
	if hour := later.Add(time.Hour); l.SyncTime(hour) != 3*time.Second || l.SavingFor(0, hour) {
		t.Errorf("a save that has ended takes %v", l.SyncTime(hour))
	}
}

func TestCompactionKeepsUnappliedEntriesOnTheDiskAndRecentOnesInMemory(t *testing.T) {
	const last, applied = 1000, 990
	l := emptyLog()
	for l.Last().Revision < last {
		appendEntry(l)
	}
	l.TakeBatch(1, nil)
	l.Saved(2)
	if !l.Outgrows(0) {
		t.Fatal("no compaction is due")
	}
	c := catalog.New()
	c.Applied.Revision = applied
	w := l.Compact(c, raftlog.Image{Snapshot: snapshotAt(applied)})
	if len(w.Entries) != last-applied || w.HardState.GetCommit() != applied || l.Outgrows(0) {
		t.Errorf("the disk keeps %d entries, and commits up to %d", len(w.Entries), w.HardState.GetCommit())
	}
	at := func(revision ids.Revision) ids.Position { return ids.Position{Term: 1, Revision: revision} }
	if !l.Holds(at(applied-keptEntries)) || l.Holds(at(applied-keptEntries-1)) {
		t.Errorf("memory does not keep exactly %d entries behind the snapshot", keptEntries)
	}
	if got := l.BytesAfter(0); got != (last-applied+keptEntries)*entryOverheadBytes {
		t.Errorf("the entries in memory have %d bytes", got)
	}
}

func TestALongCatchUpIsSavedInPiecesUnlessTheLogIsReplaced(t *testing.T) {
	l := emptyLog()
	large := raftlog.Write{Entries: []*pb.Entry{{Data: make([]byte, maxBatchBytes*2/5)}}}
	for _, w := range []raftlog.Write{large, large, large, large, {Snapshot: snapshotAt(9)}, large, large, large, large, large} {
		l.Enqueue(&w, func() {})
	}
	for _, want := range []int{7, 2, 1} {
		if got := len(l.TakeBatch(1, nil)); got != want {
			t.Fatalf("a batch has %d writes; want %d", got, want)
		}
		l.Saved(2)
	}
}
