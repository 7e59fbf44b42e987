package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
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
	for _, next := range []string{string(fileAt(1, 1, 1)), string(fileAt(1, 1, 2))} {
		m.BeforeSync = func() error {
			wantDurable(old, next)
			return nil
		}
		if err := save(path, []byte(next)); err != nil {
			t.Fatal(err)
		}
		wantDurable(next)
		old = next
	}
}

func TestAFullDiskFailsTheBackupAndLeavesTheOldOne(t *testing.T) {
	const room = 1 << 20 // The limit binds the whole process, so leave enough for the test runner's own files.
	path := filepath.Join(t.TempDir(), "tso.backup")
	old := fileAt(1, 1, 1)
	large := Encode(&catalog.Backup{Cluster: 1, Term: 1, Revision: 2, Peers: []ids.Address{ids.Address(strings.Repeat("a", 2*room))}})
	var usual syscall.Rlimit
	if err := errors.Join(save(path, old), syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual)); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: room, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)

	if err := save(path, large); !errors.Is(err, syscall.EFBIG) {
		t.Errorf("Save on a full disk = %v; want %v", err, syscall.EFBIG)
	}
	if got, err := os.ReadFile(path); !slices.Equal(got, old) {
		t.Errorf("the file holds %d bytes, %v; want the old backup", len(got), err)
	}
}
