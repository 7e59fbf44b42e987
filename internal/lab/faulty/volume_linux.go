package faulty

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/lab/lacking"
)

// Volume is a small file system in memory, which can really be full or read-only. Any build of the product can use one.
type Volume struct {
	Dir string
	t   *testing.T
}

// NewVolume mounts a volume at dir until the test ends. Call OwnNetwork first, which gives the test mounts of its own.
func NewVolume(t *testing.T, dir string) Volume {
	t.Helper()
	if err := errors.Join(os.MkdirAll(dir, 0o700), syscall.Mount("volume", dir, "tmpfs", 0, "size=8m")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return Volume{dir, t}
}

// NewXFSVolume is NewVolume for a file system on which copies share blocks. It needs mkfs.xfs, a loop device and root.
// Do not call OwnNetwork first: its user namespace may mount no such file system.
func NewXFSVolume(t *testing.T, dir string) Volume {
	t.Helper()
	const script = `truncate -s 320M "$1" && mkfs.xfs -q "$1" && mount -o loop "$1" "$2"`
	if out, err := exec.Command("sh", "-c", script, "sh", filepath.Join(t.TempDir(), "image"), dir).CombinedOutput(); err != nil {
		lacking.Skip(t, "cannot make an XFS volume: %s%v", out, err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return Volume{dir, t}
}

// Fill takes all the room that is left, as another program might.
func (v Volume) Fill() {
	v.t.Helper()
	ballast, err := os.OpenFile(filepath.Join(v.Dir, "ballast"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	var s syscall.Statfs_t
	if info, _ := ballast.Stat(); info != nil && syscall.Statfs(v.Dir, &s) == nil && int64(s.Bavail)*int64(s.Bsize) > 16<<20 {
		_ = syscall.Fallocate(int(ballast.Fd()), 0, info.Size(), int64(s.Bavail)*int64(s.Bsize)-4<<20) // That is quicker than to write.
	}
	for err == nil {
		_, err = ballast.Write(make([]byte, 64<<10))
	}
	ballast.Close()
	if !errors.Is(err, syscall.ENOSPC) {
		v.t.Fatal(err)
	}
}

// SetReadOnly makes the volume read-only, or mends it. No file on it may be open for writing.
func (v Volume) SetReadOnly(readOnly bool) {
	v.t.Helper()
	flags := uintptr(syscall.MS_REMOUNT)
	if readOnly {
		flags |= syscall.MS_RDONLY
	}
	if err := syscall.Mount("", v.Dir, "", flags, ""); err != nil {
		v.t.Fatal(err)
	}
}
