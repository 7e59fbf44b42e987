package disk

import (
	"errors"

	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

// A snapshot of millions of tenants takes a second to encode and sync, and its member could save no entry meanwhile.
// So a compaction goes to the spare file in the background, while saves go on in the old one.
// A later save copies their records across, and swaps the files. Until then the old file is the log, and lacks nothing.

// compaction is a new file that is being written.
type compaction struct {
	from int64         // The size of the old file when the snapshot was taken. The records after that must be copied.
	had  int64         // The length of the spare file then.
	done chan struct{} // Closed once the fields below may be used.

	file     *logFile
	unsynced int
	err      error
}

// beginCompaction begins to write a snapshot of all that has been saved, unless a compaction is under way.
func (d *Disk) beginCompaction(w raftlog.Write) {
	if d.compaction != nil {
		return
	}
	d.file.Tried = d.file.Used
	spare, err := d.takeSpare()
	if err != nil {
		d.noteFailedCompaction(err)
		return
	}
	c := &compaction{from: d.file.Used, had: spare.Held, done: make(chan struct{}), file: spare}
	d.compaction = c
	go func() {
		defer close(c.done)
		c.err = spare.fill(w, c.syncIfDue)
	}()
}

// compactIfLow begins a compaction if the log's room runs low, or the last one failed.
func (d *Disk) compactIfLow() {
	if d.compaction != nil || !d.file.Low(d.compactionFailed) {
		return
	}
	if w, err := d.Saved(); err == nil {
		d.beginCompaction(w)
	}
}

func (c *compaction) syncIfDue(written int) error {
	c.unsynced += written
	if c.unsynced < pieceBytes {
		return nil
	}
	c.unsynced = 0
	return durable.SyncData(c.file.File)
}

// finishCompaction makes the new file the log, if its snapshot has been written. Both files then hold all that has been saved,
// so a failure loses nothing.
func (d *Disk) finishCompaction() {
	c := d.compaction
	if c == nil {
		return
	}
	select {
	case <-c.done:
	default:
		return
	}
	err := c.err
	if err == nil {
		err = d.takeOver(c)
	}
	if err != nil {
		d.noteFailedCompaction(err)
		d.abandonCompaction()
	}
}

func (d *Disk) takeOver(c *compaction) error {
	if err := c.file.verify(); err != nil {
		return err
	}
	later := make([]byte, d.file.Used-c.from)
	if _, err := d.file.ReadAt(later, c.from); err != nil {
		return err
	}
	if err := errors.Join(c.file.add(later), c.file.noteOwnChange(), durable.SyncData(c.file.File)); err != nil {
		return err
	}
	if err := errors.Join(d.file.verify(), d.checkSpare(c.file), d.checkName()); err != nil {
		return err
	}
	d.compaction = nil
	return d.swap(c.file)
}

func (d *Disk) noteFailedCompaction(err error) {
	d.log.Warn("cannot compact the log; is the disk full? This member will try again later", "error", err)
	d.compactionFailed = true
}

func (d *Disk) abandonCompaction() {
	c := d.compaction
	if c == nil {
		return
	}
	<-c.done
	d.dropSpare(c.file, c.had)
	d.compaction = nil
}
