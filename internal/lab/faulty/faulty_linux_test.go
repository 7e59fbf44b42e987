package faulty

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// onNewMachine makes the stand-ins in this process use a new machine.
func onNewMachine(t *testing.T) *Machine {
	m, err := Open(t.TempDir())
	must(t, err)
	own = m
	t.Cleanup(func() { own = nil })
	return m
}

func TestEachFaultMovesOnlyItsOwnClocks(t *testing.T) {
	m := onNewMachine(t)
	m.SetClockRate(0)
	read := m.settings.clock.read
	boot, monotonic, wall := read(unix.CLOCK_BOOTTIME), read(unix.CLOCK_MONOTONIC), Now()

	wake := m.Suspend()
	m.StepClocks(time.Hour)
	wake()
	m.StepWallClock(-3 * time.Hour)

	if got := time.Duration(read(unix.CLOCK_BOOTTIME) - boot); got != time.Hour {
		t.Errorf("CLOCK_BOOTTIME moved by %v; want the hour of sleep, and no real time", got)
	}
	if got := time.Duration(read(unix.CLOCK_MONOTONIC) - monotonic); got != 0 {
		t.Errorf("CLOCK_MONOTONIC moved by %v while frozen and asleep", got)
	}
	if got := Now().Round(0).Sub(wall).Round(time.Hour); got != -2*time.Hour {
		t.Errorf("the wall clock moved by %v; want -2h", got)
	}
	if got := time.Until(Now()).Round(time.Hour); got != 0 {
		t.Errorf("a deadline made from Now is out by %v", got)
	}
}

func TestASlowClockLosesItsShareOfRealTime(t *testing.T) {
	m := onNewMachine(t)
	m.SetClockRate(0.96)
	c := &m.settings.clock
	if got := time.Duration(c.gainedAt(c.since.Load() + int64(1000*time.Hour))); got != -40*time.Hour {
		t.Errorf("in 1000 hours the clock gained %v; want -40h", got)
	}
}

func TestAPowerCutKeepsOnlyWhatWasSynced(t *testing.T) {
	for loss, want := range map[Loss]map[string]string{
		AllUnsynced:  {"appended": "old", "truncated": "old", "replaced": "old", "only named": ""},
		UnsyncedData: {"appended": "old", "truncated": "", "replaced": "", "only named": "", "never named": "new"},
	} {
		m := onNewMachine(t)
		path := func(name string) string { return filepath.Join(m.Disk(), name) }
		write := func(name, text string) { must(t, os.WriteFile(path(name), []byte(text), 0o600)) }
		sync := func(name string) {
			file, err := os.Open(path(name))
			must(t, err)
			defer file.Close()
			must(t, Sync(file))
		}
		for _, name := range []string{"appended", "truncated", "replaced"} {
			write(name, "old")
			sync(name)
		}
		write("only named", "new")
		sync(".")
		write("appended", "old and new")
		write("truncated", "new")
		write("next", "new")
		must(t, os.Rename(path("next"), path("replaced")))
		write("never named", "new")
		sync("never named")

		must(t, m.CutPower(loss))

		files, err := m.Survivors(AllUnsynced)
		must(t, err)
		got := map[string]string{}
		for path, data := range files {
			got[strings.TrimPrefix(path, m.Disk()+"/")] = string(data)
		}
		if !maps.Equal(got, want) {
			t.Errorf("after losing %s, the disk holds %q; want %q", loss, got, want)
		}
	}
}
