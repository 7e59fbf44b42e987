package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

// member saves entries, and keeps what a core would know of them.
type member struct {
	*Disk
	last uint64
}

func newMember(t *testing.T, dir string) *member {
	m := &member{Disk: open(t, dir, "empty"), last: 1}
	m.Saved = func() (raftlog.Write, error) { return snapshotAt(m.last, "catalog"), nil }
	must(t, m.Save(snapshotAt(1, "catalog")))
	return m
}

func (m *member) add(size int) error {
	w := entryAt(m.last + 1)
	w.Entries[0].Data = bytes.Repeat([]byte{0xEE}, size)
	err := m.Save(w)
	if err == nil {
		m.last++
	}
	return err
}

func keptLogs(dir string) (logs [][]byte) {
	for _, path := range assert.Must(filepath.Glob(filepath.Join(dir, keptPrefix+"*", logName))) {
		logs = append(logs, assert.Must(os.ReadFile(path)))
	}
	return logs
}

func TestASaveCountsOnlyIfANewProcessWouldReadItBack(t *testing.T) {
	type files struct {
		dir, log string
		old      []byte
	}
	harms := map[string]struct {
		do    func(f files) error
		keeps bool
	}{
		"the log is deleted":       {do: func(f files) error { return os.Remove(f.log) }},
		"the log is renamed":       {do: func(f files) error { return os.Rename(f.log, f.log+".bak") }},
		"the log is emptied":       {do: func(f files) error { return os.Truncate(f.log, 0) }},
		"the lock is deleted":      {do: func(f files) error { return os.Remove(filepath.Join(f.dir, lockName)) }},
		"the directory is deleted": {do: func(f files) error { return os.RemoveAll(f.dir) }},
		"its parent is renamed":    {do: func(f files) error { return os.Rename(filepath.Dir(f.dir), filepath.Dir(f.dir)+".bak") }},
		"the log is overwritten":   {keeps: true, do: func(f files) error { return os.WriteFile(f.log, f.old, 0o600) }},
		"the log is replaced":      {keeps: true, do: func(f files) error { return errors.Join(os.Remove(f.log), os.WriteFile(f.log, f.old, 0o600)) }},
	}
	for name, harm := range harms {
		for _, state := range []string{"busy", "idle", "compacting"} {
			t.Run(name+" while "+state, func(t *testing.T) {
				m := newMember(t, filepath.Join(t.TempDir(), "parent", "data"))
				f := files{m.dir, m.path(logName), assert.Must(os.ReadFile(m.path(logName)))}
				must(t, m.add(10))
				if state == "compacting" {
					m.beginCompaction(snapshotAt(m.last, "catalog"))
					<-m.compaction.done
				}
				must(t, m.Check())
				must(t, harm.do(f))
				if state == "idle" {
					if m.Check() == nil {
						t.Fatal("Check finds nothing wrong")
					}
					must(t, m.Save())
				} else {
					must(t, m.add(10))
				}
				expectLog(t, m.Disk, "catalog", m.last)
				if _, _, err := Open(m.dir, quiet); err == nil {
					t.Error("the directory is not locked")
				}
				for range 3 { // Both files are used again.
					must(t, m.Save(snapshotAt(m.last, "later")))
				}
				if kept := keptLogs(m.dir); harm.keeps != (len(kept) == 1) || harm.keeps && !bytes.Equal(kept[0], f.old) {
					t.Errorf("%d logs were kept, or one has changed", len(kept))
				}
			})
		}
	}
}

func TestAChangeThatLeavesTheLogsTimeAloneIsFoundToo(t *testing.T) {
	m := newMember(t, t.TempDir())
	must(t, errors.Join(m.add(pieceBytes), m.add(100), m.add(100)))
	assert.Must(m.file.WriteAt([]byte{1}, pieceBytes+10))
	must(t, m.file.noteOwnChange())
	var found error
	for range pieces(m.file.Held) {
		found = errors.Join(found, m.Check())
	}
	if found == nil {
		t.Fatal("Check finds nothing wrong")
	}
	must(t, m.Save())
	expectLog(t, m.Disk, "catalog", m.last)
}

func TestAMemberWhoseDirectoryAnotherHasTakenSavesNothing(t *testing.T) {
	m := newMember(t, filepath.Join(t.TempDir(), "data"))
	must(t, os.Remove(m.path(lockName)))
	if _, _, err := Open(m.dir, quiet); err == nil {
		t.Fatal("a second member has opened the first one's log")
	}
	must(t, os.RemoveAll(m.dir))
	second := open(t, m.dir, "empty")
	must(t, second.Save(snapshotAt(7, "second")))
	if err := m.add(10); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("Save = %v; want to hear that the directory is in use", err)
	}
	expectLog(t, second, "second", 7)

	must(t, second.Close())
	must(t, m.add(10))
	expectLog(t, m.Disk, "catalog", m.last)
	if kept := keptLogs(m.dir); len(kept) != 1 || !bytes.Contains(kept[0], []byte("second")) {
		t.Error("the second member's log is lost")
	}
}

func TestALogThatNobodyMayOpenIsWrittenAnew(t *testing.T) {
	m := newMember(t, t.TempDir())
	must(t, errors.Join(os.Chmod(m.path(logName), 0), m.add(10)))
	if mode := assert.Must(os.Stat(m.path(logName))).Mode(); mode != 0o600 {
		t.Errorf("the log's mode is %v", mode)
	}
}

func TestADamagedLogDoesNotReplaceAnEarlierOne(t *testing.T) {
	dir := t.TempDir()
	for _, damaged := range []string{"the first", "the second"} {
		must(t, open(t, plant(t, dir, []byte(damaged)), "empty").Close())
	}
	if kept := assert.Must(filepath.Glob(filepath.Join(dir, damagedName+"*"))); len(kept) != 2 {
		t.Errorf("of two damaged logs, there are left %v", kept)
	}
}

func TestTheLogFollowsASymbolicLinkThatIsSwappedAndSwappedBack(t *testing.T) {
	link, first, second := filepath.Join(t.TempDir(), "data"), t.TempDir(), t.TempDir()
	must(t, os.Symlink(first, link))
	m := newMember(t, link)
	for _, dir := range []string{second, first} {
		must(t, errors.Join(os.Remove(link), os.Symlink(dir, link), m.add(10)))
		expectLog(t, m.Disk, "catalog", m.last)
	}
}
