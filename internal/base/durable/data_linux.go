package durable

import (
	"io/fs"
	"os"
	"syscall"
)

// SyncData is like file.Sync, but leaves out the file's times. After bytes were only overwritten, that spares the file system's journal.
func SyncData(file *os.File) error {
	if err := syscall.Fdatasync(int(file.Fd())); err != nil {
		return &fs.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}

// Allocate gives a file room for size bytes, without writing them.
func Allocate(file *os.File, size int64) error { return syscall.Fallocate(int(file.Fd()), 0, 0, size) }
