package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/ledgerline/tso/internal/base/durable"
)

// A member takes its room beforehand, so that a volume which others fill fails none of its saves. The log's records are followed by
// zeros, which later records overwrite. A spare file is as large, and each new snapshot is written there. The two then swap names.
//
// The disk alone keeps the log within that room. It begins a compaction when the room runs low, and makes one at once if a record
// does not fit. No failure frees a block that either file has held, since another program would take it.
//
// Room that cannot be had is no error. The files then grow as they are written, and only such a write can fail.

// openSpare opens the spare file, for a new log.
func (d *Disk) openSpare() (*logFile, error) {
	// A file with a second name is not ours to overwrite: it is a log that has been kept, or someone's copy. Where a rename is not
	// atomic, a crash can also leave the log itself with the spare's name.
	path := d.path(spareName)
	if info, err := os.Lstat(path); err == nil && (!info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Nlink > 1) {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	spare := &logFile{File: file}
	if err := spare.noteOwnChange(); err != nil {
		file.Close()
		return nil, err
	}
	return spare, nil
}

// keepSpare gives the spare file the log's room, and returns its length. The directory must have been synced since the last swap.
func (d *Disk) keepSpare() int64 {
	if _, err := os.Lstat(d.path(spareName)); err != nil {
		_ = os.Rename(d.path(formerName), d.path(spareName))
	}
	_ = os.Remove(d.path(formerName))
	spare, err := d.openSpare()
	if err != nil {
		return 0
	}
	defer spare.Close()
	err = durable.Allocate(spare.File, d.file.Wanted())
	_ = spare.noteOwnChange()
	short := err != nil && !errors.Is(err, errors.ErrUnsupported) && spare.Held < d.file.Wanted()*7/8
	if short && !d.shortOfRoom {
		d.log.Warn("cannot take this member's room beforehand, so its saves may fail; make room on the volume", "error", err)
	}
	d.shortOfRoom = short
	return spare.Held
}

// takeSpare is openSpare, but first gives the spare all the room that can be had. If the volume has no other, a damaged log yields
// its own, or one that is raftlog.KeptWhileRoom: the member has a sound log by now. See keepSpare for when to call it.
func (d *Disk) takeSpare() (*logFile, error) {
	if d.file == nil {
		return d.openSpare()
	}
	held := d.keepSpare()
	unsure, _ := fs.Glob(os.DirFS(d.dir), keptPrefix+"*"+unsureSuffix+"/"+logName)
	for _, name := range append([]string{damagedName}, unsure...) {
		aside, err := os.Lstat(d.path(name))
		if err != nil || !d.shortOfRoom || aside.Size() <= held || aside.Sys().(*syscall.Stat_t).Nlink > 1 {
			continue
		}
		if os.Rename(d.path(name), d.path(spareName)) == nil {
			d.log.Warn("the volume is full, so a log that was set aside gives up its room", "file", d.path(name))
			held = d.keepSpare()
		}
	}
	return d.openSpare()
}

// dropSpare closes a spare file that is not to become the log. It takes away what a failed write has added to the length that the
// file had, beyond the log's room, since the log may need that.
func (d *Disk) dropSpare(spare *logFile, had int64) {
	spare.Close()
	if !d.lock.holds(d.dir) {
		return
	}
	spare, err := d.openSpare()
	if err != nil {
		return
	}
	defer spare.Close()
	if d.file != nil {
		had = max(had, d.file.Wanted())
	}
	if spare.Held > had {
		_ = spare.Truncate(had)
	}
}

// swap makes the spare file the log, and the log the spare. The file must be synced.
func (d *Disk) swap(spare *logFile) error {
	if d.original {
		d.MarkOriginal() // The spare may be a new file.
	}
	_ = os.Remove(d.path(formerName))
	_ = os.Link(d.path(logName), d.path(formerName)) // Without this name, the log's room is freed and must be taken again.
	if err := os.Rename(d.path(spareName), d.path(logName)); err != nil {
		spare.Close()
		return err
	}
	if d.file != nil {
		d.file.Close()
	}
	d.file, d.readOnly, d.compactionFailed, spare.Tried = spare, false, false, spare.Used
	// Until this sync, a power cut could bring the former log back. So nothing may overwrite it, and no save may count.
	err := durable.SyncDir(d.dir)
	d.dirty = err != nil
	if err == nil {
		d.keepSpare()
	}
	return err
}
