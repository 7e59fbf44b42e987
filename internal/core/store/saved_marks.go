package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Only a server's file can stop old disks from undoing an advance after a blackout. So an announced offset is put in use only once
// most servers have saved a mark of the announcement. spec/saved.pml models this.

// saveWait is how long an advance waits for those servers, whose disks may hang. It is a twentieth of a command's 10 s.
const saveWait = 500 * time.Millisecond

// savedMarks is a leader's wait for the servers' files.
type savedMarks struct {
	byServer map[ids.Address]ids.Revision
	awaited  ids.Revision // The last announcement when the wait began, or zero.
	since    clock.Instant
}

func (m *Member) handleSavedMark(from ids.Address, entry ids.Position) {
	saved := &m.duties.savedMarks
	if !m.Leading() || m.catalog.Servers[from] == nil || ids.EraOf(entry.Term) != m.catalog.Era {
		return
	}
	if saved.byServer == nil {
		saved.byServer = map[ids.Address]ids.Revision{}
	}
	saved.byServer[from] = max(saved.byServer[from], entry.Revision)
}

// useAnnouncedOffsets proposes the second entry of an advance: see catalog/offsets.go. Creations wait for that entry even if a
// restart has put their offsets in use.
func (m *Member) useAnnouncedOffsets() {
	saved := &m.duties.savedMarks
	switch {
	case !m.catalog.HasAnnouncements() && len(m.catalog.Creations) == 0:
		*saved = savedMarks{}
		return
	case m.duties.saved:
		return
	case saved.awaited == 0:
		saved.awaited, saved.since = m.catalog.LastAnnouncement(), m.now
	}
	if m.mostServersHaveSaved() || !saved.since.Within(saveWait, m.now) {
		m.proposeOnce(&m.duties.saved, &catalog.Command{Saved: &catalog.Saved{ByEnough: saved.awaited}})
		saved.awaited = 0
	}
}

// mostServersHaveSaved counts only the live servers that report their saves. Those of older builds do not.
func (m *Member) mostServersHaveSaved() bool {
	reporting, saved := 0, 0
	for address, s := range m.catalog.Servers {
		if s.State != catalog.Live || s.Build.Newest < version.Fourth {
			continue
		}
		reporting++
		if m.duties.savedMarks.byServer[address] >= m.duties.savedMarks.awaited {
			saved++
		}
	}
	return 2*saved > reporting || reporting == 0 || m.catalog.Version < version.Witnesses
}
