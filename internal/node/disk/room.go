package disk

import (
	"os"

	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// A member takes its room beforehand, so that a disk which others fill fails none of its saves. The log's records are followed by
// zeros, which later records overwrite. A spare file is as large, and each new snapshot is written there. The two then swap names.
//
// Room that cannot be had is no error. The files then grow as they are written, and only such a write can fail.

var zeros [256 << 10]byte

// roomFor returns the size of a file that holds a snapshot, and all that may follow until the next has been written.
func roomFor(snapshotBytes int) int64 {
	return int64(snapshotBytes + storage.MaxGrowth(snapshotBytes)*3/2)
}

// pad makes a file end in zeros, from one offset to another or as far as there is room. They are written, and not only allocated,
// so that a sync of the records that replace them has no metadata to save. With each piece written it calls paced.
func pad(file *os.File, from, to int64, paced func(written int) error) error {
	for from < to {
		piece := zeros[:min(to-from, int64(len(zeros)))]
		if _, err := file.WriteAt(piece, from); err != nil {
			break
		}
		from += int64(len(piece))
		if err := paced(len(piece)); err != nil {
			return err
		}
	}
	return file.Truncate(from) // A spare file may hold an earlier log's records beyond.
}

func unpaced(int) error { return nil }

func (d *Disk) openSpare() (*os.File, error) {
	return os.OpenFile(d.path(spareName), os.O_RDWR|os.O_CREATE, 0o600)
}

// keepSpare gives the spare file the log's room. It takes away any more that a failed write has left, which the log may need.
func (d *Disk) keepSpare() {
	spare, err := d.openSpare()
	if err != nil {
		return
	}
	defer spare.Close()
	_ = spare.Truncate(d.room)
	_ = durable.Allocate(spare, d.room)
}

// swap makes the spare file the log, and the log the spare. The file must be synced, and holds size bytes of records.
func (d *Disk) swap(spare *os.File, size, room int64) error {
	_ = os.Link(d.path(logName), d.path(formerName)) // Without this name, the log's room is freed and must be taken again.
	if err := os.Rename(d.path(spareName), d.path(logName)); err != nil {
		spare.Close()
		return err
	}
	if d.file != nil {
		d.file.Close()
	}
	d.file, d.size, d.room = spare, size, room
	// Until this sync, a power cut could bring the former log back. So nothing may overwrite it, and no save may count.
	err := durable.SyncDir(d.dir)
	d.dirty = err != nil
	if err == nil {
		_ = os.Rename(d.path(formerName), d.path(spareName))
		d.keepSpare()
	}
	return err
}

// dropSecondNames tidies up after a crash in the middle of a swap. Where a rename is not atomic, that can leave the log with the
// spare's name too, and the next snapshot would overwrite it.
func (d *Disk) dropSecondNames() {
	_ = os.Remove(d.path(formerName))
	log, _ := os.Stat(d.path(logName))
	spare, _ := os.Stat(d.path(spareName))
	if os.SameFile(log, spare) {
		_ = os.Remove(d.path(spareName))
	}
}
