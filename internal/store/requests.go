package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/clock"
	"github.com/ledgerline/tso/internal/wire"
)

const (
	maxReads    = 1024
	readTimeout = 500 * time.Millisecond
)

// reads are requests for tenants that our catalog lacks. It may only be stale, so
// they wait until it has reached whatever was committed when they arrived.
type reads struct {
	waiting []*read
	count   uint64
}

type read struct {
	request wire.Request
	asker   wire.Asker
	arrived clock.Instant
	token   []byte
	index   catalog.Revision // Zero until the leader has confirmed one.
}

// Ask handles a client's request. The store issues nothing, but it knows who does.
func (m *Member) Ask(now clock.Instant, request wire.Request, asker wire.Asker) {
	m.now = now
	m.ask(request, asker)
	m.settle()
}

func (m *Member) ask(request wire.Request, asker wire.Asker) {
	switch verdict := request.Vet(m.catalog.Cluster); {
	case verdict != 0:
		m.answer(request, asker, wire.Reply{Verdict: verdict})
	case !m.serving():
		m.refuse(request, asker, wire.NoStore)
	case m.catalog.GroupOf(request.Tenant) != nil:
		m.direct(request, asker)
	case m.role.leader == nil:
		m.refuse(request, asker, wire.NoStore)
	case len(m.reads.waiting) >= maxReads:
		m.refuse(request, asker, wire.Overloaded)
	default:
		m.reads.count++
		token := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(m.start.nonce)), m.reads.count)
		m.reads.waiting = append(m.reads.waiting, &read{request: request, asker: asker, arrived: m.now, token: token})
		m.node.ReadIndex(token)
	}
}

// direct answers from the catalog as it stands. A stale route costs the client only a hop.
func (m *Member) direct(request wire.Request, asker wire.Asker) {
	switch g := m.catalog.GroupOf(request.Tenant); {
	case g == nil:
		m.answer(request, asker, wire.Reply{Verdict: wire.UnknownTenant})
	case g.Primary == "":
		m.refuse(request, asker, wire.NoPrimary)
	default:
		m.answer(request, asker, wire.Reply{Verdict: wire.Redirected, Route: wire.RouteTo(&m.catalog.View, g)})
	}
}

func (m *Member) refuse(request wire.Request, asker wire.Asker, reason wire.Reason) {
	m.answer(request, asker, wire.Reply{Verdict: wire.Refused, Reason: reason})
}

func (m *Member) answer(request wire.Request, asker wire.Asker, reply wire.Reply) {
	reply.ID, reply.Cluster = request.ID, m.catalog.Cluster
	m.Outbox.Answer(asker, reply)
}

func (m *Member) resolveReads(confirmed []raft.ReadState) {
	for _, state := range confirmed {
		for _, r := range m.reads.waiting {
			if bytes.Equal(r.token, state.RequestCtx) {
				r.index = catalog.Revision(state.Index)
			}
		}
	}
	m.finishReads()
}

func (m *Member) finishReads() {
	m.reads.waiting = slices.DeleteFunc(m.reads.waiting, func(r *read) bool {
		switch {
		case !m.serving() || !r.arrived.Within(readTimeout, m.now):
			m.refuse(r.request, r.asker, wire.NoStore)
		case r.index != 0 && m.catalog.Applied.Revision >= r.index:
			m.direct(r.request, r.asker)
		default:
			return false
		}
		return true
	})
}

// Submit proposes an operator's operation. Its outcome appears in Outcomes, unless
// this member stops leading first; then the operator repeats it elsewhere.
func (m *Member) Submit(now clock.Instant, request catalog.RequestID, op catalog.Operation) error {
	m.now = now
	defer m.settle()
	if op.Kind == catalog.Advance {
		if _, err := m.Plan(now, op); err != nil {
			return err
		}
	}
	if !m.Leading() || !m.serving() || !m.submit(request, op) {
		return m.NotLeader()
	}
	return nil
}

func (m *Member) submit(request catalog.RequestID, ops ...catalog.Operation) bool {
	proposed := m.propose(&catalog.Command{Submit: &catalog.Submit{Request: request, Operations: ops}})
	if proposed && request != 0 {
		m.role.duties.balancer.operators++
	}
	return proposed
}

// caughtUp reports whether this member leads, and its catalog holds all that earlier leaders committed.
func (m *Member) caughtUp() bool {
	return m.Leading() && m.serving() && m.catalog.Applied.Term == m.log.hard.GetTerm()
}

// Plan returns the transfers that an operation would start, and changes nothing.
func (m *Member) Plan(now clock.Instant, op catalog.Operation) ([]*catalog.Transfer, error) {
	m.now = now
	if !m.caughtUp() {
		return nil, m.NotLeader()
	}
	transfers, err := m.catalog.Plan(op)
	if err != nil {
		return nil, err
	}
	for _, p := range m.peers {
		if len(transfers) > 0 && transfers[0].Unheld && !m.voter(p) {
			return nil, &catalog.Error{
				Problem: "store member " + string(p.address) + " is down, and an advance that it misses could be lost with one more disk",
				Next:    "bring it back, or add --force",
			}
		}
	}
	return transfers, nil
}

// NotLeader is the error that sends an operator to the leader.
func (m *Member) NotLeader() error {
	if m.role.leader == nil || m.Leading() {
		return &NotLeaderError{}
	}
	return &NotLeaderError{Leader: m.role.leader.address}
}
