package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/statedir"
)

// Notes is the directory in which an operator's machine remembers what a backup may lack: advances, links between cells, and
// restores. It may be all that is left of a cluster. A note that cannot be written is only one witness fewer, but one that cannot be
// read holds the restore.
type Notes string

// OwnNotes returns this user's.
func OwnNotes() Notes { return Notes(statedir.Defaults()[0]) }

func (n Notes) path(name string) string { return filepath.Join(string(n), name) }

// write saves a note, if it can.
func (n Notes) write(name string, data []byte) {
	if statedir.Make(string(n)) == nil {
		_ = durable.WriteFile(n.path(name), data, 0o600)
	}
}

// named returns the names of the notes that begin with a prefix and end with a suffix. Writes that were cut short are left out.
func (n Notes) named(prefix, suffix string) (names []string, _ error) {
	entries, err := os.ReadDir(string(n))
	if isAbsent(err) {
		return nil, nil
	}
	if err == nil {
		err = statedir.CheckOwner(string(n))
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was restored, since this machine's notes of advances and cells cannot be read: %w\n"+
			"mend that; or, if none were made there, set XDG_STATE_HOME to another directory", err)
	}
	for _, entry := range entries {
		rest, begins := strings.CutPrefix(entry.Name(), prefix)
		rest, ends := strings.CutSuffix(rest, suffix)
		if begins && ends && !strings.Contains(rest, ".") {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// isAbsent reports whether an error shows that there is no such file, and not merely that it cannot be read.
func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
