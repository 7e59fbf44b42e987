// Package statedir says where a process keeps what it must remember, if it is given no directory.
package statedir

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"syscall"

	"github.com/ledgerline/tso/internal/base/durable"
)

// Defaults returns the directories, the best first. The last is for a user who has no home, as a service's often has not. Unlike
// /tmp, it outlasts a reboot.
func Defaults() []string {
	fallback := fmt.Sprint("/var/tmp/tso-", os.Geteuid())
	if state := os.Getenv("XDG_STATE_HOME"); state != "" {
		return []string{filepath.Join(state, "tso"), fallback}
	}
	home := os.Getenv("HOME")
	if home == "" {
		account, err := user.LookupId(fmt.Sprint(os.Geteuid()))
		if err != nil {
			return []string{fallback}
		}
		home = account.HomeDir
	}
	return []string{filepath.Join(home, ".local", "state", "tso"), fallback}
}

// ErrAnotherUsers is the refusal of CheckOwner.
var ErrAnotherUsers = errors.New("belongs to another user, and anyone could have made it")

// CheckOwner refuses a directory or file that another user has put where anyone may write. It could revoke any key.
func CheckOwner(path string) error {
	path = filepath.Clean(path)
	parent, err := os.Stat(filepath.Dir(path))
	if err != nil || parent.Mode().Perm()&0o002 == 0 {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != 0 && owner != os.Geteuid() {
		return fmt.Errorf("%s %w", path, ErrAnotherUsers)
	}
	return nil
}

// Make makes a directory if there is none, and checks it.
func Make(dir string) error {
	if _, err := os.Stat(dir); err != nil {
		if err := durable.MkdirAll(dir); err != nil {
			return err
		}
	}
	return CheckOwner(dir)
}
