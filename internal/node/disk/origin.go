package disk

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// The file "origin" holds its own inode number and time of birth. Those outlast a rename, a change of owner and a mount on another
// machine, but not a copy into new files. A snapshot of the whole volume keeps them too, and so goes unseen.
const originName = "origin"

// IsCopy reports whether the directory has been copied since MarkOriginal. It reports false if it cannot tell.
func (d *Disk) IsCopy() bool {
	recorded, _ := os.ReadFile(d.path(originName))
	actual, err := fileIdentity(d.path(originName))
	return err == nil && strings.HasSuffix(string(recorded), "\n") && string(recorded) != actual
}

// MarkOriginal records that the directory is its member's present one. A failure costs only IsCopy's accuracy, so none is reported.
func (d *Disk) MarkOriginal() {
	file, err := os.OpenFile(d.path(originName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	if identity, err := fileIdentity(file.Name()); err == nil {
		_, _ = file.WriteString(identity) // It has a fixed length, and is not synced, since saves would wait for that.
	}
}

func fileIdentity(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%016x %016x\n", info.Sys().(*syscall.Stat_t).Ino, birthNanos(path)), nil
}
