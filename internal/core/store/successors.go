package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
)

// The catalog names a group's successor, but it learns of a server's trouble only a lease later. A group
// that went to such a server would wait out a second lease. So the leader adds what it has heard.

const (
	// adoptWait is how long a group with no live member waits for one, before any server will do.
	adoptWait     = time.Second
	adoptInterval = 100 * time.Millisecond
)

// faltering reports whether a server has been silent, behind or unwell for a few renewals.
func (m *Member) faltering(c *contact, s *catalog.Server) bool {
	limit := missedRenewals * lease.Interval(m.leaseOf(s))
	lasted := func(since clock.Instant) bool { return !max(since, c.registered).Within(limit, m.now) }
	return s != nil && (lasted(c.heard) || lasted(c.keptUp) || !c.well && lasted(c.since))
}

// degraded returns the live servers that falter, or have within a lease. That is what a wrong choice
// would cost; a longer memory would let every hiccup of a busy fleet skew the spread of a failover.
func (m *Member) degraded() (found []ids.Incarnation) {
	for _, c := range m.contacts.all {
		s := m.catalog.Incarnation(c.address, c.incarnation)
		if s != nil && s.State == catalog.Live && (m.faltering(c, s) || c.faltered.Within(s.Lease, m.now)) {
			found = append(found, c.incarnation)
		}
	}
	return found
}

func (m *Member) adoptVacant() {
	d := &m.role.duties
	if !d.vacantLooked.TryReset(adoptInterval, m.now) {
		return
	}
	live := func(s *catalog.Server) bool { return s.State == catalog.Live }
	switch {
	case len(m.catalog.Vacant()) == 0 || len(m.catalog.ServersWhere(live)) == 0:
		d.vacantSince = 0
	case d.vacantSince == 0:
		d.vacantSince = m.now
	case m.now.Sub(d.vacantSince) >= adoptWait:
		m.proposeOnce(&d.adopt, &catalog.Command{Adopt: &struct{}{}})
	}
}
