package disk

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/core/raftlog"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open opens dir, and checks what it holds.
func open(t *testing.T, dir, want string) *Disk {
	t.Helper()
	d, image, err := Open(dir, quiet)
	must(t, err)
	t.Cleanup(func() { d.Close() })
	if got := describe(image); got != want {
		t.Fatalf("the disk holds %s; want %s", got, want)
	}
	return d
}

func restart(t *testing.T, d *Disk, want string) *Disk {
	t.Helper()
	must(t, d.Close())
	return open(t, d.dir, want)
}

func plant(t *testing.T, dir string, file []byte) string {
	t.Helper()
	must(t, os.WriteFile(filepath.Join(dir, logName), file, 0o600))
	return dir
}

// wantLog demands that the log holds some records, and after them only zeros.
func wantLog(t *testing.T, d *Disk, want []byte) {
	t.Helper()
	wantFile(t, d.dir, logName, append(want, make([]byte, int(d.file.Wanted())-len(want))...))
}

func wantFile(t *testing.T, dir, name string, want []byte) {
	t.Helper()
	if got, err := os.ReadFile(filepath.Join(dir, name)); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s holds %.500q, %v; want %.500q", name, got, err, want)
	}
}

func TestSavedWritesSurviveARestartHoweverTheyWereBatched(t *testing.T) {
	for split := range len(earlierWrites) + 1 {
		d := open(t, filepath.Join(t.TempDir(), "new", "member"), "empty")
		must(t, d.Save(earlierWrites[:split]...))
		must(t, d.Save(earlierWrites[split:]...))
		restart(t, d, ending)
	}
}

func TestASnapshotReplacesTheLogButKeepsTheVote(t *testing.T) {
	d := open(t, plant(t, t.TempDir(), fileOf(earlierWrites...)), ending)
	must(t, d.Save(raftlog.Write{Snapshot: snapshot(20, 2)}))
	head, data := raftlog.EncodeApart(raftlog.Write{Snapshot: snapshot(20, 2), HardState: state(2, 3, 6)})
	wantLog(t, d, append(head, data...))
	must(t, d.Save(raftlog.Write{Entries: entries(21, 2)}))
	restart(t, d, "catalog@20/2 21/2 term=2 vote=3 commit=20")
}

func TestATornTailIsCutOffAndTheLogGoesOn(t *testing.T) {
	file := fileOf(earlierWrites...)
	d := open(t, plant(t, t.TempDir(), file[:len(file)-1]), beforeEnding)
	wantLog(t, d, fileOf(earlierWrites[:3]...))
	must(t, d.Save(earlierWrites[3]))
	restart(t, d, ending)
}

func TestOnlyTheLatestDamagedLogIsKept(t *testing.T) {
	dir := t.TempDir()
	for _, at := range []int{raftlog.VersionAt + 3, raftlog.HeaderBytes + 1} {
		file := fileOf(earlierWrites...)
		file[at] ^= 2
		d := open(t, plant(t, dir, file), "empty")
		wantFile(t, dir, damagedName, file)
		must(t, d.Save(earlierWrites...))
		must(t, restart(t, d, ending).Close())
	}
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	newer := raftlog.Encode(earlierWrites[1])
	raftlog.WriteHeader(newer, raftlog.Version+1)
	for _, file := range [][]byte{newer, append(raftlog.Encode(earlierWrites[0]), newer...)} {
		dir := plant(t, t.TempDir(), file)
		if _, _, err := Open(dir, quiet); !errors.Is(err, raftlog.ErrVersion) {
			t.Fatalf("Open = %v; want %v", err, raftlog.ErrVersion)
		}
		wantFile(t, dir, logName, file)
	}
}

func TestADirectoryInUseIsRefused(t *testing.T) {
	d := open(t, t.TempDir(), "empty")
	if _, _, err := Open(d.dir, quiet); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("a second Open = %v; want to hear that the directory is in use", err)
	}
	restart(t, d, "empty")
}

// whileFull has the kernel fail any write beyond size bytes, part-way through, as a full disk does.
func whileFull(t *testing.T, size int64, write func() error) error {
	t.Helper()
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(size), Max: usual.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)) }()
	return write()
}

func TestAFullDiskLosesNothingAndTheSaveCanBeRepeated(t *testing.T) {
	const room = 1 << 20 // The limit binds the whole process, so leave enough for the test runner's own files.
	large := entries(8, 2)
	large[0].Data = make([]byte, 2*room)
	for want, w := range map[string]raftlog.Write{
		"catalog@5/1 6/1 7/2 8/2 term=2 vote=3 commit=6": {Entries: large},
		"catalog@7/2 8/2 term=2 vote=3 commit=7":         {Snapshot: snapshot(7, 2), Entries: large},
	} {
		d := open(t, plant(t, t.TempDir(), fileOf(earlierWrites...)), ending)
		for _, crash := range []bool{true, false, false} {
			if err := whileFull(t, room, func() error { return d.Save(w) }); !errors.Is(err, syscall.EFBIG) {
				t.Fatalf("Save on a full disk = %v; want %v", err, syscall.EFBIG)
			}
			if crash {
				d = restart(t, d, ending)
			}
		}
		must(t, d.Save(w))
		restart(t, d, want)
	}
}

// The failed save leaves part of its record in the file. The record's data is not zeros, because a gap in a file
// reads as zeros and would then look like the rest of the record.
func TestASaveAfterAFullDiskLeavesNoGapInTheLog(t *testing.T) {
	const room = 1 << 20
	large := entries(8, 2)
	large[0].Data = bytes.Repeat([]byte{0xEE}, 2*room)
	d := open(t, plant(t, t.TempDir(), fileOf(earlierWrites...)), ending)
	if err := whileFull(t, room, func() error { return d.Save(raftlog.Write{Entries: large}) }); err == nil {
		t.Fatal("Save succeeded on a full disk")
	}

	must(t, d.Save(raftlog.Write{Entries: entries(8, 2)}))
	restart(t, d, "catalog@5/1 6/1 7/2 8/2 term=2 vote=3 commit=6")
}

func TestPaddingKeepsRoomForLaterSaves(t *testing.T) {
	const room = 1 << 20
	large := entries(8, 2)
	large[0].Data = bytes.Repeat([]byte{0xEE}, room/2)
	d := open(t, plant(t, t.TempDir(), fileOf(earlierWrites...)), ending)
	must(t, d.Save(raftlog.Write{HardState: state(2, 3, 6), Padding: room}))
	padded, err := d.file.Stat()
	must(t, err)
	must(t, whileFull(t, padded.Size(), func() error { return d.Save(raftlog.Write{Entries: large}) }))
	d = restart(t, d, "catalog@5/1 6/1 7/2 8/2 term=2 vote=3 commit=6")

	must(t, d.Save(raftlog.Write{Snapshot: snapshot(20, 2), Padding: room}))
	must(t, d.Save(raftlog.Write{Entries: entries(21, 2)}))
	restart(t, d, "catalog@20/2 21/2 term=2 vote=3 commit=20")
}
