package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// A long list of tenants goes ahead of its command, one part at a time: see catalog/lists.go. The parts grow as TCP's window does,
// until one takes longer to commit than a small entry would. So the links' delay costs few round trips, and their rate holds no other
// entry up for long.

const (
	// These are the numbers of tenants in a part. A link would not report a smaller one as a large message, and so would look
	// broken while that held up its probes.
	leastPart = largeTenants
	mostPart  = 8 * leastPart
	// partTime is how long a part may take among near members with quick disks, and still be followed by a larger one.
	partTime = 300 * time.Millisecond
)

// listing is the leader's progress with the list of the first waiting submission.
type listing struct {
	of       *catalog.Submit
	id       catalog.ListID
	part     int           // The size of the latest part.
	proposed clock.Instant // When that was proposed, or zero once it has been applied.
	applied  clock.Instant // When the last one was.
}

// goesAhead reports whether a submission's tenants go through the log before it. A list that is too long is only refused.
func (m *Member) goesAhead(s *catalog.Submit) bool {
	count := len(s.Operations[0].Tenants)
	return m.catalog.Version >= version.ListsGoAhead && count >= 2*leastPart && count <= catalog.MaxCommandTenants
}

// sendList proposes the next part of a submission's list, if that is due. It reports whether the catalog has the whole list.
func (m *Member) sendList(s *catalog.Submit) (whole bool) {
	l, tenants := &m.duties.submissions.listing, s.Operations[0].Tenants
	// Each of a failover's entries would otherwise wait behind a part.
	if l.proposed != 0 || !m.caughtUp() || m.failsOver() && l.applied.Within(backlogLimit, m.now) {
		return false
	}
	if l.of != s {
		*l = listing{of: s, id: catalog.IDOfList(tenants), part: leastPart}
	}
	listed := m.catalog.Listed(l.id)
	if listed == len(tenants) {
		return true
	}
	part := &catalog.ListPart{Of: l.id, Before: uint32(listed), Tenants: tenants[listed:]}
	if len(part.Tenants) >= l.part+leastPart {
		part.Tenants = part.Tenants[:l.part]
	}
	if m.propose(&catalog.Command{List: part}) {
		l.proposed = m.now
	}
	return false
}

// noteListPart follows each part that is applied, and sizes the next.
func (m *Member) noteListPart() {
	l := &m.duties.submissions.listing
	if l.proposed == 0 || !m.caughtUp() {
		return
	}
	took := m.now.Sub(l.proposed)
	l.proposed, l.applied, m.tickAt = 0, m.now, m.now
	if took <= partTime+2*(m.peers.VotersSyncTime()+m.peers.Distance()) { // A commit takes up to two syncs and two round trips.
		l.part = min(2*l.part, mostPart)
	} else {
		l.part = max(l.part/2, leastPart)
	}
}

// withoutList returns the entry for a submission whose list the catalog has.
func (l *listing) withoutList() *catalog.Submit {
	op := l.of.Operations[0]
	op.Tenants = nil
	return &catalog.Submit{Request: l.of.Request, Operations: []catalog.Operation{op}, List: l.id}
}
