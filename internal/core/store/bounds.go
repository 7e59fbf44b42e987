package store

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/reads"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/wire"
)

// bounds are the catalog's Bounds at one position. They take a pass over the groups, which all requests at that position share.
type bounds struct {
	at        ids.Position
	low, high stamp.Timestamp
}

// askBounds handles a request for the bounds of all tenants' timestamps. Any serving member answers, leader or not.
func (m *Member) askBounds(request wire.Request, asker msg.Asker) {
	if !m.Serving() || m.catalog.CheckServes() != nil {
		m.refuse(request, asker, wire.NoStore)
		return
	}
	if m.markQuery.full() {
		m.refuse(request, asker, wire.Overloaded)
		return
	}
	m.withFreshMark(func(mark trail.Mark) {
		answer := func(request wire.Request, asker msg.Asker) { m.answerBounds(request, asker, mark) }
		//plant:bounds-without-read instead answer(request, asker)
		m.onceCurrent(reads.Ceilings, request, asker, answer)
	})
}

// answerBounds answers from a current catalog. That has the entry of any earlier mark, unless the whole store has gone back.
// Without a mark, that cannot be told.
func (m *Member) answerBounds(request wire.Request, asker msg.Asker, mark trail.Mark) {
	//plant:bounds-without-mark drop term2
	if mark == (trail.Mark{}) || !m.catalog.Admits(mark) || m.catalog.CheckKnows(0) != nil {
		m.refuse(request, asker, wire.NoStore)
		return
	}
	if b := &m.bounds; b.at != m.catalog.Applied {
		b.at = m.catalog.Applied
		b.low, b.high = m.catalog.Bounds()
	}
	if m.bounds.low == m.catalog.LeastOffset { // Some primary has yet to say what it has passed.
		m.refuse(request, asker, wire.NoStore)
		return
	}
	m.answer(request, asker, wire.Reply{Verdict: wire.Bounded, First: m.bounds.low, Max: m.bounds.high})
}
