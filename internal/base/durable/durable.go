// Package durable writes files and makes directories so that they survive a power cut.
package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteFile is like os.WriteFile, but atomic and durable: a reader or a power cut finds the old contents or the new, and
// once it returns nil, only the new. It replaces a symbolic link at path, and does not follow it.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	next, err := os.OpenFile(path+"."+rand.Text()[:10], os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(next.Name())
	_, err = next.Write(data)
	if err := errors.Join(err, next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := os.Rename(next.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// MkdirAll is like os.MkdirAll, but syncs each new directory's parent so that the directory survives a power cut.
// Only their owner may use the new directories.
func MkdirAll(dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	_, err := os.Stat(dir)
	if err == nil {
		return syncExistingName(parent)
	}
	if !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// syncExistingName syncs the parent of a directory that exists, because an earlier call may have been killed between
// making the directory and syncing its name. A parent that this process cannot open or sync was not written by such a
// call: it belongs to another user, or to a read-only file system on which the directory is mounted.
func syncExistingName(parent string) error {
	err := SyncDir(parent)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
