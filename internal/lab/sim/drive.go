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
	"github.com/ledgerline/tso/internal/core/view"
)

// drive is a store member's disk. It holds the very bytes that package disk would write.
type drive struct {
	machine *Machine
	File    []byte // The synced bytes. They are only ever appended to or replaced, so backups can share the slice.
	padding int    // How many of them, at the end, the next save overwrites.
	room    room
	Saving  *save
	Last    ids.Position // Of the last entry in file. Before the cluster has formed, its era is zero.

	logged   *catalog.Catalog // What the log leads to, as of the entry loggedAt. It may be nil.
	loggedAt ids.Position

	records   []catalog.Diskless // What disklessRecords found, as of the entry recordsAt.
	recordsAt ids.Position

	slow time.Duration // Added to each sync.
	hung bool          // Saves never finish. This also models a full disk, whose saves are retried for ever.
	size int           // If not zero, a save never finishes if the drive would have to hold more bytes than this.
	hang hang          // What the judge makes of a drive that is hung.

	Formed bool // The drive has held the cluster's ID. Until then it counts as empty.
	// Forgot is true from when the drive loses something that was synced until its member is proven again.
	Forgot bool
	old    bool // The loss cannot be detected: the drive still holds a valid log.
	former bool // The drive is that of a former member, which has been started again. It cannot count toward a real majority.
}

// save is a write that has begun and is not yet synced.
type save struct {
	Record   []byte
	Padding  int // How many of the record's last bytes are padding.
	replaces bool
	sum      raftlog.Write
	Last     ids.Position // What drive.last becomes.
	waiting  bool         // The save's time has passed, and only a hung drive keeps it from finishing.
	saved    func(clock.Instant)
}

// open does what disk.Open does: it cuts off a torn tail, and sets a damaged log aside.
func (d *drive) open() raftlog.Image {
	image, valid, err := raftlog.Decode(d.File)
	if err != nil && !d.Forgot {
		d.machine.World.Failf("damaged disk: %v cannot read what it wrote: %v", d.machine, err)
	}
	d.File, d.padding = slices.Clip(d.File[:valid]), 0
	d.takeRoom()
	return image
}

func (d *drive) save(writes []raftlog.Write, saved func(clock.Instant)) {
	sum := raftlog.Sum(d.compactAside(writes)...)
	s := &save{Record: raftlog.Encode(sum), Padding: sum.Padding, replaces: sum.Snapshot != nil, sum: sum, saved: saved, Last: d.Last}
	if s.replaces || len(sum.Entries) > 0 {
		s.Last = LastOf(raftlog.Image(sum))
	}
	d.begin(s)
}

// clone returns a save that has yet to begin, with the same bytes, or nil for nil.
func (s *save) clone() *save {
	if s == nil {
		return nil
	}
	c := *s
	c.Record, c.waiting = slices.Clone(s.Record), false
	return &c
}

func (d *drive) begin(s *save) {
	w := d.machine.World
	d.Saving = s
	w.After(w.About(w.Setup.Sync+d.slow), func() {
		s.waiting = true
		if d.Saving == s && !d.hung && (d.size == 0 || len(d.File)-d.padding+len(s.Record) <= d.size) {
			d.Finish()
		}
	})
}

func (d *drive) Finish() {
	s := d.Saving
	d.Write(len(s.Record))
	d.keepRoom(s)
	if !s.replaces {
		d.extendLogged(s.sum.Entries)
	}
	d.Last = s.Last
	d.machine.Perform(s.saved)
}

// extendLogged applies entries that follow the log's last. That spares the judge a replay of the log after every save.
func (d *drive) extendLogged(entries []*pb.Entry) {
	if d.logged == nil || d.loggedAt != d.Last || len(entries) == 0 || entries[0].GetIndex() != uint64(d.Last.Revision)+1 {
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

// Write ends the current save after the given number of bytes. A save that replaces the file is renamed into place
// whole, or not at all.
func (d *drive) Write(bytes int) {
	switch s := d.Saving; {
	case !s.replaces && d.padding > 0:
		end := len(d.File) - d.padding
		d.File = slices.Concat(d.File[:end], s.Record[:bytes], d.File[min(end+bytes, len(d.File)):])
		d.padding = len(d.File) - end - min(bytes, len(s.Record)-s.Padding)
	case !s.replaces:
		d.File, d.padding = append(d.File, s.Record[:bytes]...), s.Padding
	case bytes == len(s.Record):
		d.File, d.padding = s.Record, s.Padding
	}
	d.Saving = nil
}

// interrupt models a crash during a save. The drive keeps none of the write, all of it, or a prefix, possibly with
// a zeroed hole.
func (d *drive) interrupt() {
	if d.Saving == nil {
		return
	}
	w, record := d.machine.World, d.Saving.Record
	if !d.Saving.replaces && w.Chance(0.2) {
		from := w.Rand.IntN(len(record))
		clear(record[from : from+w.Rand.IntN(len(record)-from)])
	}
	d.Write(Pick(w.Rand, 0, 0, len(record), w.Rand.IntN(len(record))))
	image, _, _ := raftlog.Decode(d.File)
	d.Last = LastOf(image)
}

func (d *drive) works() bool { return !d.hung && d.slow <= TolerableSync }

// HangDisk keeps a store member's saves from ending.
func (m *Machine) HangDisk() {
	m.World.Tracef("hang the disk of %v", m)
	m.Drive.hung = true
}

// FillDisk leaves a store member's disk room for only some more bytes.
func (m *Machine) FillDisk(room int) {
	m.World.Tracef("leave %d bytes on the disk of %v", room, m)
	m.Drive.size = len(m.Drive.File) + room
}

// SlowDisk delays each of a store member's saves by about the given time.
func (m *Machine) SlowDisk(by time.Duration) {
	m.World.Tracef("slow the disk of %v by %v", m, by)
	if !m.up() {
		m.mended = m.World.now
	}
	m.Drive.slow = by
}

// RepairDisk undoes HangDisk, FillDisk and SlowDisk.
func (m *Machine) RepairDisk() {
	d := m.Drive
	if d.hung || d.slow != 0 {
		m.World.Tracef("heal the disk of %v", m)
	}
	if !m.up() {
		m.mended = m.World.now
	}
	d.hung, d.slow, d.size, d.hang = false, 0, 0, hang{}
	if d.Saving != nil && d.Saving.waiting {
		d.Finish()
	}
}

// Backup returns what a store member's disk holds.
func (m *Machine) Backup() []byte { return slices.Clip(m.Drive.File) }

// SwapDisk kills a store member and gives it another disk: a backup, damaged bytes, or nil for an empty one.
func (m *Machine) SwapDisk(file []byte) {
	m.Kill()
	image, _, _ := raftlog.Decode(file)
	m.World.Tracef("swap the disk of %v for one that ends at %v", m, LastOf(image))
	m.Drive.File, m.Drive.Last, m.Drive.Forgot, m.Drive.padding = file, LastOf(image), true, 0
	m.Drive.old = m.Drive.old || image.Snapshot != nil
}

// Membership returns the last membership in the drive's log, committed or not.
func (d *drive) Membership() view.Membership { return d.View().Membership }

func (d *drive) View() *view.View {
	if d.loggedAt != d.Last {
		d.logged, d.loggedAt = d.Catalog(), d.Last
	}
	if d.logged == nil {
		return new(view.View)
	}
	return &d.logged.View
}

// Catalog returns the catalog that a restart of the store from this drive would begin with, by applying all
// entries, committed or not. It returns nil for an empty drive.
func (d *drive) Catalog() *catalog.Catalog {
	image, _, _ := raftlog.Decode(d.File)
	if image.Snapshot == nil {
		return nil
	}
	image.HardState.Commit = new(uint64(LastOf(image).Revision))
	return assert.Must(store.Replay(image))
}

func LastOf(image raftlog.Image) ids.Position {
	term, index := image.Snapshot.GetMetadata().GetTerm(), image.Snapshot.GetMetadata().GetIndex()
	if n := len(image.Entries); n > 0 {
		term, index = image.Entries[n-1].GetTerm(), image.Entries[n-1].GetIndex()
	}
	return ids.Position{Term: term, Revision: ids.Revision(index)}
}
