package scene

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
)

func Creation(tenant ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{tenant}}
}

// SubmitAt gives a command to one member, which may rightly refuse it.
func (s Scenario) SubmitAt(m *sim.Machine, op catalog.Operation) {
	op = s.Named(op)
	s.NoteSubmitted(catalog.RequestID(op.ID), op)
	m.Perform(func(now clock.Instant) {
		op.Basis = new(m.Member().Catalog().Applied)
		_ = m.Member().Submit(now, catalog.RequestID(op.ID), op)
	})
}

func RaftMessages(kinds ...pb.MessageType) func(*msg.Message) bool {
	return func(m *msg.Message) bool {
		return sim.RaftOf(m) != nil && slices.Contains(kinds, sim.RaftOf(m).GetType())
	}
}

// Recovers demands that the store takes a command, and that every tenant is served though a primary dies.
func (s Scenario) Recovers(tenants ...ids.TenantID) {
	s.T.Helper()
	began := s.Now()
	s.Until("the tenant has a primary", func() bool { return s.Primary(2) != nil }) // It has none just after a restart of the store.
	s.Primary(2).Kill()
	s.Perform(Creation(200))
	s.Served()
	s.Expect(s.Now()-began <= sim.RecoveryLimit, "recovery took %v", s.Now()-began)
	s.Run(2 * time.Second) // The judge compares the members' catalogs.
	for _, tenant := range tenants {
		s.Get(s.NewClient(), tenant)
	}
}
