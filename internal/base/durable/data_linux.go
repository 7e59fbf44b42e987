package durable

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// SyncData is like file.Sync, but leaves out the file's times. After bytes were only overwritten, that spares the file system's journal.
func SyncData(file *os.File) error { return call("sync", file, syscall.Fdatasync) }

// Allocate gives a file room for size bytes, without writing them.
func Allocate(file *os.File, size int64) error {
	return call("allocate", file, func(fd int) error { return syscall.Fallocate(fd, 0, 0, size) })
}

// PunchHole makes a part of a file read as zeros, without writing them. It frees only the blocks that lie wholly within that part.
func PunchHole(file *os.File, from, length int64) error {
	const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	return call("punch", file, func(fd int) error { return syscall.Fallocate(fd, mode, from, length) })
}

// call makes a system call on a file, and repeats it if a signal interrupts it.
func call(name string, file *os.File, op func(fd int) error) error {
	for {
		switch err := op(int(file.Fd())); err {
		case nil:
			return nil
		case syscall.EINTR:
		default:
			return &fs.PathError{Op: name, Path: file.Name(), Err: err}
		}
	}
}
