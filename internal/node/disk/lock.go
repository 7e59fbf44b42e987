package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/ledgerline/tso/internal/base/durable"
)

// lock keeps other processes out of a data directory. The kernel releases it when the process dies, so it is never stale.
type lock struct {
	dir  *os.File // Nobody can delete this and keep the log.
	file *os.File // Other machines on a network file system heed only this, and so do releases up to 0.2.0.
}

// take locks the directory that a path now leads to, creating it if need be. It does nothing if the lock is in place already.
func (l *lock) take(dir string) error {
	if !isAt(l.dir, dir) {
		if err := durable.MkdirAll(dir); err != nil {
			return fmt.Errorf("cannot create data directory: %w", err)
		}
		if err := relock(&l.dir, dir, dir, os.O_RDONLY); err != nil {
			return err
		}
	}
	path := filepath.Join(dir, lockName)
	if isAt(l.file, path) {
		return nil
	}
	err := relock(&l.file, dir, path, os.O_RDWR|os.O_CREATE)
	if errors.Is(err, syscall.EROFS) {
		err = relock(&l.file, dir, path, os.O_RDONLY|os.O_CREATE)
	}
	return err
}

// relock locks a path in place of the file that is held.
func relock(held **os.File, dir, path string, flags int) error {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return fmt.Errorf("cannot use data directory: %w", err)
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return fmt.Errorf("data directory %s is in use by another store member: stop that one, or give this one a directory of its own", dir)
		}
		return fmt.Errorf("cannot lock data directory %s: %w", dir, err)
	}
	(*held).Close()
	*held = file
	return nil
}

func (l *lock) holds(dir string) bool {
	return isAt(l.dir, dir) && isAt(l.file, filepath.Join(dir, lockName))
}

func (l *lock) release() {
	l.file.Close()
	l.dir.Close()
}

// isAt reports whether a path leads to an open file, which may be nil.
func isAt(file *os.File, path string) bool {
	held, _ := file.Stat()
	found, _ := os.Stat(path)
	return os.SameFile(held, found)
}
