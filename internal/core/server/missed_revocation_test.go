package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestPrimaryRefusesAForwarderThatHasMissedARevocation(t *testing.T) {
	for known, want := range map[ids.Revision]wire.Verdict{6: wire.Refused, 7: wire.Issued} {
		s := begin(t)
		s.view.RevokedKeys.Revision = 7
		s.pass(leaseLength / 100)
		s.grant(members...)
		s.pass(leaseLength / 100)
		s.Step(s.at, "other", &msg.Message{Requests: []wire.Request{{ID: 1, Tenant: 1, Count: 1}}, KeysRevision: known})
		s.grant(members...)
		var replies []wire.Reply
		for _, m := range s.Outbox.Messages {
			replies = append(replies, m.Message.Replies...)
		}
		if len(replies) != 1 || replies[0].Verdict != want {
			t.Errorf("a forwarder that knows the revocations up to revision %d got %+v; want verdict %d", known, replies, want)
		}
	}
}

func TestForwarderSaysWhichRevocationsItKnows(t *testing.T) {
	s := begin(t)
	s.view.RevokedKeys.Revision = 7
	s.ask(s.overdue(2))
	for _, m := range s.Outbox.Messages {
		if m.Message.Requests != nil && m.Message.KeysRevision == 7 {
			return
		}
	}
	t.Errorf("none of %d messages forwards the request under revision 7", len(s.Outbox.Messages))
}
