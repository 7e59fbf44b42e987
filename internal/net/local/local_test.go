package local

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

func TestSocketIsRefusedWhereAnotherUserCouldReplaceIt(t *testing.T) {
	shared := assert.Must(os.MkdirTemp("", "tso")) // The name of t.TempDir is too long for a socket.
	defer os.RemoveAll(shared)
	assert.NoError(os.Chmod(shared, 0o777|fs.ModeSticky))
	if _, err := Listen("unix:" + filepath.Join(shared, "s")); err == nil || !strings.Contains(err.Error(), "other users") {
		t.Errorf("listening in a directory like /tmp: %v", err)
	}
	listener, err := Listen("unix:" + filepath.Join(shared, "own", "s"))
	if err != nil {
		t.Fatalf("listening in a new directory: %v", err)
	}
	listener.Close()
}

func TestSocketIsRefusedWhereAnotherGroupCouldReplaceIt(t *testing.T) {
	dir := assert.Must(os.MkdirTemp("", "tso"))
	defer os.RemoveAll(dir)
	assert.NoError(os.Chmod(dir, 0o775))
	listener, err := Listen("unix:" + filepath.Join(dir, "s"))
	if err != nil {
		t.Fatalf("listening in a directory of the process's own group: %v", err)
	}
	listener.Close()
	if os.Chown(dir, -1, os.Getegid()+1) != nil {
		lacking.Skip(t, "only root can give a directory to another group")
	}
	if _, err := Listen("unix:" + filepath.Join(dir, "s")); err == nil || !strings.Contains(err.Error(), "other users") {
		t.Errorf("listening in a directory that another group can write to: %v", err)
	}
	assert.NoError(os.Chmod(dir, 0o775|fs.ModeSetgid))
	if _, err := Listen("unix:" + filepath.Join(dir, "t")); err == nil || !strings.Contains(err.Error(), "other users") {
		t.Errorf("listening there once it gives the socket its group: %v", err)
	}
}

func TestSocketIsRefusedBehindAnotherUsersSymbolicLink(t *testing.T) {
	dir := assert.Must(os.MkdirTemp("", "tso"))
	defer os.RemoveAll(dir)
	assert.NoError(os.MkdirAll(filepath.Join(dir, "real", "below"), 0o750))
	assert.NoError(os.Symlink("real", filepath.Join(dir, "link")))
	assert.NoError(os.Symlink(filepath.Join(dir, "link"), filepath.Join(dir, "own")))
	listener, err := Listen("unix:" + filepath.Join(dir, "own", "s"))
	if err != nil {
		t.Fatalf("listening behind the user's own links: %v", err)
	}
	listener.Close()
	if os.Lchown(filepath.Join(dir, "link"), os.Geteuid()+1, -1) != nil {
		lacking.Skip(t, "only root can give a link to another user")
	}
	for _, path := range []string{"link/s", "link/below/s", "own/s"} {
		if _, err := Listen("unix:" + filepath.Join(dir, path)); err == nil || !strings.Contains(err.Error(), "another user") {
			t.Errorf("listening at %s: %v", path, err)
		}
	}
}
