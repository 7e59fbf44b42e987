package disk

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/lab/faulty"
)

func runIn(t *testing.T, dir, script string) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %s%v", script, out, err)
	}
}

// outgrow saves enough to go round both files several times.
func (m *member) outgrow(t *testing.T, between func()) {
	t.Helper()
	for range 40 {
		between()
		must(t, m.add(300<<10))
	}
}

// The volume is full before the member can have noticed the last copy.
func TestSavesGoOnThoughACopySharesEveryBlockOfAFullVolume(t *testing.T) {
	for _, earlier := range []string{"true", "cp -a --reflink=always tso first"} {
		v := faulty.NewXFSVolume(t, t.TempDir())
		m := newMember(t, filepath.Join(v.Dir, "tso"))
		m.outgrow(t, func() {})
		runIn(t, v.Dir, earlier)
		m.outgrow(t, func() { m.KeepRoom(0) })
		runIn(t, v.Dir, "cp -a --reflink=always tso copy")
		m.outgrow(t, v.Fill)
		expectLog(t, m.Disk, "catalog", m.last)
	}
}

func TestAMemberTakesBackTheRoomThatItHasLost(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	for _, loss := range []string{"rm " + spareName, "fallocate --dig-holes " + logName, "truncate -s 0 " + spareName} {
		v := faulty.NewVolume(t, t.TempDir())
		m := newMember(t, v.Dir)
		runIn(t, v.Dir, loss)
		must(t, m.Check())
		m.KeepRoom(0)
		v.Fill()
		if room := m.KeepRoom(0); room < 3<<20 {
			t.Errorf("after %q, the member has room for %d bytes", loss, room)
		}
		m.outgrow(t, v.Fill)
	}
}

// The catalog grows between two snapshots, and the volume is filled before the second.
func TestRoomIsTakenAsTheCatalogGrows(t *testing.T) {
	v := faulty.NewXFSVolume(t, t.TempDir())
	m, catalog := newMember(t, v.Dir), strings.Repeat("x", 5<<20)
	m.Saved = func() (raftlog.Write, error) { return snapshotAt(m.last, catalog), nil }
	m.KeepRoom(len(catalog))
	m.outgrow(t, v.Fill)
	if room := m.KeepRoom(20 << 20); room < len(catalog) || room > 10<<20 {
		t.Errorf("on a full volume, the member says that it has room for %d bytes", room)
	}
	must(t, os.Truncate(filepath.Join(v.Dir, "ballast"), 0))
	if room := m.KeepRoom(20 << 20); room < 20<<20 {
		t.Errorf("on an empty volume, the member says that it has room for %d bytes", room)
	}
}
