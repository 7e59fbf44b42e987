package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// A write and a sync succeed on a file that has been deleted, replaced or hidden by a mount, and on one that has been overwritten.
// So a save counts only if a member that started now would read it back: the directory is locked, the log's name leads to the
// open file, and that is as this process left it. Otherwise the log is written anew from memory, where the name now leads.

var errMoved = errors.New("it has been deleted, moved or replaced")

// Check returns an error if a member that started now would not find all that has been saved. The next Save then mends that, or
// fails. Call Check regularly, whether or not there are saves: each call also reads back another piece of the log.
func (d *Disk) Check() error {
	if d.file == nil {
		return nil
	}
	if err := d.file.verifyNextPiece(); err != nil {
		return err
	}
	return d.check()
}

func (d *Disk) check() error {
	if !d.lock.holds(d.dir) {
		return errMoved
	}
	if err := d.checkName(); err != nil || d.file == nil {
		return err
	}
	return d.file.verify()
}

// checkName returns nil if the log's name leads to the open file, or to nothing while the disk is empty.
func (d *Disk) checkName() error {
	if d.file != nil && isAt(d.file.File, d.path(logName)) || d.file == nil && d.nothingToKeep() {
		return nil
	}
	return errMoved
}

// checkSpare returns nil if a new log may take the log's name.
func (d *Disk) checkSpare(spare *logFile) error {
	if !d.lock.holds(d.dir) || !isAt(spare.File, d.path(spareName)) {
		return fmt.Errorf("%s: %w", d.path(spareName), errMoved)
	}
	return spare.verify()
}

// nothingToKeep reports whether the log's name leads to no data, or to a file that has been kept already.
func (d *Disk) nothingToKeep() bool {
	found, err := os.Lstat(d.path(logName))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	kept, _ := os.Lstat(d.kept)
	return found.Mode().IsRegular() && found.Size() == 0 || os.SameFile(found, kept)
}

// replaceable returns the sound log that has the log's name, if any, or why that must stay there.
func (d *Disk) replaceable() (raftlog.Image, error) {
	data, _ := os.ReadFile(d.path(logName))
	found, _, err := raftlog.Decode(data)
	switch {
	case errors.Is(err, raftlog.ErrVersion):
		return found, err
	case found.Snapshot == nil:
		return found, nil
	}
	return found, d.MayReplace(found)
}

// keepFound keeps what has taken the log's place, before w replaces it. As a rule that is the log itself, damaged or older.
func (d *Disk) keepFound(w raftlog.Write) error {
	found, err := d.replaceable()
	if err != nil {
		return err
	}
	keeping := max(w.SetsAside, raftlog.KeptWhileRoom)
	// Within an era a later log has all that an earlier one has committed.
	theirs, ours := storage.LastOf(found), storage.LastOf(raftlog.Image(w))
	if found.Snapshot != nil && (ids.EraOf(theirs.Term) != ids.EraOf(ours.Term) || ours.Before(theirs)) {
		keeping = raftlog.KeptForGood
	}
	return d.keep(keeping, "something else has put in this member's place, or changed")
}

// keep saves whatever has the log's name from being replaced, since it may be the only copy of something. It goes to a new
// directory, which `tso backup --from-data` can read.
func (d *Disk) keep(keeping raftlog.Keeping, why string) error {
	if !d.nothingToKeep() {
		dir, say := d.path(keptPrefix+timeInName()), d.log.Error
		if keeping == raftlog.KeptWhileRoom {
			dir, say = dir+unsureSuffix, d.log.Warn
		}
		switch err := os.Mkdir(dir, 0o700); {
		case lacksRoom(err) && keeping == raftlog.KeptWhileRoom:
			say("the volume has no room to keep a log that " + why)
			return nil
		case err != nil:
			return err
		}
		path := filepath.Join(dir, logName)
		if os.Link(d.path(logName), path) != nil { // With a link, no crash leaves the directory without a log.
			if err := os.Rename(d.path(logName), path); err != nil {
				return errors.Join(err, os.Remove(dir))
			}
		}
		d.kept, d.keptUnsynced = path, true
		say("keeping a log that "+why+"; read it with `tso backup FILE --from-data DIRECTORY`, and delete it once it is not needed",
			"directory", dir)
	}
	if !d.keptUnsynced {
		return nil
	}
	err := errors.Join(durable.SyncDir(filepath.Dir(d.kept)), durable.SyncDir(d.dir))
	if errors.Is(err, fs.ErrNotExist) { // It has been deleted since.
		err = nil
	}
	d.keptUnsynced = err != nil
	return err
}

func timeInName() string { return time.Now().UTC().Format("20060102-150405.000000") }
