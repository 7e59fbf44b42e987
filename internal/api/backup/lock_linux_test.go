package backup

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

// Root's backup is killed, and leaves its lock's file in a directory that other users save in too.
func TestAnotherUsersLockFileKeepsNoBackupOut(t *testing.T) {
	const nobody = 65534
	dir, file := t.TempDir(), fileAt(1, 5, 50)
	assert.NoError(os.Chmod(dir, 0o777))
	assert.NoError(os.WriteFile(filepath.Join(dir, lockName), nil, 0o444))
	t.Chdir(dir)
	saved := make(chan error)
	go func() {
		runtime.LockOSThread()       // For good, so the thread ends with the goroutine.
		_ = syscall.Setfsuid(nobody) // Only root can, and only root needs to.
		saved <- save("tso.backup", file)
	}()
	if err := <-saved; err != nil || !holds("tso.backup", file) {
		t.Errorf("the backup was not saved: %v", err)
	}
}
