package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/lab/faulty"
)

// After a failed sync, Linux keeps the record in its cache, never writes it, and lets later syncs succeed. A process that
// starts then must not find the record, or it would append to a file that has a hole on the disk.
func TestRecordWhoseSyncFailedIsNotFoundByTheNextProcess(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	d := open(t, filepath.Join(m.Disk(), "member"), "empty")
	must(t, d.Save(saves[0]))
	saved := d.file.Used
	m.BeforeSync = func() error { return syscall.EIO }
	if d.Save(saves[1]) == nil {
		t.Fatal("the save met a failed sync, and succeeded")
	}
	file, err := os.ReadFile(d.path(logName))
	must(t, err)
	if rest := bytes.TrimRight(file[saved:], "\x00"); len(rest) > 0 {
		t.Errorf("the log has %d bytes that were never synced", len(rest))
	}
	if int64(len(file)) < d.file.Wanted() {
		t.Errorf("the log has given its room away, and is %d bytes long", len(file))
	}
}

// The disk begins to fail between a write and its sync, so the record cannot be overwritten either. Others take whatever room is freed.
func TestRecordThatCannotBeOverwrittenIsErasedWithoutLosingTheRoom(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	d := open(t, filepath.Join(m.Disk(), "member"), "empty")
	must(t, d.Save(saves[0]))
	saved, sound := d.file.Used, d.file.File
	failing, err := os.OpenFile(d.path(logName), os.O_RDWR|os.O_APPEND, 0) // It refuses every WriteAt.
	must(t, err)
	defer failing.Close()
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	m.BeforeSync = func() error {
		d.file.File = failing
		must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(saved), Max: usual.Max}))
		return syscall.EIO
	}
	err = d.Save(saves[1])
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	if err == nil {
		t.Fatal("the save met a failed sync, and succeeded")
	}
	file, err := os.ReadFile(d.path(logName))
	must(t, err)
	if rest := bytes.TrimRight(file[saved:], "\x00"); len(rest) > 0 || int64(len(file)) < d.file.Wanted() {
		t.Errorf("the log is %d bytes long, of which %d were never synced", len(file), len(rest))
	}
	d.file.File, m.BeforeSync = sound, func() error { return nil }
	must(t, d.Save(saves[1]))
}
