package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// beginWithAParkedValue returns a server, and the value that a request for tenant 1 waits with.
func beginWithAParkedValue(t *testing.T) (*fixture, stamp.Timestamp) {
	s := beginAtRest(t)
	s.ask(wire.Request{ID: 1, Tenant: 1})
	return s, s.parked.unconfirmed[0].taken.first
}

// reported returns what the server has last said that it took in group 1, or zero.
func (s *fixture) reported() (taken stamp.Timestamp) {
	for _, m := range s.Outbox.Messages {
		if p := m.Message.Proposal; p != nil && p.Closing != nil {
			taken = p.Closing.Taken[1]
		}
	}
	return taken
}

// Until that round, another copy of the server's memory may send values that this one knows nothing of.
func TestReportWaitsForAnExclusiveRoundAndCoversParkedValues(t *testing.T) {
	s, parked := beginWithAParkedValue(t)
	s.submit(catalog.Operation{Kind: catalog.Move, Tenants: []ids.TenantID{1}, Target: 2})
	s.pass(proposalInterval)
	if s.reported() != 0 {
		t.Fatal("it reports, though no round has been granted since the seal")
	}
	s.grant(members...)
	if got := s.reported(); got != parked {
		t.Errorf("it reports %d; want %d", got, parked)
	}
}

func TestServerThatStopsTwiceStillReportsWhatItTook(t *testing.T) {
	s, parked := beginWithAParkedValue(t)
	s.Leave(s.at)
	s.Step(s.at, members[0], &msg.Message{Grant: &msg.Grant{Incarnation: s.current.incarnation, Dismissing: true, CanCommit: true}})
	s.grant(members[1:]...)
	if got := s.reported(); got != parked {
		t.Errorf("it reports %d; want %d", got, parked)
	}
}
