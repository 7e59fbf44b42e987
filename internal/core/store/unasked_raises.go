package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// raiseOverdueAfter is half of catalog.Lead: later than any routine raise, and before a group's values begin to lag.
const raiseOverdueAfter = 1500 * time.Millisecond

// raiseOverdue proposes ceilings for the servers that renew their leases, but whose raises are being lost. Their
// grants bring them the result, so a server that can serve at all keeps up with real time.
//
// The entry says nothing of what their groups have passed.
func (m *Member) raiseOverdue() {
	if m.catalog.Version < version.UnaskedRaises || !m.replica.CanCommit() {
		return
	}
	var raise catalog.SharedRaise
	low := m.time() + stamp.Span(raiseOverdueAfter)
	for _, server := range m.detector.All() {
		c := m.contacts.byIncarnation[server.Incarnation]
		overdue := !c.raised.Within(raiseOverdueAfter, m.now) && c.Heard.Within(raiseOverdueAfter, m.now) && !c.Resting(m.now)
		if overdue && m.servers().Record(server) != nil && m.catalog.HasCeilingBelow(c.Address, low) {
			raise.Add(c.Incarnation, 0, 0)
		}
	}
	if raise.Incarnations != nil {
		m.propose(&catalog.Command{SharedRaise: &raise})
	}
}
