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
		token := binary.BigEndian.AppendUint64(nil, m.config.Rand.Uint64()) // Random, so that no answer to an earlier read can match.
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
