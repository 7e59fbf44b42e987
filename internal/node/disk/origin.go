package disk

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
)

// The file "origin" holds the inode numbers and times of birth of the directory's files. Those outlast a rename, a change of owner
// and a mount on another machine, but not a copy into new files. A snapshot of the whole volume keeps them too, and so goes unseen.
const (
	originName = "origin"
	// linkName is a symbolic link. A recursive `cp` overwrites regular files in place, but has to make a link anew.
	linkName = "origin.link"

	identityFormat = "%016x %016x\n"
)

// IsCopy reports whether the directory, or its log, has been copied since MarkOriginal. It reports false if it cannot tell.
func (d *Disk) IsCopy() bool {
	recorded := d.recordedOrigin()
	return recorded != "" && !(strings.Contains(recorded, d.identities(linkName)) && strings.Contains(recorded, d.identities(logName)))
}

// MarkOriginal records that the directory is its member's present one. A failure costs only IsCopy's accuracy, so none is reported.
func (d *Disk) MarkOriginal() {
	d.original = true
	_ = os.Symlink(lockName, d.path(linkName))
	actual := d.identities(linkName, logName, spareName)
	if recorded := d.recordedOrigin(); recorded == actual || recorded == d.identities(linkName, spareName, logName) {
		return
	}
	d.recordOrigin(actual)
}

// noteUnmarkedCopy recognizes a copy of a directory of release 0.2.0, which has no record, if the copying has kept the files' times.
// Its log was then last written before it was born. The next write hides that, so it gets a record that no log matches.
func (d *Disk) noteUnmarkedCopy() {
	info, err := os.Lstat(d.path(logName))
	if err != nil || d.recordedOrigin() != "" {
		return
	}
	if born := time.Unix(0, int64(birthNanos(d.path(logName)))); info.ModTime().Before(born) {
		d.recordOrigin(fmt.Sprintf(identityFormat, 0, 0))
	}
}

func (d *Disk) recordOrigin(record string) {
	file, err := os.OpenFile(d.path(originName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.WriteString(record) // It fits one block and never shrinks, so it needs no new room.
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		_ = os.Remove(d.path(originName)) // An outdated record would make a copy of the original.
	}
}

// recordedOrigin returns "" unless a whole record can be read.
func (d *Disk) recordedOrigin() string {
	if recorded, _ := os.ReadFile(d.path(originName)); strings.HasSuffix(string(recorded), "\n") {
		return string(recorded)
	}
	return ""
}

// identities returns a line for each of some files, with zeros for one that is missing.
func (d *Disk) identities(names ...string) (lines string) {
	for _, name := range names {
		var inode uint64
		if info, err := os.Lstat(d.path(name)); err == nil {
			inode = info.Sys().(*syscall.Stat_t).Ino
		}
		lines += fmt.Sprintf(identityFormat, inode, birthNanos(d.path(name)))
	}
	return lines
}
