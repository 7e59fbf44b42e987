package replica

import (
	"bytes"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// offered is a snapshot that Raft has been given in this event, and its catalog if the shell has loaded that: see Prepare.
type offered struct {
	snapshot *pb.Snapshot
	catalog  *catalog.Catalog
}

// load returns the catalog of a snapshot that Raft has accepted.
func (o offered) load(accepted *pb.Snapshot) (*catalog.Catalog, error) {
	if o.catalog != nil && o.catalog.Applied == storage.PositionOf(accepted.GetMetadata()) && bytes.Equal(o.snapshot.GetData(), accepted.Data) {
		return o.catalog, nil
	}
	return catalog.Load(accepted.Data)
}

// persist queues one of Raft's own writes. A new commit index alone is not worth a sync, and nor is a vote: see votes.go.
func (r *Replica) persist(request *pb.Message) {
	hard := r.log.Hard()
	if request.Term != nil {
		hard = &pb.HardState{Term: request.Term, Vote: request.Vote, Commit: request.Commit}
	}
	var w *raftlog.Write
	if request.Snapshot != nil || len(request.Entries) > 0 || ids.EraOf(hard.GetTerm()) != ids.EraOf(r.log.Term()) {
		w = &raftlog.Write{Snapshot: request.Snapshot, Entries: request.Entries, HardState: hard}
	}
	var next *catalog.Catalog
	if request.Snapshot != nil {
		var err error
		next, err = r.offered.load(request.Snapshot)
		r.stopIfTooNew(err)
		if r.failure != nil {
			return
		}
		w.SetsAside = r.losesCommands(assert.Must(next, err), nil)
	}
	r.log.SetHard(hard)
	//plant:unsynced-ack after for _, m := range request.Responses { if m.GetTo() != r.peers.Self.ID { r.deliver([]*pb.Message{m}) } }
	r.sendVotesAhead(request)
	r.sendRefusalsAhead(request)
	node := r.node
	r.log.EnqueueWith(w, next, func() {
		if r.life.Installing() {
			return // The log is being replaced.
		}
		if w != nil {
			r.log.Store(*w)
		}
		if next != nil {
			r.objectToSnapshot(next)
			r.replaceCatalog(next)
		}
		if r.node == node { // A member that has left Raft meanwhile must still know what its disk holds.
			r.deliver(request.Responses)
		}
	})
}

// snapshotOf returns an image with only a snapshot of c. It leaves a large one for the shell to encode.
func (r *Replica) snapshotOf(c *catalog.Catalog) raftlog.Image {
	metadata := &pb.SnapshotMetadata{ConfState: r.confStateOf(c), Term: new(c.Applied.Term), Index: new(uint64(c.Applied.Revision))}
	w := raftlog.Write{Snapshot: &pb.Snapshot{Metadata: metadata}}
	w.Data, w.DataBytes = c.Freeze()
	if w.DataBytes < msg.MinLargeBytes {
		w = w.WithData()
	}
	return raftlog.Image(w)
}

// withImage returns a message once fill has put an image in it. If the image is large, the shell calls fill.
func withImage(outline *msg.Message, image raftlog.Image, fill func(*msg.Message, raftlog.Write)) *msg.Message {
	w := raftlog.Write(image)
	if w.Data == nil {
		fill(outline, w)
		return outline
	}
	return outline.Large(w.DataBytes, func(m *msg.Message) { fill(m, w.WithData()) })
}

// sendSnapshot sends Raft's MsgSnap, with the catalog as it is now. Raft lets that be later than the snapshot that it has named.
func (r *Replica) sendSnapshot(p *peers.Peer, message *pb.Message) {
	p.SnapshotSent = r.now
	origin := r.Origin()
	r.sendPeer(p, withImage(&msg.Message{Raft: &msg.Raft{}}, r.snapshotOf(r.catalog), func(m *msg.Message, w raftlog.Write) {
		filled := proto.CloneOf(message)
		filled.Snapshot = w.Snapshot
		m.Raft = &msg.Raft{Origin: origin, Data: assert.Must(proto.MarshalOptions{}.MarshalAppend(codec.Buffer(proto.Size(filled)), filled))}
	}))
}

// TakeWrites removes and returns the next batch to save, in order, or nil. The shell calls Saved once the batch is
// synced, and gets no other batch until then.
func (r *Replica) TakeWrites() (writes []raftlog.Write) {
	if !r.log.HasBatch() {
		return nil
	}
	if r.unsaved.onDisk != nil {
		r.unsaved.onDisk = nil
		return r.log.TakeBatch(r.now, []raftlog.Write{raftlog.Write(r.Image())})
	}
	return r.log.TakeBatch(r.now, r.compactIfDue())
}

// compactIfDue compacts the log in memory if it has grown enough, and then returns the write that does the same on the disk.
func (r *Replica) compactIfDue() (writes []raftlog.Write) {
	due := r.log.Outgrows(0) || r.log.SlowToReplay() || r.log.SnapshotIsOutgrown(r.catalog)
	if due && r.life.InRaft() && r.catalog.Applied.Revision > r.log.SnapshotRevision() {
		writes = append(writes, r.log.Compact(r.catalog, r.snapshotOf(r.catalog)))
	}
	return writes
}

// Saved says that the last batch from TakeWrites is on the disk.
func (r *Replica) Saved() {
	r.log.Saved(r.now)
	r.noteDiskWorks()
}

// load makes an image this member's log. The catalog c must be the result of storage.Replay on that image.
func (r *Replica) load(image raftlog.Image, c *catalog.Catalog) {
	r.log.Load(image)
	r.replaceCatalog(c)
}

// Image returns the saved log as a snapshot of the catalog and the entries after it.
func (r *Replica) Image() raftlog.Image { return r.log.Image(r.snapshotOf(r.catalog)) }
