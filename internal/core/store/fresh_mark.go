package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/trail"
)

// Members that have all gone back to snapshots agree with each other, so a read finds them current until a server's mark halts
// them. A member that must not answer meanwhile fetches a mark first. spec/marks.pml models this.

const (
	// markQueryLimit is how long a member asks for a mark before it gives up. No server that is further away can hold a lease.
	markQueryLimit = lease.Max
	// maxMarkWaiters bounds the callers that wait for the next query.
	maxMarkWaiters = 4096
)

// markQuery is a member's question for a server's mark. One is open at a time, and callers that come meanwhile share the next.
type markQuery struct {
	token         uint64 // Zero if none is open. It is random, since a snapshot may hold the answer to an earlier one.
	began         clock.Instant
	asked         int // The place among the contacts of the server that was asked last.
	waiting, next []func(trail.Mark)
}

func (q *markQuery) full() bool { return len(q.next) >= maxMarkWaiters }

// withFreshMark calls then with a mark that some server held after this call, or with the zero mark if no server answers.
func (m *Member) withFreshMark(then func(trail.Mark)) {
	m.markQuery.next = append(m.markQuery.next, then)
	m.openMarkQuery()
}

func (m *Member) openMarkQuery() {
	if q := &m.markQuery; q.token == 0 && len(q.next) > 0 {
		q.token, q.began, q.waiting, q.next = m.config.Rand.Uint64()|1, m.now, q.next, nil
		m.askForMark()
	}
}

// mayAskForMark reports whether a server has lately renewed. It need not be registered: none stays so if the store goes back.
func (m *Member) mayAskForMark(c *detector.Server) bool { return c.Heard.Within(lease.Max, m.now) }

func (m *Member) hasServerToAsk() bool { return slices.ContainsFunc(m.detector.All(), m.mayAskForMark) }

// askForMark asks the next such server.
func (m *Member) askForMark() {
	q, contacts := &m.markQuery, m.detector.All()
	for range contacts {
		q.asked = (q.asked + 1) % len(contacts)
		if c := contacts[q.asked]; m.mayAskForMark(c) {
			m.replica.Send(c.Address, &msg.Message{MarkQuery: q.token})
			return
		}
	}
}

// tickMarkQuery asks another server, or gives up.
func (m *Member) tickMarkQuery() {
	switch q := &m.markQuery; {
	case q.token == 0:
	case q.began.Within(markQueryLimit, m.now):
		m.askForMark()
	default:
		m.closeMarkQuery(trail.Mark{})
	}
}

func (m *Member) handleMarkAnswer(from ids.Address, answer *msg.MarkAnswer) {
	if answer.Query == msg.SavedMark {
		m.handleSavedMark(from, answer.Mark)
	}
	//plant:bounds-by-old-mark drop term1
	if answer.Query == m.markQuery.token && m.catalog.Signed(answer.Mark) {
		m.closeMarkQuery(answer.Mark)
	}
}

func (m *Member) closeMarkQuery(mark trail.Mark) {
	waiting := m.markQuery.waiting
	m.markQuery.token, m.markQuery.waiting = 0, nil
	for _, then := range waiting {
		then(mark)
	}
	m.openMarkQuery()
}
