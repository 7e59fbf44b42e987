package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/lab/faulty"
)

func TestAPowerCutLeavesTheOldBackupOrTheNew(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	path := filepath.Join(m.Disk(), "tso.backup")
	wantDurable := func(wanted ...string) {
		for _, loss := range faulty.Losses {
			files, err := m.Survivors(loss)
			if got := string(files[path]); err != nil || !slices.Contains(wanted, got) {
				t.Fatalf("after losing %s, the file would hold %q, %v; want one of %q", loss, got, err, wanted)
			}
		}
	}
	old := ""
	for _, next := range []string{"first", "second"} {
		m.BeforeSync = func() error {
			wantDurable(old, next)
			return nil
		}
		if err := Save(path, []byte(next)); err != nil {
			t.Fatal(err)
		}
		wantDurable(next)
		old = next
	}
}

func TestAFullDiskFailsTheBackupAndLeavesTheOldOne(t *testing.T) {
	const room = 1 << 20 // The limit binds the whole process, so leave enough for the test runner's own files.
	path := filepath.Join(t.TempDir(), "tso.backup")
	var usual syscall.Rlimit
	if err := errors.Join(Save(path, []byte("old")), syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual)); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: room, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)

	if err := Save(path, make([]byte, 2*room)); !errors.Is(err, syscall.EFBIG) {
		t.Errorf("Save on a full disk = %v; want %v", err, syscall.EFBIG)
	}
	if got, err := os.ReadFile(path); string(got) != "old" {
		t.Errorf("the file holds %d bytes, %v; want the old backup", len(got), err)
	}
}
