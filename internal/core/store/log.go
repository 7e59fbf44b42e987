package store

import (
	"cmp"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

const (
	// The log is compacted once it outgrows both CompactBytes and a multiple of its snapshot.
	defaultCompactBytes = 2 << 20
	compactRatio        = 4
	entryOverheadBytes  = 128

	// keptEntries is how many entries stay in memory behind a snapshot, so that a slightly slow member needs no
	// snapshot.
	keptEntries = 256
	// maxQueuedSteps bounds what a hung disk can pile up. Beyond it, appends are dropped.
	maxQueuedSteps = 1024
)

// log is the Raft log on its way to the disk. Saving never blocks the core, so a
// slow or hung disk delays commits but no lease.
type log struct {
	storage *raft.MemoryStorage // What the disk holds.
	hard    *pb.HardState       // The latest term, vote and commit index, saved or not.
	last    ids.Position        // The position of the latest entry, saved or not.

	queued, saving []step // The steps that wait for the next batch, and the batch being saved.
	savingSince    clock.Instant
	saveTime       time.Duration // How long the last batch took to save.

	// See room.go.
	testing bool     // The next batch, or the one being saved, tests that the disk has room.
	tested  diskTest // The latest.

	savedMembership ids.Position // Since, of the membership that the disk knows to be committed.

	grownBytes, snapshotBytes int // The size of the entries since the last snapshot, and of that snapshot.
}

// step is a write, if there is anything to save, and what must wait until it is saved.
type step struct {
	write *raftlog.Write
	then  func()
}

func (l *log) idle() bool { return len(l.queued)+len(l.saving) == 0 }

// matchesDisk reports whether storage holds the same log as the disk. An empty disk lacks the genesis snapshot.
func (l *log) matchesDisk() bool { return l.idle() && l.last != genesis }

func (l *log) lastSaved() ids.Position {
	last := assert.Must(l.storage.LastIndex())
	return ids.Position{Term: assert.Must(l.storage.Term(last)), Revision: ids.Revision(last)}
}

// holds reports whether the saved log has an entry, and has not compacted it.
func (l *log) holds(entry ids.Position) bool {
	term, err := l.storage.Term(uint64(entry.Revision))
	return err == nil && term == entry.Term
}

// syncTime is how long the last batch took to save, or the present one has taken if that is longer.
func (l *log) syncTime(now clock.Instant) time.Duration {
	if len(l.saving) == 0 {
		return l.saveTime
	}
	return max(l.saveTime, now.Sub(l.savingSince))
}

// enqueue queues a write, which may be nil, and a function to call once it and all earlier writes are saved.
func (l *log) enqueue(w *raftlog.Write, then func()) {
	l.queued = append(l.queued, step{w, then})
	if w == nil {
		return
	}
	l.hard = w.HardState
	if w.Snapshot != nil || len(w.Entries) > 0 {
		l.last = lastOf(raftlog.Image(*w))
	}
}

func lastOf(image raftlog.Image) ids.Position {
	if n := len(image.Entries); n > 0 {
		return positionOf(image.Entries[n-1])
	}
	return positionOf(image.Snapshot.GetMetadata())
}

func positionOf(e interface {
	GetTerm() uint64
	GetIndex() uint64
}) ids.Position {
	return ids.Position{Term: e.GetTerm(), Revision: ids.Revision(e.GetIndex())}
}

// TakeWrites removes and returns the next batch to save, in order, or nil. The shell calls Saved once the batch is
// synced, and gets no other batch until then.
func (m *Member) TakeWrites() (writes []raftlog.Write) {
	l := &m.log
	if len(l.saving) > 0 || len(l.queued) == 0 {
		return nil
	}
	if l.grownBytes > m.compactionBytes() {
		writes = m.compact()
	}
	l.saving, l.queued, l.savingSince = l.queued, nil, m.now
	for _, s := range l.saving {
		if s.write != nil {
			writes = append(writes, *s.write)
		}
	}
	return writes
}

// compactionBytes is how much the log may grow before it is compacted.
func (m *Member) compactionBytes() int {
	return max(cmp.Or(m.config.CompactBytes, defaultCompactBytes), compactRatio*m.log.snapshotBytes)
}

// Saved says that the last batch from TakeWrites is on the disk.
func (m *Member) Saved(now clock.Instant) {
	m.now = now
	saved := m.log.saving
	m.log.saving, m.log.saveTime = nil, now.Sub(m.log.savingSince)
	for _, s := range saved {
		s.then()
	}
	m.settle()
}

// persist queues one of Raft's own writes. A new commit index alone is not worth a sync.
func (m *Member) persist(request *pb.Message) {
	hard := m.log.hard
	if request.Term != nil {
		hard = &pb.HardState{Term: request.Term, Vote: request.Vote, Commit: request.Commit}
	}
	var w *raftlog.Write
	if request.Snapshot != nil || len(request.Entries) > 0 ||
		hard.GetTerm() != m.log.hard.GetTerm() || hard.GetVote() != m.log.hard.GetVote() {
		w = &raftlog.Write{Snapshot: request.Snapshot, Entries: request.Entries, HardState: hard}
	}
	m.log.hard = hard
	node := m.node
	m.log.enqueue(w, func() {
		if m.start.installing {
			return // The log is being replaced.
		}
		if w != nil {
			m.log.store(*w)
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

// store mirrors a saved write in memory.
func (l *log) store(w raftlog.Write) {
	if w.Snapshot != nil {
		assert.NoError(l.storage.ApplySnapshot(w.Snapshot))
		l.grownBytes, l.snapshotBytes = 0, len(w.Snapshot.Data)
	}
	assert.NoError(l.storage.Append(w.Entries))
	assert.NoError(l.storage.SetHardState(w.HardState))
	l.grownBytes += sizeOf(w.Entries)
}

func sizeOf(entries []*pb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Data) + entryOverheadBytes
	}
	return bytes
}

// Replay returns the catalog as of an image's commit index.
func Replay(image raftlog.Image) (*catalog.Catalog, error) {
	c, _, err := replay(image)
	return c, err
}

// replay is Replay, and also returns the deltas since the snapshot, which some servers may not have received.
func replay(image raftlog.Image) (_ *catalog.Catalog, recent []*catalog.Delta, _ error) {
	c, err := catalog.Load(image.Snapshot.Data)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range image.Entries {
		if e.GetIndex() > image.HardState.GetCommit() {
			break
		}
		command, err := commandOf(e)
		if err != nil {
			return nil, nil, err
		}
		if d := c.ApplyEntry(positionOf(e), command, e.Data).Delta; d != nil {
			recent = append(recent, d)
		}
		if err := c.Version.Check(); err != nil {
			return nil, nil, err
		}
	}
	return c, recent, nil
}

// load makes an image this member's log. The catalog c must be the result of Replay on that image.
func (m *Member) load(image raftlog.Image, c *catalog.Catalog) {
	m.log.storage, m.log.hard, m.log.last = raft.NewMemoryStorage(), image.HardState, lastOf(image)
	m.log.store(raftlog.Write(image))
	m.replaceCatalog(c)
}

// commandOf decodes an entry. An unknown field is an error, because a member that skipped part of an entry would part
// from the others. Only a change that lacks its gate can put one there.
func commandOf(e *pb.Entry) (*catalog.Command, error) {
	command := new(catalog.Command)
	if len(e.Data) == 0 {
		return command, nil // A new leader's first entry.
	}
	return command, codec.DecodeExactly(e.Data, command)
}

// image returns the saved log as a snapshot of the catalog and the entries after it.
func (m *Member) image() raftlog.Image {
	applied := uint64(m.catalog.Applied.Revision)
	saved, _, err := m.log.storage.InitialState()
	assert.NoError(err)
	image := raftlog.Image{
		Snapshot:  m.snapshotOf(m.catalog),
		HardState: &pb.HardState{Term: saved.Term, Vote: saved.Vote, Commit: &applied},
	}
	if last := assert.Must(m.log.storage.LastIndex()); last > applied {
		image.Entries = assert.Must(m.log.storage.Entries(applied+1, last+1, math.MaxUint64))
	}
	return image
}

func (m *Member) snapshotOf(c *catalog.Catalog) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     c.Snapshot(),
		Metadata: &pb.SnapshotMetadata{ConfState: m.confStateOf(c), Term: new(c.Applied.Term), Index: new(uint64(c.Applied.Revision))},
	}
}

// compact drops the applied entries from memory, and returns the write that drops them from the disk.
func (m *Member) compact() []raftlog.Write {
	l, applied := &m.log, uint64(m.catalog.Applied.Revision)
	if m.node == nil || applied <= assert.Must(l.storage.Snapshot()).GetMetadata().GetIndex() {
		return nil
	}
	image := m.image()
	assert.Must(l.storage.CreateSnapshot(applied, image.Snapshot.Metadata.ConfState, image.Snapshot.Data))
	if applied > assert.Must(l.storage.FirstIndex())+keptEntries {
		assert.NoError(l.storage.Compact(applied - keptEntries))
	}
	l.grownBytes, l.snapshotBytes = 0, len(image.Snapshot.Data)
	return []raftlog.Write{raftlog.Write(image)}
}
