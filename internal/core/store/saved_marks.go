package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

// Only a server's file can stop old disks from undoing an advance after a blackout. So an announced offset is put in use only once
// most servers have saved a mark of the announcement. Other commands take effect at once, but wait likewise to be confirmed: see
// confirmations.go. spec/saved.pml models this.

// saveWait is how long a command waits for those servers, whose disks may hang. It is a twentieth of a command's 10 s.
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
	before, round := saved.byServer[from], &m.duties.confirmations
	saved.byServer[from] = max(before, entry.Revision)
	if before < round.awaited && round.awaited <= entry.Revision {
		round.unsaved--
		if round.unsaved <= 0 {
			m.confirmSaved()
		}
	}
}

// useAnnouncedOffsets proposes the second entry of an advance: see catalog/offsets.go. Creations wait for that entry even if a
// restart has put their offsets in use.
func (m *Member) useAnnouncedOffsets() {
	saved := &m.duties.savedMarks
	switch {
	case !m.catalog.HasAnnouncements() && len(m.catalog.Creations) == 0:
		saved.awaited = 0
		return
	case m.duties.saved:
		return
	case saved.awaited == 0:
		saved.awaited, saved.since = m.catalog.LastAnnouncement(), m.now
	}
	if m.savesLacking(saved.awaited) <= 0 || !saved.since.Within(saveWait, m.now) {
		m.proposeOnce(&m.duties.saved, &catalog.Command{Saved: &catalog.Saved{ByEnough: saved.awaited}})
		saved.awaited = 0
	}
}

// savesLacking returns how many more live servers must save a mark of a revision, for most to have.
func (m *Member) savesLacking(revision ids.Revision) int {
	live, saved := 0, 0
	for address, s := range m.catalog.Servers {
		if s.State != view.Live {
			continue
		}
		live++
		if m.duties.savedMarks.byServer[address] >= revision {
			saved++
		}
	}
	return min(live/2+1, live) - saved
}
