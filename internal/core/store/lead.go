package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
)

// duties is what a leader has in hand. A new leader starts afresh: all progress is in the catalog.
type duties struct {
	vacantSince  clock.Instant
	vacantLooked clock.Instant
	stamped      clock.Instant // When this leader last proposed a command.
	submissions  submissions
	balancer     balancer

	// Each is true while an entry of its kind is on its way through the log.
	restart, revoking, revoked, adopt, saved, round bool
}

func (d *duties) applied(command *catalog.Command) {
	d.restart = d.restart && command.Restart == nil
	d.revoking = d.revoking && command.Revoking == nil
	d.revoked = d.revoked && command.Revoked == nil
	d.adopt = d.adopt && command.Adopt == nil
	d.saved = d.saved && command.Saved == nil
	switch {
	case command.Submit == nil:
	case command.Submit.Request == 0:
		d.round = false
	case d.submissions.proposed > 0: // Or else it is an earlier leader's.
		d.submissions.proposed--
	}
}

// lead proposes whatever the cluster needs next, if this member is a leader that has caught up.
func (m *Member) lead() {
	if !m.Leading() || m.catalog.Applied.Term != m.log.hard.GetTerm() {
		return
	}
	if m.catalog.Restarting() {
		m.openEra()
		return
	}
	m.revoke()
	m.adoptVacant()
	m.reportSaved()
	m.proposeWaiting()
	m.balance()
}

func (m *Member) proposeOnce(pending *bool, command *catalog.Command) {
	if !*pending {
		*pending = m.propose(command)
	}
}

// openEra proposes the Restart. A member stops granting when it enters the era; once
// the grants of a majority that has done so have run out, no server holds a lease,
// not even one that only lost entries knew of.
func (m *Member) openEra() {
	d := &m.role.duties
	era, wait := ids.EraOf(m.catalog.Applied.Term), lease.Outlast(m.longestLease())
	released := func(p *peer) bool { return ids.EraOf(p.heartbeat.Term) == era && p.heartbeat.SinceLastGrant >= wait }
	restart := &catalog.Restart{}
	if m.catalog.Cluster == 0 {
		restart.Cluster, restart.Peers = ids.ClusterID(m.config.Rand.Uint64()|1), m.config.Peers
	} else if m.count(released) < m.majority() {
		return
	}
	m.proposeOnce(&d.restart, &catalog.Command{Restart: restart})
}

func (m *Member) longestLease() time.Duration {
	longest := m.config.Lease
	for _, s := range m.catalog.Servers {
		if s.State != catalog.Revoked {
			longest = max(longest, s.Lease)
		}
	}
	return longest
}

// revoke takes each step of a revocation once a majority agrees to it. For the
// first step that spares needless failovers. For the second it is what makes them
// safe: any majority of grants includes one member of this majority.
func (m *Member) revoke() {
	suspects := m.agreed(catalog.Live, func(p *peer) []ids.Incarnation {
		if !m.heardLately(p) {
			return nil
		}
		return p.heartbeat.Suspects
	})
	if suspects != nil {
		m.proposeOnce(&m.role.duties.revoking, &catalog.Command{Revoking: suspects})
	}
	released := m.agreed(catalog.Revoking, func(p *peer) []ids.Incarnation { return p.heartbeat.Released })
	if released != nil {
		m.proposeOnce(&m.role.duties.revoked, &catalog.Command{Revoked: released})
	}
}

// agreed returns the incarnations in a state that a majority of members list, or nil.
func (m *Member) agreed(state catalog.ServerState, listed func(*peer) []ids.Incarnation) *catalog.Revocation {
	if m.count(func(p *peer) bool { return len(listed(p)) > 0 }) < m.majority() {
		return nil
	}
	var found []ids.Incarnation
	for _, s := range m.catalog.ServersWhere(func(s *catalog.Server) bool { return s.State == state }) {
		if m.count(func(p *peer) bool { return slices.Contains(listed(p), s.Incarnation) }) >= m.majority() {
			found = append(found, s.Incarnation)
		}
	}
	if found == nil {
		return nil
	}
	return &catalog.Revocation{Incarnations: found}
}
