package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
)

// drive is a store member's disk. It holds the very bytes that package disk would write.
type drive struct {
	machine *Machine
	file    []byte // What has been synced. Only ever appended to or replaced, so backups can share it.
	saving  *save

	slow time.Duration // Added to each sync.
	hung bool          // Or full: to a member, a save that keeps failing is one that never ends.

	formed bool // It has held the cluster's ID. Until then it is as good as empty.
	// forgot is true from when the drive loses something that was synced until its member is proven again.
	forgot bool
	old    bool // What it forgot, it forgot silently: it still looks like a log.
}

type save struct {
	record   []byte
	replaces bool
	waiting  bool // It would be done, but for the hang.
	saved    func(clock.Instant)
}

// open does what disk.Open does: it cuts off a torn tail, and sets a damaged log aside.
func (d *drive) open() raftlog.Image {
	image, valid, err := raftlog.Decode(d.file)
	if err != nil && !d.forgot {
		d.machine.world.failf("damaged disk: %v cannot read what it wrote: %v", d.machine, err)
	}
	d.file = slices.Clip(d.file[:valid])
	return image
}

func (d *drive) save(writes []raftlog.Write, saved func(clock.Instant)) {
	w, sum := d.machine.world, raftlog.Sum(writes...)
	s := &save{record: raftlog.Encode(sum), replaces: sum.Snapshot != nil, saved: saved}
	d.saving = s
	w.After(w.about(w.setup.Sync+d.slow), func() {
		if s.waiting = true; d.saving == s && !d.hung {
			d.finish()
		}
	})
}

func (d *drive) finish() {
	s := d.saving
	d.write(len(s.record))
	d.machine.do(s.saved)
}

// write ends the save in hand after so many of its bytes. A replacement is renamed into place whole, or not at all.
func (d *drive) write(bytes int) {
	switch s := d.saving; {
	case !s.replaces:
		d.file = append(d.file, s.record[:bytes]...)
	case bytes == len(s.record):
		d.file = s.record
	}
	d.saving = nil
}

// interrupt leaves none of an unsynced write, all of it, its beginning, or all but a hole.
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
}

// HangDisk keeps a store member's saves from ending.
func (m *Machine) HangDisk() {
	m.world.tracef("hang the disk of %v", m)
	m.drive.hung = true
}

// SlowDisk adds about so much to each of a store member's saves.
func (m *Machine) SlowDisk(by time.Duration) {
	m.world.tracef("slow the disk of %v by %v", m, by)
	m.drive.slow = by
}

// MendDisk ends a hang or a slowness.
func (m *Machine) MendDisk() {
	d := m.drive
	if d.hung || d.slow != 0 {
		m.world.tracef("mend the disk of %v", m)
	}
	if d.hung, d.slow = false, 0; d.saving != nil && d.saving.waiting {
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
	m.drive.file, m.drive.forgot = file, true
	m.drive.old = m.drive.old || image.Snapshot != nil
}

// last returns the last entry on the drive. Before the cluster has formed, that has a term in no era.
func (d *drive) last() ids.Position {
	image, _, _ := raftlog.Decode(d.file)
	return lastOf(image)
}

// catalog returns what a restart from the drive would begin with: all its entries, committed or not. It is nil if there are none.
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
