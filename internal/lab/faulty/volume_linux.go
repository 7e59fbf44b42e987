package faulty

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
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

// Fill takes all the room that is left, as another program might.
func (v Volume) Fill() {
	v.t.Helper()
	ballast, err := os.OpenFile(filepath.Join(v.Dir, "ballast"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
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
