package disk

import (
	"errors"
	"io"
	"os"
	"slices"

	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

// A snapshot of millions of tenants takes a second to encode and sync, and its member could save no entry meanwhile.
// So a compaction goes to the spare file in the background, while saves go on in the old one.
// A later save copies their records across, and swaps the files. Until then the old file is the log, and lacks nothing.

// syncBytes is how much of a snapshot is written between syncs. A file system may make the log's own sync wait for all of that.
const syncBytes = 1 << 20

// compaction is a new file that is being written.
type compaction struct {
	from int64         // The size of the old file when the snapshot was taken. The records after that must be copied.
	done chan struct{} // Closed once the fields below are set.

	file       *os.File
	size, room int64
	unsynced   int
	err        error
}

// compactInBackground takes a compaction off the front of some writes, and begins it unless another is under way.
func (d *Disk) compactInBackground(writes []raftlog.Write) (rest []raftlog.Write) {
	if len(writes) == 0 || !writes[0].Compacts || d.size == 0 {
		return writes
	}
	if d.compaction == nil && !d.dirty {
		d.compaction = &compaction{from: d.size, done: make(chan struct{})}
		go d.compaction.write(d.openSpare, writes[0])
	}
	return writes[1:]
}

func (c *compaction) write(open func() (*os.File, error), w raftlog.Write) {
	defer close(c.done)
	c.file, c.err = open()
	if c.err == nil {
		c.err = c.fill(w)
	}
}

func (c *compaction) fill(w raftlog.Write) error {
	head, data := raftlog.EncodeApart(w)
	c.size, c.room = int64(len(head)+len(data)), roomFor(len(data))
	for _, piece := range slices.AppendSeq([][]byte{head}, slices.Chunk(data, syncBytes)) {
		_, err := c.file.Write(piece)
		if err := errors.Join(err, c.syncIfDue(len(piece))); err != nil {
			return err
		}
	}
	return errors.Join(pad(c.file, c.size, c.room, c.syncIfDue), durable.SyncData(c.file))
}

func (c *compaction) syncIfDue(written int) error {
	c.unsynced += written
	if c.unsynced < syncBytes {
		return nil
	}
	c.unsynced = 0
	return durable.SyncData(c.file)
}

// finishCompaction makes the new file the log, if its snapshot has been written. A failure costs only space until the next compaction.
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
		d.log.Warn("cannot compact the log; is the disk full? This member will try again later", "error", err)
		d.abandonCompaction()
	}
}

func (d *Disk) takeOver(c *compaction) error {
	later, err := io.Copy(io.NewOffsetWriter(c.file, c.size), io.NewSectionReader(d.file, c.from, d.size-c.from))
	if err := errors.Join(err, durable.SyncData(c.file)); err != nil {
		return err
	}
	d.compaction = nil
	return d.swap(c.file, c.size+later, c.room) // Both files hold all that has been saved.
}

func (d *Disk) abandonCompaction() {
	c := d.compaction
	if c == nil {
		return
	}
	<-c.done
	if c.file != nil {
		c.file.Close()
		d.keepSpare()
	}
	d.compaction = nil
}
