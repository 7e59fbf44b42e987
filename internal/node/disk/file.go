package disk

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// pieceBytes is how much of a file one checksum covers, and how much is written between two syncs in the background. A file
// system may make the log's own sync wait for all of that.
const pieceBytes = 1 << 20

var (
	zeros      [pieceBytes]byte
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errChanged = errors.New("something else has changed it")
)

// logFile is a log, or a file that is to become one, with enough of a memory of its records to tell whether it still has them.
type logFile struct {
	*os.File
	storage.Room

	sums     []uint32  // Of each piece of the records.
	header   []byte    // The header of a recent record.
	headerAt int64     // Where that is.
	torn     int64     // How many bytes after the records a failed write may have left.
	modified time.Time // The file's time, as this process left it.
	inspect  int       // The piece that is read back next.
	buffer   []byte    // For read.
}

// add adds bytes to the records, without a sync. A file that fails it is of no more use.
func (f *logFile) add(data []byte) error {
	_, err := f.WriteAt(data, f.Used)
	f.remember(data)
	return err
}

// append adds a record, and syncs it. After an error, the record must be erased before the next.
func (f *logFile) append(record []byte, padding int) error {
	f.torn = int64(len(record) - padding)
	_, err := f.WriteAt(record, f.Used)
	if err := errors.Join(err, f.noteOwnChange()); err != nil {
		//plant:torn-append before f.Used += f.torn
		return err
	}
	//plant:unsynced-write value = error(nil)
	//plant:failed-sync-saves cond = false
	if err := durable.SyncData(f.File); err != nil {
		return err
	}
	f.headerAt, f.header = f.Used, bytes.Clone(record[:raftlog.HeaderBytes])
	f.remember(record[:f.torn])
	f.torn = 0
	return nil
}

// remember takes note of bytes that the file now has after its earlier records.
func (f *logFile) remember(data []byte) {
	for len(data) > 0 {
		if f.Used%pieceBytes == 0 {
			f.sums = append(f.sums, 0)
		}
		n, sum := min(int64(len(data)), pieceBytes-f.Used%pieceBytes), &f.sums[len(f.sums)-1]
		*sum, data, f.Used = crc32.Update(*sum, castagnoli, data[:n]), data[n:], f.Used+n
	}
}

func (f *logFile) noteOwnChange() error {
	info, err := f.Stat()
	if err == nil {
		f.modified, f.Held = info.ModTime(), info.Size()
	}
	return err
}

// verify returns errChanged if the file is not as this process left it. It reads the whole file only if its time or length has
// changed. A write of this process's can hide such a change, so it also reads the last record's header, which an old copy lacks.
func (f *logFile) verify() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Mode()&0o444 == 0 { // An open file can still be read, but nobody could open it again.
		return errChanged
	}
	if !info.ModTime().Equal(f.modified) || info.Size() != f.Held {
		for piece := range pieces(max(info.Size(), f.Used)) {
			if err := f.verifyPiece(piece); err != nil {
				return err
			}
		}
		f.modified, f.Held = info.ModTime(), info.Size()
	}
	found, err := f.read(f.headerAt, int64(len(f.header)))
	if err == nil && (f.Held < f.Used || !bytes.Equal(found, f.header)) {
		return errChanged
	}
	return err
}

// verifyNextPiece goes round the file, to find the changes that verify has missed.
func (f *logFile) verifyNextPiece() error {
	f.inspect++
	err := f.verifyPiece(f.inspect % pieces(max(f.Held, f.Used)))
	if err != nil {
		f.modified = time.Time{} // So that verify finds it too.
	}
	return err
}

func (f *logFile) verifyPiece(piece int) error {
	from := int64(piece) * pieceBytes
	data, err := f.read(from, pieceBytes)
	if err != nil {
		return err
	}
	upTo := func(end int64) int64 { return max(min(end-from, int64(len(data))), 0) }
	records, rest := data[:upTo(f.Used)], data[upTo(f.Used+f.torn):]
	if piece < len(f.sums) && crc32.Checksum(records, castagnoli) != f.sums[piece] || !bytes.Equal(rest, zeros[:len(rest)]) {
		return errChanged
	}
	return nil
}

func pieces(length int64) int { return int((length + pieceBytes - 1) / pieceBytes) }

// read returns some bytes, or as many of them as the file has. They are valid until the next call.
func (f *logFile) read(from, length int64) ([]byte, error) {
	f.buffer = slices.Grow(f.buffer, int(length))
	data := f.buffer[:length]
	n, err := f.ReadAt(data, from)
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}

// eraseTorn overwrites what a failed write has left with zeros. If it cannot write, it punches a hole there. To cut the file
// off would give all its room away.
func (f *logFile) eraseTorn() error {
	left, err := f.read(f.Used, f.torn)
	if err != nil {
		return err
	}
	length := int64(len(bytes.TrimRight(left, "\x00")))
	err = f.zero(f.Used, f.Used+length, unpaced)
	if err == nil || durable.PunchHole(f.File, f.Used, length) != nil {
		return err
	}
	_ = durable.Allocate(f.File, f.Used+length)
	return nil
}

// zero overwrites a part of the file. Where that would take room which the volume lacks, as in a hole, the file ends instead.
// With each piece written it calls paced.
func (f *logFile) zero(from, to int64, paced func(written int) error) error {
	for from < to {
		piece := zeros[:min(to-from, pieceBytes/4)]
		//plant:dirty-spare arg1 = nil
		_, err := f.WriteAt(piece, from)
		if lacksRoom(err) {
			return f.Truncate(from)
		}
		if err := errors.Join(err, paced(len(piece))); err != nil {
			return err
		}
		from += int64(len(piece))
	}
	return nil
}

// extend adds zeros until the file has the room that it wants, or the volume has no more. They are written, and not only
// allocated, so that a sync of the records that replace them has no metadata to save.
func (f *logFile) extend(paced func(written int) error) error {
	if err := f.noteOwnChange(); err != nil {
		return err
	}
	for from := f.Held; from < f.Wanted(); {
		n, err := f.WriteAt(zeros[:min(f.Wanted()-from, pieceBytes/4)], from)
		if err != nil {
			break
		}
		if err := paced(n); err != nil {
			return err
		}
		from += int64(n)
	}
	return f.noteOwnChange()
}

// fill makes a spare file a log that holds only w, and syncs it. The file may hold an earlier log's records, and is Held long.
func (f *logFile) fill(w raftlog.Write, paced func(written int) error) error {
	head, data := raftlog.EncodeApart(w)
	f.Snapshot, f.header = int64(len(data)), bytes.Clone(head[:raftlog.HeaderBytes])
	for _, part := range [][]byte{head, data} {
		for piece := range slices.Chunk(part, pieceBytes) {
			if err := errors.Join(f.add(piece), paced(len(piece))); err != nil {
				return err
			}
		}
	}
	end := f.Held
	if end > 2*f.Wanted() { // The catalog has shrunk. Nothing else makes a file shorter that has been a log.
		end = max(f.Wanted(), f.Used)
		if err := f.Truncate(end); err != nil {
			return err
		}
	}
	if err := f.zero(f.Used, end, paced); err != nil {
		return err
	}
	if _, err := f.WriteAt(make([]byte, w.Padding), f.Used); err != nil {
		return err
	}
	//plant:unsynced-new-log drop arg2
	return errors.Join(f.extend(paced), durable.SyncData(f.File))
}

func unpaced(int) error { return nil }

func lacksRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
