package faulty

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A process reads and writes the machine's disk as an ordinary directory, which models the kernel's page cache.
// Each sync copies what it covers to a second directory, which models stable storage. A file's bytes are stored
// there under its inode number, and a directory's listing under its path.

// Loss is what a power cut does to changes that were not synced. POSIX allows either.
type Loss string

const (
	// AllUnsynced undoes every such change.
	AllUnsynced Loss = "all that was not synced"
	// UnsyncedData keeps new names, removals and truncations, but no byte that was not synced.
	UnsyncedData Loss = "the data that was not synced"
)

// Losses lists every kind of Loss.
var Losses = []Loss{AllUnsynced, UnsyncedData}

// listing gives the inode of each file in a directory, and zero for each directory in it.
type listing map[string]uint64

// Disk is the directory whose contents a power cut acts on.
func (m *Machine) Disk() string { return filepath.Join(m.dir, "disk") }

func (m *Machine) synced(name string) string { return filepath.Join(m.dir, "synced", name) }

func (m *Machine) syncedFile(inode uint64) string { return m.synced(fmt.Sprint("file-", inode)) }

func (m *Machine) syncedListing(dir string) string {
	return m.synced("listing-" + url.PathEscape(strings.TrimPrefix(dir, m.Disk())))
}

// HangDisk makes every sync wait, or lets them go on.
func (m *Machine) HangDisk(hung bool) { m.settings.diskHung.Store(hung) }

// SlowDisk adds some time to every sync.
func (m *Machine) SlowDisk(by time.Duration) { m.settings.syncDelay.Store(int64(by)) }

// SyncData stands in for durable.SyncData.
func SyncData(file *os.File) error { return Sync(file) }

// Sync stands in for (*os.File).Sync.
func Sync(file *os.File) error {
	if own == nil {
		return file.Sync()
	}
	time.Sleep(time.Duration(own.settings.syncDelay.Load()))
	for own.settings.diskHung.Load() {
		time.Sleep(time.Millisecond)
	}
	if own.BeforeSync != nil {
		if err := own.BeforeSync(); err != nil {
			return err
		}
	}
	// The file may have been renamed since it was opened, or opened only for writing.
	descriptor := fmt.Sprint("/proc/self/fd/", file.Fd())
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return own.saveListing(filepath.Clean(file.Name()))
	}
	return own.saveFile(descriptor, inodeOf(info))
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (m *Machine) saveFile(path string, inode uint64) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := m.reserve(path, inode); err != nil {
		return err
	}
	return replaceFile(m.syncedFile(inode), data)
}

func (m *Machine) saveListing(dir string) error {
	names, err := list(dir)
	if err != nil {
		return err
	}
	for name, inode := range names {
		if inode == 0 {
			continue
		}
		if err := m.reserve(filepath.Join(dir, name), inode); err != nil {
			return err
		}
	}
	data, err := json.Marshal(names)
	if err != nil {
		return err
	}
	return replaceFile(m.syncedListing(dir), data)
}

// reserve keeps a link to a file, or the kernel would give its inode number to another once it was removed.
func (m *Machine) reserve(path string, inode uint64) error {
	err := unix.Linkat(unix.AT_FDCWD, path, unix.AT_FDCWD, m.synced(fmt.Sprint("link-", inode)), unix.AT_SYMLINK_FOLLOW)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// replaceFile happens whole or not at all, even if the process is killed. A log ends in megabytes of zeros, which it leaves as a hole.
func replaceFile(path string, data []byte) error {
	used, zeros := data, make([]byte, 4096)
	for bytes.HasSuffix(used, zeros) {
		used = used[:len(used)-len(zeros)]
	}
	if err := errors.Join(os.WriteFile(path+".next", used, 0o600), os.Truncate(path+".next", int64(len(data)))); err != nil {
		return err
	}
	return os.Rename(path+".next", path)
}

func list(dir string) (listing, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	names := listing{}
	for _, entry := range entries {
		info, err := entry.Info()
		switch {
		case err != nil:
			return nil, err
		case info.IsDir():
			names[entry.Name()] = 0
		default:
			names[entry.Name()] = inodeOf(info)
		}
	}
	return names, nil
}

// Survivors returns, by path, the files that would be on the disk after a power cut now. It changes nothing.
func (m *Machine) Survivors(loss Loss) (map[string][]byte, error) {
	files := map[string][]byte{}
	return files, m.collect(m.Disk(), loss, files)
}

func (m *Machine) collect(dir string, loss Loss, files map[string][]byte) error {
	names, err := m.survivingNames(dir, loss)
	if err != nil {
		return err
	}
	for name, inode := range names {
		path := filepath.Join(dir, name)
		if inode == 0 {
			err = m.collect(path, loss, files)
		} else {
			files[path], err = m.survivingBytes(path, inode, loss)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) survivingNames(dir string, loss Loss) (names listing, err error) {
	if loss == UnsyncedData {
		return list(dir)
	}
	data, err := readIfAny(m.syncedListing(dir))
	if data == nil {
		return nil, err
	}
	err = json.Unmarshal(data, &names)
	return names, err
}

func (m *Machine) survivingBytes(path string, inode uint64, loss Loss) ([]byte, error) {
	synced, err := readIfAny(m.syncedFile(inode))
	if err != nil || loss == AllUnsynced {
		return synced, err
	}
	cached, err := os.ReadFile(path)
	unchanged := 0
	for unchanged < min(len(synced), len(cached)) && synced[unchanged] == cached[unchanged] {
		unchanged++
	}
	return synced[:unchanged], err
}

func readIfAny(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// CutPower leaves only the Survivors on the disk. Kill the machine's process first.
func (m *Machine) CutPower(loss Loss) error {
	files, err := m.Survivors(loss)
	if err != nil {
		return err
	}
	for _, dir := range []string{m.Disk(), m.synced("")} {
		if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
			return err
		}
	}
	for path, data := range files {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)); err != nil {
			return err
		}
	}
	// What has survived one power cut will survive the next.
	return filepath.Walk(m.Disk(), func(path string, info fs.FileInfo, err error) error {
		switch {
		case err != nil:
			return err
		case info.IsDir():
			return m.saveListing(path)
		}
		return m.saveFile(path, inodeOf(info))
	})
}
