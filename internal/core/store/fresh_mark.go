package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/store/peers"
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
	askedMember   int // Likewise among the members.
	waiting, next []func(trail.Mark)

	relayed map[ids.Address]uint64 // The latest token of each member for which this one has asked a server.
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

// askForMark asks the next server. If none is in hearing, or a first answer is overdue, it also asks through the next member.
func (m *Member) askForMark() {
	q := &m.markQuery
	if m.askServerForMark(q.token) && q.began.Within(lease.Min, m.now) {
		return
	}
	others := m.peers.Addresses(func(p *peers.Peer) bool { return p != m.peers.Self && m.peers.Reachable(p) })
	if len(others) > 0 {
		q.askedMember = (q.askedMember + 1) % len(others)
		m.replica.SendToMember(others[q.askedMember], &msg.Message{MarkQuery: q.token})
	}
}

// relayMarkQuery asks a server with another member's token. So the mark is as fresh as if that member had asked, and no query goes in a circle.
func (m *Member) relayMarkQuery(member ids.Address, token uint64) {
	q := &m.markQuery
	if q.relayed == nil {
		q.relayed = map[ids.Address]uint64{}
	}
	q.relayed[member] = token
	m.askServerForMark(token)
}

// askServerForMark asks the next server that has lately renewed, and reports whether there is one.
func (m *Member) askServerForMark(token uint64) bool {
	q, contacts := &m.markQuery, m.detector.All()
	for range contacts {
		q.asked = (q.asked + 1) % len(contacts)
		if c := contacts[q.asked]; m.mayAskForMark(c) {
			m.replica.Send(c.Address, &msg.Message{MarkQuery: token})
			return true
		}
	}
	return false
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
	for _, p := range m.peers.Members {
		if token, asked := m.markQuery.relayed[p.Address]; asked && token == answer.Query {
			m.replica.SendToMember(p.Address, &msg.Message{MarkAnswer: answer})
		}
	}
	m.takeFreshMark(answer)
}

func (m *Member) takeFreshMark(answer *msg.MarkAnswer) {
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
