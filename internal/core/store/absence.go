package store

import "github.com/ledgerline/tso/internal/core/wire"

// absence returns the answer for a tenant that a current catalog lacks. Package cellsearch relies on its first two cases.
func (m *Member) absence(request wire.Request) wire.Reply {
	c := m.replica.ServedCatalog()
	switch w := c.Cells.Find(request.Tenant); {
	case w.Expected:
		return wire.Reply{Verdict: wire.Refused, Reason: wire.Arriving}
	case w.Left:
		return request.TellMoved(&wire.MovedTo{Name: w.Cell.Label(), Founder: w.Cell.ID, Store: w.Cell.Members})
	case !c.IsDrill() && !m.detector.At(m.now, m.catalog).HearsAny():
		return wire.Reply{Verdict: wire.UnknownTenant, Reason: wire.NoPrimary}
	}
	return wire.Reply{Verdict: wire.UnknownTenant}
}
