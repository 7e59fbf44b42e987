package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// lockName is the file that is locked while a backup is saved beside it. A lock on the directory would need no file, but NFS
// and SMB pass a lock on to other machines only if it is on a regular file that is open for writing.
const lockName = ".tso-backup.lock"

// lock waits until no other backup is being saved in a directory. Unlocking removes the file, so that it keeps out no other user.
func lock(dir string) (unlock func(), _ error) {
	name := filepath.Join(dir, lockName)
	for {
		file, err := openLock(name)
		if err != nil {
			return nil, err
		}
		locking := syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
		current, naming := hasName(file, name)
		err = cmp.Or(locking, naming)
		if err == nil && current {
			return func() { os.Remove(name); file.Close() }, nil
		}
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("cannot lock %s: %w", name, err)
		}
	}
}

// openLock opens another user's file only for reading, which is enough for a lock on a local disk.
func openLock(name string) (*os.File, error) {
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o666)
	if !errors.Is(err, fs.ErrPermission) {
		return file, err
	}
	file, reading := os.OpenFile(name, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if reading != nil {
		return nil, err
	}
	return file, nil
}

// hasName reports whether the last holder of a lock has left its file in place. It opens the name, since NFS may answer a mere
// look from its cache.
func hasName(file *os.File, name string) (bool, error) {
	named, err := openLock(name)
	if err != nil {
		return false, err
	}
	defer named.Close()
	ours, oursErr := file.Stat()
	if errors.Is(oursErr, syscall.ESTALE) { // Another machine has removed it.
		return false, nil
	}
	theirs, theirsErr := named.Stat()
	return os.SameFile(ours, theirs), cmp.Or(oursErr, theirsErr)
}
