package disk

import (
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/lab/faulty"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestSavesGoOnThoughASecondCopyIsMadeOnAVolumeThatStaysFull(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It depends on when XFS frees blocks.
	v := faulty.NewXFSVolume(t, t.TempDir())
	m := newMember(t, filepath.Join(v.Dir, "tso"))
	m.outgrow(t, func() { m.KeepRoom(0) })
	keepFull := func() { v.Fill(); m.KeepRoom(0) }
	runIn(t, v.Dir, "fallocate -l 1M slack") // Room for the second copy's inodes.
	runIn(t, v.Dir, "cp -a --reflink=always tso first")
	m.outgrow(t, keepFull)
	runIn(t, v.Dir, "rm slack")
	runIn(t, v.Dir, "cp -a --reflink=always tso second")
	m.outgrow(t, keepFull)
	expectLog(t, m.Disk, "catalog", m.last)
}
