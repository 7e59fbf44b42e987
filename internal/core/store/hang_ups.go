package store

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/fallback"
)

// NoteBacklog takes in the state of this member's sockets. A shell calls it before each Tick.
func (m *Member) NoteBacklog(now clock.Instant, b fallback.Backlog) { m.detector.NoteBacklog(now, b) }

// NoteHangUp takes in that the process at an address has closed its connection to this member, as its kernel does when it dies.
func (m *Member) NoteHangUp(now clock.Instant, address ids.Address) {
	m.TakeRenewals(now)
	m.detector.NoteHangUp(now, address)
	if s := m.catalog.Servers[address]; s != nil && m.detector.Find(s.Incarnation) != nil {
		m.rouse(m.detector.Find(s.Incarnation))
	}
	m.replica.NoteHangUp(now, address)
	m.tickAt = min(m.tickAt, now)
}
