package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/lab/faulty"
)

// After a failed sync, Linux keeps the record in its cache, never writes it, and lets later syncs succeed. A process that
// starts then must not find the record, or it would append to a file that has a hole on the disk.
func TestRecordWhoseSyncFailedIsNotFoundByTheNextProcess(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	d := open(t, filepath.Join(m.Disk(), "member"), "empty")
	must(t, d.Save(saves[0]))
	saved := d.file.Used
	m.BeforeSync = func() error { return syscall.EIO }
	if d.Save(saves[1]) == nil {
		t.Fatal("the save met a failed sync, and succeeded")
	}
	file, err := os.ReadFile(d.path(logName))
	must(t, err)
	if rest := bytes.TrimRight(file[saved:], "\x00"); len(rest) > 0 {
		t.Errorf("the log has %d bytes that were never synced", len(rest))
	}
	if int64(len(file)) < d.file.Wanted() {
		t.Errorf("the log has given its room away, and is %d bytes long", len(file))
	}
}
