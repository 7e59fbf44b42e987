package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"syscall"

	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// A member takes its room beforehand, so that a volume which others fill fails none of its saves. The log's records are followed by
// zeros, which later records overwrite. A spare file is as large, and each new snapshot is written there. The two then swap names.
//
// The disk alone keeps the log within that room. It begins a compaction when the room runs low, and makes one at once if a record
// does not fit. No failure frees a block that either file has held, since another program would take it.
//
// On XFS a plain copy shares every block that has been written, and to overwrite one then takes a new block. The volume may be full
// before the member has noticed. So it keeps two reserves there, which are never written and so never shared. One takes the place of
// a shared spare. A shared log moves to the spare once it must, and the other reserve takes its place in turn.
//
// Room that cannot be had is no error. The files then grow as they are written, and only such a write can fail. The member tells the
// store's leader how much room it has, and that refuses the commands for which it is too little.

var reserveNames = []string{"raft.log.reserve-1", "raft.log.reserve-2"}

// KeepRoom takes back the room that others have taken, and takes more as the catalog grows. It returns about the largest that a
// snapshot and its log could become, or zero if it cannot tell. Call it regularly, once Check has succeeded.
func (d *Disk) KeepRoom(catalogBytes int) int {
	d.roomAhead = int64(storage.RoomAhead(catalogBytes))
	if d.file == nil || d.readOnly || d.dirty {
		return 0
	}
	volume, err := durable.VolumeOf(d.dir)
	if err != nil {
		return 0
	}
	if !holds(d.path(logName), max(d.file.Held, d.roomAhead)) && d.check() == nil {
		_ = durable.Allocate(d.file.File, max(d.file.Held, d.roomAhead))
		_ = d.file.noteOwnChange()
	}
	if d.compaction == nil && !d.holdsSpares(volume) {
		d.keepSpare()
	}
	held := min(blocksOf(d.path(logName)), blocksOf(d.path(spareName)))
	if d.shortOfRoom { // A quota may forbid what the volume would allow.
		volume.Free = 0
	}
	return int(min(max(held+volume.Free/int64(2+len(reserves(volume))), 1), math.MaxInt32))
}

// wanted returns the length that the spare file and the reserves should have.
func (d *Disk) wanted() int64 { return max(d.file.Wanted(), d.roomAhead) }

func reserves(volume durable.Volume) []string {
	if volume.CopiesShare {
		return reserveNames
	}
	return nil
}

func (d *Disk) holdsSpares(volume durable.Volume) bool {
	lacks := func(name string) bool { return !holds(d.path(name), d.wanted()) }
	return !d.shortOfRoom && !lacks(spareName) && !isShared(d.path(spareName)) && !slices.ContainsFunc(reserves(volume), lacks)
}

func holds(path string, size int64) bool { return blocksOf(path) >= size }

// blocksOf returns how many of a file's bytes have blocks. A copy that was put back may have holes where the file had zeros.
func blocksOf(path string) int64 {
	info, err := os.Lstat(path)
	if err != nil {
		return 0
	}
	return min(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*512)
}

// isShared reports whether a file's blocks are a copy's too, or it has a second name.
func isShared(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink > 1 || durable.SharesBlocks(file)
}

// replaceSharedSpare gives up a spare file that is not this member's alone, for a reserve if there is one.
func (d *Disk) replaceSharedSpare() {
	if !isShared(d.path(spareName)) {
		return
	}
	for _, name := range reserveNames {
		if holds(d.path(name), 1) && !isShared(d.path(name)) && os.Rename(d.path(name), d.path(spareName)) == nil {
			return
		}
	}
	_ = os.Remove(d.path(spareName))
}

// keepReserves gives the reserves their room, on a volume that needs them. Like the spare, one that is shared is made anew.
func (d *Disk) keepReserves() {
	volume, _ := durable.VolumeOf(d.dir)
	var failure error
	for _, name := range reserves(volume) {
		if isShared(d.path(name)) {
			_ = os.Remove(d.path(name))
		}
		file, err := os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
		if err == nil {
			err = errors.Join(durable.Allocate(file, d.wanted()), file.Close())
		}
		failure = cmp.Or(failure, err)
	}
	if failure != nil && !d.lacksReserves {
		d.log.Warn("cannot keep room in reserve, so a copy of the data directory could make saves fail; make room on the volume", "error", failure)
	}
	d.lacksReserves = failure != nil
}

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
	d.replaceSharedSpare()
	spare, err := d.openSpare()
	if err != nil {
		return 0
	}
	defer spare.Close()
	defer d.keepReserves()
	err = durable.Allocate(spare.File, d.wanted())
	_ = spare.noteOwnChange()
	short := err != nil && !errors.Is(err, errors.ErrUnsupported) && !holds(d.path(spareName), d.wanted()*7/8)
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
		had = max(had, d.wanted())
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
	//plant:unsynced-log-name,sync-before-rename value = error(nil)
	err := durable.SyncDir(d.dir)
	d.dirty = err != nil
	if err == nil {
		d.keepSpare()
	}
	return err
}
