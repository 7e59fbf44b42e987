package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/lab/faulty"
)

// saves exercises every kind of write: a first file, entries, a vote alone, a replacement file, and an append to the
// replacement.
var saves = append(slices.Clone(earlierWrites), raftlog.Write{Snapshot: snapshot(20, 2)}, raftlog.Write{Entries: entries(21, 2)}, raftlog.Write{HardState: state(3, 1, 21)})

// after describes a disk that has made the first n saves.
func after(t *testing.T, n int) string {
	t.Helper()
	image, _, err := raftlog.Decode(fileOf(saves[:n]...))
	must(t, err)
	return describe(image)
}

// wantDurable demands that a power cut now, of any kind, would leave one of the wanted images in dir.
func wantDurable(t *testing.T, m *faulty.Machine, dir string, wanted ...string) {
	t.Helper()
	for _, loss := range faulty.Losses {
		files, err := m.Survivors(loss)
		must(t, err)
		image, _, err := raftlog.Decode(files[filepath.Join(dir, logName)])
		if got := describe(image); err != nil || !slices.Contains(wanted, got) {
			t.Fatalf("after losing %s, the disk would hold %s, %v; want one of %q", loss, got, err, wanted)
		}
	}
}

func TestAPowerCutAtAnySyncLeavesTheLastSaveOrTheNext(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	d := open(t, filepath.Join(m.Disk(), "new", "member"), "empty")
	for i, w := range saves {
		m.BeforeSync = func() error {
			wantDurable(t, m, d.dir, after(t, i), after(t, i+1))
			return nil
		}
		must(t, d.Save(w))
		wantDurable(t, m, d.dir, after(t, i+1))
	}
}

func TestADirectoryThatAKilledStartMadeSurvivesAPowerCut(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	for left, dir := range map[string]string{"member": "member", "parent": "parent/member"} {
		must(t, os.Mkdir(filepath.Join(m.Disk(), left), 0o700))
		d := open(t, filepath.Join(m.Disk(), dir), "empty")
		must(t, d.Save(saves[0]))
		wantDurable(t, m, d.dir, after(t, 1))
	}
}

// atEachSync replays saves once for each sync that they make, and calls fault in place of that sync. It then gives
// check the disk, the index of the save that met the fault, and that save's error.
func atEachSync(t *testing.T, m *faulty.Machine, fault func() error, check func(d *Disk, save int, err error)) {
	for target := 1; ; target++ {
		dir, err := os.MkdirTemp(m.Disk(), "")
		must(t, err)
		d, syncs := open(t, dir, "empty"), 0
		m.BeforeSync = func() error {
			if syncs++; syncs == target {
				return fault()
			}
			return nil
		}
		save := 0
		for ; syncs < target; save++ {
			if save == len(saves) {
				return
			}
			must(t, err)
			err = saveUnlessKilled(d, saves[save])
		}
		check(d, save-1, err)
		m.BeforeSync = nil
	}
}

// errKilled is thrown as a panic, so that Save gets no more chance to tidy up than a killed process would.
var errKilled = errors.New("killed")

func saveUnlessKilled(d *Disk, w raftlog.Write) (err error) {
	defer func() {
		if thrown := recover(); thrown == errKilled {
			err = errKilled
		} else if thrown != nil {
			panic(thrown)
		}
	}()
	return d.Save(w)
}

// A kill loses nothing from the kernel's cache, so the next Open may read a write that was never synced.
func TestWhatOpenReturnsAfterAKillSurvivesAPowerCut(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	atEachSync(t, m, func() error { panic(errKilled) }, func(d *Disk, save int, _ error) {
		must(t, d.Close())
		d, image, err := Open(d.dir, quiet)
		must(t, err)
		defer d.Close()
		wantDurable(t, m, d.dir, after(t, save), after(t, save+1))
		wantDurable(t, m, d.dir, describe(image))
	})
}

func TestAFailedSyncFailsTheSaveWhichCanBeRepeated(t *testing.T) {
	m := faulty.Inside(t)
	if m == nil {
		return
	}
	atEachSync(t, m, func() error { return syscall.EIO }, func(d *Disk, save int, err error) {
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("save %d met a failed sync, and returned %v", save, err)
		}
		wantDurable(t, m, d.dir, after(t, save), after(t, save+1))
		for ; save < len(saves); save++ {
			must(t, d.Save(saves[save]))
			wantDurable(t, m, d.dir, after(t, save+1))
		}
	})
}
