package transport

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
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
