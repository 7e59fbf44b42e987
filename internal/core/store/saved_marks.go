package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

// Only a server's file can stop old disks from undoing an advance after a blackout. So an announced offset is put in use only once
// most servers have saved a mark of the announcement. Other commands take effect at once, but wait likewise to be confirmed: see
// confirmations.go. spec/saved.pml models this.

// saveWait is how long a command waits for those servers, whose disks may hang. It is a twentieth of a command's 10 s.
const saveWait = 500 * time.Millisecond

// savedMarks is a leader's wait for the servers' files.
type savedMarks struct {
	byServer map[ids.Address]trail.Mark
	awaited  ids.Revision // The last announcement when the wait began, or zero.
	since    clock.Instant
}

func (m *Member) handleSavedMark(from ids.Address, mark trail.Mark) {
	saved, c := &m.duties.savedMarks, &m.duties.confirmations
	before, after := saved.byServer[from].Position.Revision, mark.Position.Revision
	if !m.Leading() || m.catalog.Servers[from] == nil || ids.EraOf(mark.Position.Term) != m.catalog.Era || after <= before {
		return
	}
	if saved.byServer == nil {
		saved.byServer = map[ids.Address]trail.Mark{}
	}
	saved.byServer[from] = mark
	fleet, committee := c.fleet.noteSaved(before, after), slices.Contains(c.committee.servers, from) && c.committee.noteSaved(before, after)
	if fleet || committee {
		m.confirmSaved()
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
	if m.savesLacking(nil, saved.awaited) <= 0 || !saved.since.Within(saveWait, m.now) {
		m.proposeOnce(&m.duties.saved, &catalog.Command{Saved: &catalog.Saved{ByEnough: saved.awaited}})
		saved.awaited = 0
	}
}

// savesLacking returns how many more of some servers must save a mark of a revision, for most to have. Nil stands for all that are live.
func (m *Member) savesLacking(servers []ids.Address, revision ids.Revision) int {
	servers = m.orAllLive(servers)
	lacking := min(len(servers)/2+1, len(servers))
	for _, server := range servers {
		if m.duties.savedMarks.byServer[server].Position.Revision >= revision {
			lacking--
		}
	}
	return lacking
}

func (m *Member) orAllLive(servers []ids.Address) []ids.Address {
	if servers == nil {
		for _, s := range m.catalog.ServersWhere(func(s *view.Server) bool { return s.State == view.Live }) {
			servers = append(servers, s.Address)
		}
	}
	return servers
}
