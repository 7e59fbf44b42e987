package store

import (
	"time"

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
	case m.now.Sub(d.vacantSince) >= adoptWait:
		m.proposeOnce(&d.adopt, &catalog.Command{Adopt: &struct{}{}})
	}
}
