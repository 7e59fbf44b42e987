package backup

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

// Of another machine's locks, a network file system shows only those on regular files. That machine saves a later backup.
func TestSaveWaitsForAnotherMachinesLock(t *testing.T) {
	dir, later := t.TempDir(), fileAt(1, 5, 51)
	path, held := filepath.Join(dir, "tso.backup"), assert.Must(os.Create(filepath.Join(dir, lockName)))
	assert.NoError(syscall.Flock(int(held.Fd()), syscall.LOCK_EX))
	saved := make(chan error)
	go func() { saved <- save(path, fileAt(1, 5, 50)) }()
	select {
	case err := <-saved:
		t.Fatalf("Save did not wait, and returned %v", err)
	case <-time.After(300 * time.Millisecond):
	}
	assert.NoError(os.WriteFile(path, later, 0o600))
	assert.NoError(os.Remove(held.Name()))
	held.Close()
	if err := <-saved; err == nil || !holds(path, later) {
		t.Errorf("the earlier backup replaced the later one: %v", err)
	}
	if left := assert.Must(os.ReadDir(dir)); len(left) != 1 {
		t.Errorf("the directory holds %v", left)
	}
}
