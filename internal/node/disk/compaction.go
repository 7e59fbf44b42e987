package disk

import (
	"errors"
	"io"
	"os"
	"slices"

	"github.com/ledgerline/tso/internal/core/raftlog"
)

// A snapshot of millions of tenants takes a second to encode and sync, and its member could save no entry meanwhile.
// So such a snapshot goes to a new file in the background, while saves go on in the old one.
// A later save copies their records across, and renames the file. Until then the old file is the log, and lacks nothing.

// syncBytes is how much of a snapshot is written between syncs. A file system may make the log's own sync wait for all of that.
const syncBytes = 1 << 20

// compaction is a new file that is being written.
type compaction struct {
	from int64         // The size of the old file when the snapshot was taken. The records after that must be copied.
	done chan struct{} // Closed once the fields below are set.

	file *os.File
	size int64
	err  error
}

// compactInBackground takes a large compaction off the front of some writes, and begins it unless another is under way.
func (d *Disk) compactInBackground(writes []raftlog.Write) (rest []raftlog.Write) {
	if len(writes) == 0 || !writes[0].Compacts || writes[0].Data == nil || d.file == nil {
		return writes
	}
	if d.compaction == nil && !d.dirty {
		d.compaction = &compaction{from: d.size, done: make(chan struct{})}
		go d.compaction.write(d.path(nextName), writes[0])
	}
	return writes[1:]
}

func (c *compaction) write(path string, w raftlog.Write) {
	defer close(c.done)
	c.file, c.err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if c.err != nil {
		return
	}
	head, data := raftlog.EncodeApart(w)
	for _, piece := range slices.AppendSeq([][]byte{head}, slices.Chunk(data, syncBytes)) {
		c.err = writeSynced(c.file, piece, c.size)
		if c.err != nil {
			return
		}
		c.size += int64(len(piece))
	}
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
	if err := errors.Join(err, c.file.Sync()); err != nil {
		return err
	}
	if err := os.Rename(c.file.Name(), d.path(logName)); err != nil {
		return err
	}
	go d.file.Close() // That frees the old file's blocks, which may take long.
	// Both files hold all that has been saved. The next save must not count before the rename does, so it syncs the directory first.
	d.file, d.size, d.dirty, d.compaction = c.file, c.size+later, true, nil
	return nil
}

func (d *Disk) abandonCompaction() {
	c := d.compaction
	if c == nil {
		return
	}
	<-c.done
	if c.file != nil {
		c.file.Close()
		os.Remove(c.file.Name())
	}
	d.compaction = nil
}
