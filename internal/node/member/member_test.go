package member

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/node/disk"
)

// The core gives out a batch only once it has been told that the last one is saved. The test asks for one after every
// event, on the goroutine that saves, so no timing can hide a report that comes early.
func TestCoreHearsOfASaveOnlyOnceItIsInTheLog(t *testing.T) {
	const batches = 3
	dir := t.TempDir()
	d, _, err := disk.Open(dir, quiet)
	assert.NoError(err)
	ctx, stop := context.WithTimeout(t.Context(), testPatience)
	defer stop()

	n := newTestMember(t)
	n.Core, n.Outbox, n.Log, n.writes = n.member, new(msg.Outbox), quiet, make(chan []raftlog.Write, batches)
	var term uint64 // Of the last batch that was sent to the disk.
	n.AfterEvent = func() {
		n.member.SaveAgain()
		if n.member.TakeWrites() == nil {
			return
		}
		data, _ := os.ReadFile(filepath.Join(dir, "raft.log"))
		if image, _, _ := raftlog.Decode(data); image.HardState.GetTerm() != term {
			t.Errorf("the core was told that term %d is saved, while the log holds term %d", term, image.HardState.GetTerm())
		}
		if term == batches {
			stop()
			return
		}
		term++
		snapshot := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(term), Term: new(term)}}
		n.writes <- []raftlog.Write{{Snapshot: snapshot, HardState: &pb.HardState{Term: new(term)}}}
	}
	n.Do(func(clock.Instant) {})
	n.save(ctx, d)
	if ctx.Err() != context.Canceled {
		t.Errorf("the core was never told that term %d is saved", term)
	}
}
