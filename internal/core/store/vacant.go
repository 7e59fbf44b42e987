package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// adoptWait is how long a vacant group waits for one of its own servers to return, before any live server will do.
	adoptWait     = time.Second
	adoptInterval = 100 * time.Millisecond
)

// adoptVacant proposes giving the vacant groups, which have no primary and no live standby, to any live servers.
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
	case m.now.Sub(d.vacantSince) >= adoptWait || m.absenteesAreGone():
		m.proposeOnce(&d.adopt, &catalog.Command{Adopt: &struct{}{}})
	}
}

// absenteesAreGone reports whether the vacant groups' servers that are not live have all been silent for adoptWait, while
// others renewed. Servers renew throughout a restart of the store, so a dead one need not be waited for afterwards.
func (m *Member) absenteesAreGone() bool {
	returning := map[ids.Address]bool{}
	for _, c := range m.contacts.all {
		if s := m.catalog.Servers[c.address]; c.heard.Within(adoptWait, m.now) && (s == nil || s.State != catalog.Live) {
			returning[c.address] = true
		}
	}
	awaits := func(g *catalog.Group) bool {
		return slices.ContainsFunc(g.Members, func(a ids.Address) bool { return returning[a] })
	}
	return !m.contacts.renewingSince.Within(adoptWait, m.now) && !slices.ContainsFunc(m.catalog.Vacant(), awaits)
}
