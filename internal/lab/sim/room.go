package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// With Size.Room, a drive keeps its log in a fixed room, as package disk does and by the same storage.Room. It compacts in the
// background, which may fail. It writes the log anew from the member's memory if a record does not fit, or the file has been lost.

// The chances that a compaction fails, that a save finds its file lost, and that a member's tick does.
const compactionFails, lostAtSave, lostAtTick = 0.3, 0.01, 0.0003

// room is the state of a drive's process. The zero value is that of a drive with no fixed room.
type room struct {
	storage.Room
	failed bool // The last compaction did.
	lost   bool // The next save must write the log anew.

	next  []byte        // The record of the compaction that is under way, or nil.
	from  int64         // What Used was when that began.
	ready time.Duration // When it will have been written.
}

// RoomCounts says what the drives of a run with Size.Room have done.
type RoomCounts struct{ Compacted, Failed, Overran, Lost int }

// takeRoom measures a file that is new to the process.
func (d *drive) takeRoom() {
	d.room = room{}
	if d.machine.World.Setup.Room == 0 {
		return
	}
	if image, valid, _ := raftlog.Decode(d.File); image.Snapshot != nil {
		d.room.Room = storage.Room{CompactBytes: d.machine.World.Setup.Room, Snapshot: int64(len(image.Snapshot.Data)), Used: int64(valid), Tried: int64(valid)}
		d.room.Held = max(d.room.Wanted(), d.room.Used)
	}
}

// compactAside begins any compaction that is due, and returns the writes that the save must wait for.
func (d *drive) compactAside(writes []raftlog.Write) []raftlog.Write {
	r, w := &d.room, d.machine.World
	begin := func(compaction raftlog.Write, err error) {
		if r.next == nil && err == nil {
			r.next, r.from, r.Tried, r.ready = raftlog.Encode(compaction), r.Used, r.Used, w.now+w.Between(w.Setup.Sync, 2*time.Second)
		}
	}
	switch {
	case r.Held == 0:
	case writes[0].Compacts:
		begin(writes[0], nil)
		return writes[1:]
	case r.next == nil && r.Low(r.failed) && raftlog.Sum(writes...).Snapshot == nil:
		begin(d.machine.Member().Compaction())
	}
	return writes
}

// keepRoom follows each save that has been written. It may put a new file in place of the one that the save has appended to.
func (d *drive) keepRoom(s *save) {
	r, w := &d.room, d.machine.World
	if s.replaces || r.Held == 0 {
		d.takeRoom()
		return
	}
	r.Used = int64(len(d.File) - d.padding)
	switch {
	case r.lost || w.Chance(lostAtSave):
		w.rooms.Lost++
		d.rewrite(s)
	case r.Used > r.Held:
		w.rooms.Overran++
		d.rewrite(s)
	case r.next == nil || w.now < r.ready || s.Padding > 0:
	case w.Chance(compactionFails):
		w.rooms.Failed++
		r.next, r.failed = nil, true
	default:
		w.rooms.Compacted++
		d.swapFile(slices.Concat(r.next, d.File[r.from:r.Used]), 0)
	}
}

func (d *drive) rewrite(s *save) {
	if saved, err := d.machine.Member().Compaction(); err == nil {
		d.swapFile(raftlog.Encode(raftlog.Sum(saved, s.sum)), s.Padding)
	}
}

// swapFile replaces the drive's file, and demands that a member would start alike from either.
func (d *drive) swapFile(file []byte, padding int) {
	old, _, _ := raftlog.Decode(d.File)
	next, _, err := raftlog.Decode(file)
	was, is := old.HardState, next.HardState
	if err != nil || LastOf(next) != LastOf(old) || is.GetTerm() != was.GetTerm() || is.GetVote() != was.GetVote() || is.GetCommit() < was.GetCommit() {
		d.machine.World.Failf("damaged disk: %v replaces a log up to %v (%v) by one up to %v (%v): %v", d.machine, LastOf(old), was, LastOf(next), is, err)
	} else if !bytes.Equal(d.Catalog().Snapshot(), (&drive{File: file}).Catalog().Snapshot()) {
		d.machine.World.Failf("damaged disk: %v replaces its log by one that leads to another catalog", d.machine)
	}
	d.File, d.padding = file, padding
	d.takeRoom()
}

// checkFile is the check that a member's shell makes between saves.
func (p *Member) checkFile() {
	if d := p.machine.Drive; d.room.Held > 0 && d.Saving == nil && (d.room.lost || p.machine.World.Chance(lostAtTick)) {
		d.room.lost = true
		p.SaveAgain()
	}
}
