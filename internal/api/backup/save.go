package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/ledgerline/tso/internal/base/durable"
)

// maxLinks is how many symbolic links Save follows, as many as Linux does.
const maxLinks = 40

// Save writes a file to path atomically and durably. After a failure, any earlier backup at path is intact. Save refuses
// to replace a backup that may hold something which the new one lacks.
func Save(path string, file []byte) error {
	path, err := followLinks(path)
	if err != nil {
		return err
	}
	unlock, err := lock(filepath.Dir(path)) // So that no other Save comes between the check and the write.
	if err != nil {
		return err
	}
	defer unlock()
	if err := checkReplaces(path, file); err != nil {
		return err
	}
	return durable.WriteFile(path, file, 0o600)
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

// checkReplaces returns an error if path holds a backup that file does not supersede.
func checkReplaces(path string, file []byte) error {
	held, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	old, err := Decode(held)
	if _, other := errors.AsType[otherFormatError](err); other {
		return fmt.Errorf("%s holds a backup in another release's format, and was left as it is; give another name", path)
	}
	if err != nil {
		return nil // Nothing could be restored from it.
	}
	b, err := Decode(file)
	switch {
	case err != nil:
		return err
	case b.Supersedes(old):
		return nil
	case b.Cluster == old.Cluster && !old.Supersedes(b):
		return fmt.Errorf("%s was left as it is, but each of the two backups may lack commands of the other's (it is of term %d and revision %d, "+
			"and this one of term %d and revision %d); give another name, and restore either with an --advanced-to that covers the advances of both",
			path, old.Term, old.Revision, b.Term, b.Revision)
	case b.Cluster == old.Cluster:
		return fmt.Errorf("%s holds a later backup (revision %d, and this one is of revision %d), and was left as it is; "+
			"use that one, or give another name", path, old.Revision, b.Revision)
	}
	return fmt.Errorf("%s holds a backup of cluster %016x, from which cluster %016x was not restored, and was left as it is; "+
		"give another name, or delete the file if it is no longer needed", path, old.Cluster, b.Cluster)
}
