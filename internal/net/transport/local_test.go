package transport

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
	if _, err := ListenLocally("unix:" + filepath.Join(shared, "s")); err == nil || !strings.Contains(err.Error(), "other users") {
		t.Errorf("listening in a directory like /tmp: %v", err)
	}
	listener, err := ListenLocally("unix:" + filepath.Join(shared, "own", "s"))
	if err != nil {
		t.Fatalf("listening in a new directory: %v", err)
	}
	listener.Close()
}

func TestSocketIsRefusedWhereAnotherGroupCouldReplaceIt(t *testing.T) {
	dir := assert.Must(os.MkdirTemp("", "tso"))
	defer os.RemoveAll(dir)
	assert.NoError(os.Chmod(dir, 0o775))
	listener, err := ListenLocally("unix:" + filepath.Join(dir, "s"))
	if err != nil {
		t.Fatalf("listening in a directory of the process's own group: %v", err)
	}
	listener.Close()
	if os.Chown(dir, -1, os.Getegid()+1) != nil {
		lacking.Skip(t, "only root can give a directory to another group")
	}
	if _, err := ListenLocally("unix:" + filepath.Join(dir, "s")); err == nil || !strings.Contains(err.Error(), "other users") {
		t.Errorf("listening in a directory that another group can write to: %v", err)
	}
}
