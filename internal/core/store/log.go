package store

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

// persist queues one of Raft's own writes. A new commit index alone is not worth a sync.
func (m *Member) persist(request *pb.Message) {
	hard := m.log.Hard()
	if request.Term != nil {
		hard = &pb.HardState{Term: request.Term, Vote: request.Vote, Commit: request.Commit}
	}
	var w *raftlog.Write
	if request.Snapshot != nil || len(request.Entries) > 0 ||
		hard.GetTerm() != m.log.Term() || hard.GetVote() != m.log.Hard().GetVote() {
		w = &raftlog.Write{Snapshot: request.Snapshot, Entries: request.Entries, HardState: hard}
	}
	m.log.SetHard(hard)
	node := m.node
	m.log.Enqueue(w, func() {
		if m.life.Installing() {
			return // The log is being replaced.
		}
		if w != nil {
			m.log.Store(*w)
		}
		if request.Snapshot != nil {
			c, err := catalog.Load(request.Snapshot.Data)
			m.stopIfTooNew(err)
			if m.failure != nil {
				return
			}
			m.replaceCatalog(assert.Must(c, err))
		}
		if m.node == node { // A member that has left Raft meanwhile must still know what its disk holds.
			m.deliver(request.Responses)
		}
	})
}

func (m *Member) snapshotOf(c *catalog.Catalog) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     c.Snapshot(),
		Metadata: &pb.SnapshotMetadata{ConfState: m.confStateOf(c), Term: new(c.Applied.Term), Index: new(uint64(c.Applied.Revision))},
	}
}

// TakeWrites removes and returns the next batch to save, in order, or nil. The shell calls Saved once the batch is
// synced, and gets no other batch until then.
func (m *Member) TakeWrites() (writes []raftlog.Write) {
	if !m.log.HasBatch() {
		return nil
	}
	if m.log.Outgrows(0) && m.life.InRaft() && m.catalog.Applied.Revision > m.log.SnapshotRevision() {
		writes = append(writes, m.log.Compact(m.snapshotOf(m.catalog)))
	}
	return m.log.TakeBatch(m.now, writes)
}

// Saved says that the last batch from TakeWrites is on the disk.
func (m *Member) Saved(now clock.Instant) {
	m.begin(now)
	m.log.Saved(now)
	m.settle()
}

// load makes an image this member's log. The catalog c must be the result of storage.Replay on that image.
func (m *Member) load(image raftlog.Image, c *catalog.Catalog) {
	m.log.Load(image)
	m.replaceCatalog(c)
}

// image returns the saved log as a snapshot of the catalog and the entries after it.
func (m *Member) image() raftlog.Image { return m.log.Image(m.snapshotOf(m.catalog)) }
