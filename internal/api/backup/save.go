package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/core/trail"
)

// maxLinks is how many symbolic links Save follows, as many as Linux does.
const maxLinks = 40

// CheckPlace returns an error if no file can be made at path, so that no backup is asked for in vain.
func CheckPlace(path string) error {
	path, err := followLinks(path)
	if err != nil {
		return err
	}
	if err := unix.Faccessat(unix.AT_FDCWD, filepath.Dir(path), unix.W_OK, unix.AT_EACCESS); err != nil {
		return &fs.PathError{Op: "write to", Path: filepath.Dir(path), Err: err}
	}
	return nil
}

// Save writes a file to path atomically and durably. After a failure, any earlier backup at path is intact. Save refuses to replace
// a backup that holds something which the new one lacks, or any other file. If it cannot tell, it first keeps a copy of the earlier
// backup, and returns that copy's name.
func Save(path string, file []byte) (kept string, _ error) {
	path, err := followLinks(path)
	if err != nil {
		return "", err
	}
	unlock, err := lock(filepath.Dir(path)) // So that no other Save comes between the check and the write.
	if err != nil {
		return "", err
	}
	defer unlock()
	held, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	keep, err := checkReplaces(path, held, file)
	if err != nil {
		return "", err
	}
	if keep {
		kept = fmt.Sprintf("%s.kept-%.4x", path, sha256.Sum256(held))
		if err := durable.WriteFile(kept, held, 0o600); err != nil {
			return "", err
		}
	}
	return kept, durable.WriteFile(path, file, 0o600)
}

// followLinks returns the name of the file that path leads to, which need not exist. A rename onto a symbolic link would
// replace the link, and leave the file as it was.
func followLinks(path string) (string, error) {
	for range maxLinks {
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(dir + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
		info, err := os.Lstat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular():
			return path, nil
		case err != nil:
			return "", err
		case info.Mode()&fs.ModeSymlink == 0:
			return "", fmt.Errorf("%s is not a regular file; give another name", path)
		}
		path, err = os.Readlink(path)
		if err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path // Join would cancel ".." against a name that may be a link.
		}
	}
	return "", fmt.Errorf("%s: %w", path, syscall.ELOOP)
}

// checkReplaces returns an error if file must not take the place of what path holds, and otherwise whether to keep a copy of that.
func checkReplaces(path string, held, file []byte) (keep bool, _ error) {
	if len(held) == 0 {
		return false, nil
	}
	if !bytes.HasPrefix(held, []byte(magic)) {
		return false, fmt.Errorf("%s is not a backup, and was left as it is; give another name, or delete the file if it is not needed", path)
	}
	old, err := Decode(held)
	if _, other := errors.AsType[otherFormatError](err); other {
		return false, fmt.Errorf("%s holds a backup in another release's format, and was left as it is; give another name", path)
	}
	if err != nil {
		return true, nil
	}
	b, err := Decode(file)
	if err != nil {
		return false, err
	}
	switch found := b.Contains(old); {
	case found != trail.Lacking:
		return found == trail.Undecided, nil
	case b.Cluster != old.Cluster:
		return false, fmt.Errorf("%s holds a backup of cluster %016x, from which cluster %016x was not restored, and was left as it is; "+
			"give another name, or delete the file if it is no longer needed", path, old.Cluster, b.Cluster)
	case old.Contains(b) == trail.Contained:
		return false, fmt.Errorf("%s holds a later backup (revision %d, and this one is of revision %d), and was left as it is; "+
			"use that one, or give another name", path, old.Revision, b.Revision)
	}
	return false, fmt.Errorf("%s was left as it is, but each of the two backups may lack commands of the other's (it is of term %d and revision %d, "+
		"and this one of term %d and revision %d); give another name, and restore either with an --advanced-to that covers the advances of both",
		path, old.Term, old.Revision, b.Term, b.Revision)
}
