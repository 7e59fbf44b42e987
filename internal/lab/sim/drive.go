package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
)

// drive is a store member's disk. It holds the very bytes that package disk would write.
type drive struct {
	machine *Machine
	file    []byte // The synced bytes. They are only ever appended to or replaced, so backups can share the slice.
	padding int    // How many of them, at the end, the next save overwrites.
	saving  *save
	last    ids.Position // Of the last entry in file. Before the cluster has formed, its era is zero.

	logged   *catalog.Catalog // What the log leads to, as of the entry loggedAt. It may be nil.
	loggedAt ids.Position

	slow time.Duration // Added to each sync.
	hung bool          // Saves never finish. This also models a full disk, whose saves are retried for ever.
	size int           // If not zero, a save never finishes if the drive would have to hold more bytes than this.

	formed bool // The drive has held the cluster's ID. Until then it counts as empty.
	// forgot is true from when the drive loses something that was synced until its member is proven again.
	forgot bool
	old    bool // The loss cannot be detected: the drive still holds a valid log.
	former bool // The drive is that of a former member, which has been started again. It cannot count toward a real majority.
}

// save is a write that has begun and is not yet synced.
type save struct {
	record   []byte
	padding  int // How many of the record's last bytes are padding.
	replaces bool
	entries  []*pb.Entry
	last     ids.Position // What drive.last becomes.
	waiting  bool         // The save's time has passed, and only a hung drive keeps it from finishing.
	saved    func(clock.Instant)
}

// open does what disk.Open does: it cuts off a torn tail, and sets a damaged log aside.
func (d *drive) open() raftlog.Image {
	image, valid, err := raftlog.Decode(d.file)
	if err != nil && !d.forgot {
		d.machine.world.failf("damaged disk: %v cannot read what it wrote: %v", d.machine, err)
	}
	d.file, d.padding = slices.Clip(d.file[:valid]), 0
	return image
}

func (d *drive) save(writes []raftlog.Write, saved func(clock.Instant)) {
	sum := raftlog.Sum(writes...)
	s := &save{record: raftlog.Encode(sum), padding: sum.Padding, replaces: sum.Snapshot != nil, entries: sum.Entries, saved: saved, last: d.last}
	if s.replaces || len(sum.Entries) > 0 {
		s.last = lastOf(raftlog.Image(sum))
	}
	d.begin(s)
}

// clone returns a save that has yet to begin, with the same bytes, or nil for nil.
func (s *save) clone() *save {
	if s == nil {
		return nil
	}
	c := *s
	c.record, c.waiting = slices.Clone(s.record), false
	return &c
}

func (d *drive) begin(s *save) {
	w := d.machine.world
	d.saving = s
	w.After(w.about(w.setup.Sync+d.slow), func() {
		s.waiting = true
		if d.saving == s && !d.hung && (d.size == 0 || len(d.file)-d.padding+len(s.record) <= d.size) {
			d.finish()
		}
	})
}

func (d *drive) finish() {
	s := d.saving
	d.write(len(s.record))
	if !s.replaces {
		d.extendLogged(s.entries)
	}
	d.last = s.last
	d.machine.do(s.saved)
}

// extendLogged applies entries that follow the log's last. That spares the judge a replay of the log after every save.
func (d *drive) extendLogged(entries []*pb.Entry) {
	if d.logged == nil || d.loggedAt != d.last || len(entries) == 0 || entries[0].GetIndex() != uint64(d.last.Revision)+1 {
		return
	}
	for _, e := range entries {
		d.loggedAt = ids.Position{Term: e.GetTerm(), Revision: ids.Revision(e.GetIndex())}
		command := new(catalog.Command)
		if len(e.Data) > 0 {
			assert.NoError(codec.Decode(e.Data, command))
		}
		d.logged.Apply(d.loggedAt, command)
	}
}

// write ends the current save after the given number of bytes. A save that replaces the file is renamed into place
// whole, or not at all.
func (d *drive) write(bytes int) {
	switch s := d.saving; {
	case !s.replaces && d.padding > 0:
		end := len(d.file) - d.padding
		d.file = slices.Concat(d.file[:end], s.record[:bytes], d.file[min(end+bytes, len(d.file)):])
		d.padding = len(d.file) - end - min(bytes, len(s.record)-s.padding)
	case !s.replaces:
		d.file, d.padding = append(d.file, s.record[:bytes]...), s.padding
	case bytes == len(s.record):
		d.file, d.padding = s.record, s.padding
	}
	d.saving = nil
}

// interrupt models a crash during a save. The drive keeps none of the write, all of it, or a prefix, possibly with
// a zeroed hole.
func (d *drive) interrupt() {
	if d.saving == nil {
		return
	}
	w, record := d.machine.world, d.saving.record
	if !d.saving.replaces && w.chance(0.2) {
		from := w.rand.IntN(len(record))
		clear(record[from : from+w.rand.IntN(len(record)-from)])
	}
	d.write(pick(w.rand, 0, 0, len(record), w.rand.IntN(len(record))))
	image, _, _ := raftlog.Decode(d.file)
	d.last = lastOf(image)
}

// HangDisk keeps a store member's saves from ending.
func (m *Machine) HangDisk() {
	m.world.tracef("hang the disk of %v", m)
	m.drive.hung = true
}

// FillDisk leaves a store member's disk room for only some more bytes.
func (m *Machine) FillDisk(room int) {
	m.world.tracef("leave %d bytes on the disk of %v", room, m)
	m.drive.size = len(m.drive.file) + room
}

// SlowDisk delays each of a store member's saves by about the given time.
func (m *Machine) SlowDisk(by time.Duration) {
	m.world.tracef("slow the disk of %v by %v", m, by)
	if !m.up() {
		m.mended = m.world.now
	}
	m.drive.slow = by
}

// RepairDisk undoes HangDisk, FillDisk and SlowDisk.
func (m *Machine) RepairDisk() {
	d := m.drive
	if d.hung || d.slow != 0 {
		m.world.tracef("heal the disk of %v", m)
	}
	if !m.up() {
		m.mended = m.world.now
	}
	d.hung, d.slow, d.size = false, 0, 0
	if d.saving != nil && d.saving.waiting {
		d.finish()
	}
}

// Backup returns what a store member's disk holds.
func (m *Machine) Backup() []byte { return slices.Clip(m.drive.file) }

// SwapDisk kills a store member and gives it another disk: a backup, damaged bytes, or nil for an empty one.
func (m *Machine) SwapDisk(file []byte) {
	m.Kill()
	image, _, _ := raftlog.Decode(file)
	m.world.tracef("swap the disk of %v for one that ends at %v", m, lastOf(image))
	m.drive.file, m.drive.last, m.drive.forgot, m.drive.padding = file, lastOf(image), true, 0
	m.drive.old = m.drive.old || image.Snapshot != nil
}

// membership returns the last membership in the drive's log, committed or not.
func (d *drive) membership() catalog.Membership { return d.view().Membership }

func (d *drive) view() *catalog.View {
	if d.loggedAt != d.last {
		d.logged, d.loggedAt = d.catalog(), d.last
	}
	if d.logged == nil {
		return new(catalog.View)
	}
	return &d.logged.View
}

// catalog returns the catalog that a restart of the store from this drive would begin with, by applying all
// entries, committed or not. It returns nil for an empty drive.
func (d *drive) catalog() *catalog.Catalog {
	image, _, _ := raftlog.Decode(d.file)
	if image.Snapshot == nil {
		return nil
	}
	image.HardState.Commit = new(uint64(lastOf(image).Revision))
	return assert.Must(store.Replay(image))
}

func lastOf(image raftlog.Image) ids.Position {
	term, index := image.Snapshot.GetMetadata().GetTerm(), image.Snapshot.GetMetadata().GetIndex()
	if n := len(image.Entries); n > 0 {
		term, index = image.Entries[n-1].GetTerm(), image.Entries[n-1].GetIndex()
	}
	return ids.Position{Term: term, Revision: ids.Revision(index)}
}
