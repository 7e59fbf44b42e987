package store

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/budget"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// An entry costs each member four messages, and a raise or a confirmation of seals costs it next to nothing besides. So while
// one entry of those is on its way through the log, the later ones wait and share the next. None waits beyond a tick, so that
// slow commits do not add up.
//
// A large fleet's routine raises would still have the leader commit one entry after another, however short of time it was. They
// are asked for seconds ahead, so they also wait for the budget.

// maxSharedLength bounds the work of an entry of several proposals, to about a millisecond's. See lengthOf.
const maxSharedLength = 2048

// sharing holds the proposals that wait for the next entry.
type sharing struct {
	waiting  []catalog.Proposal
	length   int
	underWay bool
	awaited  bool // One of them is no routine raise.
	proposed clock.Instant
}

// share proposes p at once, or with others.
func (m *Member) share(p *catalog.Proposal) {
	s, length := &m.duties.sharing, 1+m.lengthOf(p)
	if s.length+length > maxSharedLength && len(s.waiting) > 0 {
		m.proposeShared()
	}
	s.waiting, s.length = append(s.waiting, *p), s.length+length
	m.duties.noteRepeatable(&catalog.Command{Proposal: p})
	s.awaited = s.awaited || p.Blanket == 0 || p.Fenced != 0
	if s.underWay {
		m.tickAt = min(m.tickAt, m.now.Add(tickInterval)) // An idle member ticks less often.
		return
	}
	m.proposeSharedIfDue()
}

func (m *Member) proposeSharedIfDue() {
	s := &m.duties.sharing
	s.underWay = false
	//plant:raises-unspaced cond = true
	if s.awaited || !s.proposed.Within(m.spacingOf(budget.Entry), m.now) {
		m.proposeShared()
	}
}

// proposeShared proposes those that wait. If it cannot, their servers repeat them.
func (m *Member) proposeShared() {
	waiting := m.duties.sharing.waiting
	if len(waiting) == 0 {
		return
	}
	m.duties.sharing = sharing{proposed: m.now}
	command := &catalog.Command{Proposal: &waiting[0], Sharers: waiting[1:]}
	m.duties.sharing.underWay = m.propose(command)
	if !m.duties.sharing.underWay {
		m.duties.forgetRepeatable(command)
	}
}
