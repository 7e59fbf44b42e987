package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/lab/faulty"
)

// A file system that meets errors often turns itself read-only.
func TestDiskThatHasBecomeReadOnlyCanBeOpened(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	v := faulty.NewVolume(t, t.TempDir())
	file := fileOf(earlierWrites...)
	must(t, open(t, v.Dir, "empty").Close())
	plant(t, v.Dir, file[:len(file)-1])
	v.SetReadOnly(true)
	d := open(t, v.Dir, beforeEnding)
	if _, _, err := Open(v.Dir, quiet); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second Open = %v; want to hear that the directory is in use", err)
	}
	for _, w := range saves[3:5] {
		if err := d.Save(w); !errors.Is(err, syscall.EROFS) {
			t.Errorf("Save = %v; want %v", err, syscall.EROFS)
		}
	}
	v.SetReadOnly(false)
	must(t, d.Save(earlierWrites[3]))
	restart(t, d, ending)
}

// Nobody has used the directory, so its operator has made a mistake, and must hear of it.
func TestNewDirectoryThatIsReadOnlyIsRefused(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	v := faulty.NewVolume(t, t.TempDir())
	v.SetReadOnly(true)
	if _, _, err := Open(v.Dir, quiet); !errors.Is(err, syscall.EROFS) {
		t.Errorf("Open = %v; want %v", err, syscall.EROFS)
	}
}

// Another program takes whatever room is freed. The log is written over several times, compacted, replaced and opened again.
func TestSavesGoOnForGoodOnAVolumeThatOthersHaveFilled(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	v := faulty.NewVolume(t, t.TempDir())
	d, last := open(t, v.Dir, "empty"), uint64(1)
	must(t, d.Save(snapshotAt(last, "first")))
	data := bytes.Repeat([]byte{0xEE}, 64<<10)
	grow := func(by int) {
		for range by / len(data) {
			v.Fill()
			last++
			w := entryAt(last)
			w.Entries[0].Data = data
			must(t, d.Save(w))
		}
	}
	for round := range 8 {
		grow(int(storage.Room{}.Growth()))
		w := snapshotAt(last, fmt.Sprint(round))
		w.Compacts = round%3 != 0
		must(t, d.Save(w))
		if w.Compacts && d.compaction != nil {
			<-d.compaction.done
		}
		grow(len(data))
		expectLog(t, d, fmt.Sprint(round), last)
		if round%4 == 3 {
			d = restart(t, d, fmt.Sprintf("%d@%d/1 %d/1 term=1 vote=0 commit=%[2]d", round, last-1, last))
		}
	}
}

// The core asks for no compaction here. Snapshots grow a little, as events see to, and some records are as large as a catch-up's.
func TestTheDiskAloneKeepsTheLogWithinItsRoom(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	for _, damaged := range []bool{false, true} {
		v := faulty.NewVolume(t, t.TempDir())
		m := newMember(t, v.Dir)
		v.Fill()
		if damaged {
			assert.Must(m.file.WriteAt([]byte("X"), 1))
			must(t, m.Close())
			m = newMember(t, v.Dir)
		}
		catalog := ""
		m.Saved = func() (raftlog.Write, error) {
			catalog += strings.Repeat("x", 5000)
			return snapshotAt(m.last, catalog), nil
		}
		for i := range 90 {
			v.Fill()
			must(t, m.add([]int{100 << 10, 300 << 10, 2 << 20}[i%3]))
		}
		for _, name := range []string{logName, spareName} {
			if size := assert.Must(os.Stat(m.path(name))).Size(); size < 3<<20 {
				t.Errorf("%s has shrunk to %d bytes", name, size)
			}
		}
		must(t, m.Close())
		if image := assert.Must(Read(v.Dir)); uint64(storage.LastOf(image).Revision) != m.last {
			t.Errorf("the log ends at %v; want %d", storage.LastOf(image), m.last)
		}
	}
}

func TestALogThatAMountHasHiddenIsWrittenAnew(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	m := newMember(t, t.TempDir())
	faulty.NewVolume(t, m.dir)
	must(t, m.add(10))
	expectLog(t, m.Disk, "catalog", m.last)
}

func TestOnlyALogThatIsKeptForGoodHoldsItsRoomOnAFullVolume(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	for _, keeping := range []raftlog.Keeping{raftlog.NotKept, raftlog.KeptWhileRoom, raftlog.KeptForGood} {
		v := faulty.NewVolume(t, t.TempDir())
		m := newMember(t, v.Dir)
		v.Fill()
		if keeping == raftlog.NotKept { // Then it is kept because it has been damaged.
			assert.Must(m.file.WriteAt([]byte("X"), 1))
		}
		w := snapshotAt(m.last, "catalog")
		w.SetsAside = keeping
		err := m.Save(w)
		for i := 0; i < 30 && err == nil; i++ {
			v.Fill()
			err = m.add(300 << 10)
		}
		if forGood := keeping == raftlog.KeptForGood; forGood != (err != nil) || forGood != (len(keptLogs(m.dir)) == 1) {
			t.Errorf("with keeping %d, %d logs are kept, and the saves end with %v", keeping, len(keptLogs(m.dir)), err)
		}
	}
}
