package store

import (
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/reads"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/wire"
)

// redirectOrDeny answers from a current catalog. If the whole store has gone back, that may lack a tenant whose creation was
// confirmed, so a fresh mark must agree before a tenant is called unknown. A store without servers has nobody to ask.
func (m *Member) redirectOrDeny(request wire.Request, asker msg.Asker) {
	switch {
	case request.Mode == wire.Locate || m.replica.ServedCatalog().GroupOf(request.Tenant) != nil || !m.hasServerToAsk():
		m.redirect(request, asker)
	case m.markQuery.full():
		m.refuse(request, asker, wire.Overloaded)
	default:
		m.withFreshMark(func(mark trail.Mark) { m.denyByMark(request, asker, mark) })
	}
}

func (m *Member) denyByMark(request wire.Request, asker msg.Asker, mark trail.Mark) {
	answer := func(request wire.Request, asker msg.Asker) {
		if mark != (trail.Mark{}) && m.catalog.Admits(mark) {
			m.redirect(request, asker)
		} else {
			m.refuse(request, asker, wire.NoStore)
		}
	}
	if m.catalog.Admits(mark) {
		answer(request, asker)
	} else { // The mark is later than the first read, so this member may only lag.
		m.onceCurrent(reads.WholeCatalog, request, asker, answer)
	}
}
