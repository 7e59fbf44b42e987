package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestCopiedDirectoryIsToldFromOneThatIsRenamed(t *testing.T) {
	original, copied := &Disk{dir: t.TempDir()}, &Disk{dir: t.TempDir()}
	if original.IsCopy() {
		t.Error("a directory of an earlier release counts as a copy")
	}
	original.MarkOriginal()
	assert.NoError(os.CopyFS(copied.dir, os.DirFS(original.dir)))
	if !copied.IsCopy() {
		t.Error("the copy is not seen")
	}
	copied.MarkOriginal()
	renamed := &Disk{dir: filepath.Join(t.TempDir(), "renamed")}
	assert.NoError(os.Rename(copied.dir, renamed.dir))
	assert.NoError(os.Chmod(renamed.path(originName), 0o660))
	if renamed.IsCopy() {
		t.Error("a directory that was marked, and then renamed, counts as a copy")
	}
}
