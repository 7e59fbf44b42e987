package store

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// reportSaved tells the catalog how far the members have saved the log, if an announced offset is waiting for the
// members to save it. catalog/offsets.go says why an offset waits.
func (m *Member) reportSaved() {
	if !m.catalog.HasAnnouncements() {
		return
	}
	saved := catalog.Saved{ByHealthy: m.savedBy(func(p *peer) bool { return p == m.self || m.voter(p) && !m.barredFromLeading(p) })}
	// A member that has started again may have lost what it saved before. A removed member that does not know it could still join a restart.
	if m.all(m.voter) && m.catalog.Membership.Leaving == "" {
		saved.ByAll = m.savedBy(anyone)
	}
	if m.catalog.Awaits(saved) {
		m.proposeOnce(&m.role.duties.saved, &catalog.Command{Saved: &saved})
	}
}

// savedBy returns the revision up to which all members that match have saved this leader's log. The result is zero
// until they have saved an entry of this leader's term, which shows that this log has replaced any other leader's.
func (m *Member) savedBy(match func(*peer) bool) ids.Revision {
	saved := uint64(math.MaxUint64)
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := m.peerWithID(id); m.catalog.Membership.Has(p.address) && match(p) {
			saved = min(saved, progress.Match)
		}
	})
	if term, _ := m.log.storage.Term(saved); term != m.log.hard.GetTerm() {
		return 0
	}
	return ids.Revision(saved)
}

// absentMember returns the address of a member that is down or not yet proven, or "" if there is none.
func (m *Member) absentMember() ids.Address {
	for _, p := range m.peers {
		if p != m.self && !m.voter(p) && (m.latest.Has(p.address) || m.latest.Leaving == p.address) {
			return p.address
		}
	}
	return ""
}
