package disk

import (
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

func snapshotAt(index uint64, data string) raftlog.Write {
	return raftlog.Write{
		Snapshot:  &pb.Snapshot{Data: []byte(data), Metadata: &pb.SnapshotMetadata{Term: new(uint64(1)), Index: &index}},
		HardState: &pb.HardState{Term: new(uint64(1)), Commit: &index},
	}
}

func entryAt(index uint64) raftlog.Write {
	return raftlog.Write{Entries: []*pb.Entry{{Term: new(uint64(1)), Index: &index}}}
}

// compacting returns a disk that has entries up to 3, and whose compaction at entry 2 waits to be released.
func compacting(t *testing.T) (_ *Disk, release func()) {
	d, _, err := Open(t.TempDir(), nil)
	assert.NoError(err)
	t.Cleanup(func() { d.Close() })
	assert.NoError(d.Save(snapshotAt(1, "old"), entryAt(2)))
	released, w := make(chan struct{}), snapshotAt(2, "")
	w.Compacts, w.Data = true, func() []byte { <-released; return []byte("new") }
	assert.NoError(d.Save(w, entryAt(3)))
	return d, func() { close(released); <-d.compaction.done }
}

// expectLog checks what a member would find if it started now.
func expectLog(t *testing.T, d *Disk, snapshot string, last uint64) {
	t.Helper()
	image, _, err := raftlog.Decode(assert.Must(os.ReadFile(filepath.Join(d.dir, logName))))
	assert.NoError(err)
	if got := image.Snapshot.GetMetadata().GetIndex() + uint64(len(image.Entries)); string(image.Snapshot.Data) != snapshot || got != last {
		t.Errorf("the log has snapshot %q and ends at %d; want %q and %d", image.Snapshot.Data, got, snapshot, last)
	}
}

func TestSavesGoOnDuringALargeCompactionAndNoneIsLost(t *testing.T) {
	d, release := compacting(t)
	assert.NoError(d.Save(entryAt(4)))
	release()
	expectLog(t, d, "old", 4)
	assert.NoError(d.Save(entryAt(5)))
	expectLog(t, d, "new", 5)
	assert.NoError(d.Save(entryAt(6)))
	expectLog(t, d, "new", 6)
}

func TestACompactionDoesNotReplaceALaterSnapshot(t *testing.T) {
	d, release := compacting(t)
	release()
	assert.NoError(d.Save(snapshotAt(9, "installed")))
	assert.NoError(d.Save(entryAt(10)))
	expectLog(t, d, "installed", 10)
}

func TestACompactionThatFailsLosesNothing(t *testing.T) {
	d, release := compacting(t)
	release()
	assert.NoError(d.compaction.file.Truncate(2 * d.file.Wanted()))
	d.compaction.file.Close()
	assert.NoError(d.Save(entryAt(4)))
	assert.NoError(d.Save(entryAt(5)))
	expectLog(t, d, "old", 5)
	if assert.Must(os.Stat(d.path(spareName))).Size() > d.file.Wanted() {
		t.Error("the unfinished file takes up more than a spare file's room")
	}
}

// The spare file is an earlier log, with records that are still valid.
func TestNoRecordOfAnEarlierLogComesBack(t *testing.T) {
	for _, compacts := range []bool{false, true} {
		d := open(t, t.TempDir(), "empty")
		for _, w := range []raftlog.Write{snapshotAt(1, "same"), entryAt(2), entryAt(3), snapshotAt(1, "other")} {
			must(t, d.Save(w))
		}
		w := snapshotAt(1, "same")
		w.Compacts = compacts
		must(t, d.Save(w))
		for d.compaction != nil {
			must(t, d.Save())
		}
		expectLog(t, d, "same", 1)
	}
}

func TestALogThatAlsoHasTheSparesNameIsNotOverwritten(t *testing.T) {
	dir := plant(t, t.TempDir(), fileOf(snapshotAt(1, "old"), entryAt(2)))
	must(t, os.Link(filepath.Join(dir, logName), filepath.Join(dir, spareName)))
	d, w := open(t, dir, "old@1/1 2/1 term=1 vote=0 commit=1"), snapshotAt(2, "")
	released := make(chan struct{})
	w.Compacts, w.Data = true, func() []byte { <-released; return []byte("new") }
	must(t, d.Save(w, entryAt(3)))
	close(released)
	<-d.compaction.done
	expectLog(t, d, "old", 3)
}
