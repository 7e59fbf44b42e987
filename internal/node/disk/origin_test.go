package disk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/raftlog"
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

func TestCopyThatIsPutBackOverItsOriginalIsSeen(t *testing.T) {
	for name, putBack := range map[string]string{
		"only the log is replaced, as by rsync": "cp old/raft.log new && mv new data/raft.log",
		"the files are overwritten in place":    "cp -a old/. data",
	} {
		t.Run(name, func(t *testing.T) {
			top := t.TempDir()
			d := open(t, filepath.Join(top, "data"), "empty")
			must(t, d.Save(earlierWrites...))
			d.MarkOriginal()
			copying := exec.Command("sh", "-c", "cp -a data old && sleep 0.1 && "+putBack) // Times of birth are coarse.
			copying.Dir = top
			must(t, copying.Run())
			if !restart(t, d, ending).IsCopy() {
				t.Error("the copy is not seen")
			}
		})
	}
}

func TestLogThatItsOwnMemberReplacesIsNoCopy(t *testing.T) {
	d := open(t, plant(t, t.TempDir(), fileOf(earlierWrites...)), ending)
	d.MarkOriginal()
	d = restart(t, d, ending)
	for i := range uint64(6) {
		if i%3 == 0 {
			must(t, os.Rename(d.path(spareName), filepath.Join(t.TempDir(), "taken")))
		}
		must(t, d.Save(raftlog.Write{Snapshot: snapshot(20+i, 2)}))
		if d.IsCopy() {
			t.Fatalf("after snapshot %d the directory counts as a copy", i)
		}
	}
}

func TestCopyOfAnEarlierReleasesDirectoryIsSeenIfItKeepsItsTimes(t *testing.T) {
	dir := plant(t, t.TempDir(), fileOf(earlierWrites...))
	born := time.Unix(0, int64(birthNanos(filepath.Join(dir, logName))))
	if born.UnixNano() == 0 {
		t.Skip("the file system records no births")
	}
	d := open(t, dir, ending)
	if d.IsCopy() {
		t.Fatal("the original counts as a copy")
	}
	must(t, d.Close())
	must(t, os.Chtimes(d.path(logName), time.Time{}, born.Add(-10*time.Millisecond))) // As a prompt `cp -a` does.
	d = open(t, dir, ending)
	must(t, os.Chtimes(d.path(logName), time.Time{}, time.Now())) // As the member's first write does.
	d = restart(t, d, ending)
	if !d.IsCopy() {
		t.Error("the copy is not seen")
	}
	d.MarkOriginal()
	if restart(t, d, ending).IsCopy() {
		t.Error("it stays a copy though its member has served")
	}
}
