package disk

import (
	"runtime"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// A file system that meets errors often turns itself read-only.
func TestDiskThatHasBecomeReadOnlyCanBeOpened(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It takes root.
	dir := t.TempDir()
	d, _, err := Open(dir, quiet)
	must(t, err)
	d.Close()

	runtime.LockOSThread() // The mounts are this thread's alone, and it ends with the test.
	must(t, syscall.Unshare(syscall.CLONE_NEWNS))
	must(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	must(t, syscall.Mount(dir, dir, "", syscall.MS_BIND, ""))
	defer syscall.Unmount(dir, 0)
	must(t, syscall.Mount("", dir, "", syscall.MS_BIND|syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
	d, _, err = Open(dir, quiet)
	must(t, err)
	d.Close()
}
