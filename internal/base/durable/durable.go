// Package durable writes files and makes directories so that they survive a power cut.
package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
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
	//plant:short-backup after err = nil
	_, err = next.Write(data)
	//plant:unsynced-backup drop arg2
	if err := errors.Join(err, next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := os.Rename(next.Name(), path); err != nil {
		return err
	}
	//plant:unsynced-backup-name value = nil
	return SyncDir(filepath.Dir(path))
}

// temporaryName matches the name of WriteFile's temporary file, and captures the name that it was to get.
var temporaryName = regexp.MustCompile(`^(.+)\.[A-Z2-7]{10}$`)

// RemoveLeftovers removes what WriteFile has left of some files in a directory, when its process was killed. Nobody may be
// writing them. A directory that cannot be listed is another user's, and is left alone.
func RemoveLeftovers(dir string, names ...string) (err error) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if match := temporaryName.FindStringSubmatch(entry.Name()); match != nil && slices.Contains(names, match[1]) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	return err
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
	//plant:unsynced-dir-name value = nil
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

// Volume is what a file system says of itself.
type Volume struct {
	Free        int64 // The bytes that any user may still take.
	CopiesShare bool  // It overwrites blocks in place, except those that a copy shares. A plain cp makes such a copy.
}
