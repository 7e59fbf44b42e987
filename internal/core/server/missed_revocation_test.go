package server

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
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

// servesAfter lets time pass, and reports whether a request is then served in a round that a majority grants. The grant of
// "a" says that the revoked keys last changed at some revision.
func (s *fixture) servesAfter(d time.Duration, keysAt ids.Revision) bool {
	s.pass(d)
	s.takeAnswers()
	s.ask(wire.Request{Tenant: 1})
	for range 3 {
		s.renew()
		s.grantWith(func(g *msg.Grant) { g.KeysAt = keysAt }, "a")
		s.grant("b", "d")
	}
	return slices.ContainsFunc(s.takeAnswers(), func(r wire.Reply) bool { return r.Verdict == wire.Issued })
}

func TestPrimaryThatCannotGetTheRevokedKeysStopsUntilTheyCome(t *testing.T) {
	s := begin(t)
	for waited := time.Second; waited <= 12*time.Second; waited += time.Second {
		if served := s.servesAfter(time.Second, s.catalog.Applied.Revision+1); served != (waited <= keysGrace-time.Second) {
			t.Fatalf("%v after a revocation that the view lacks, served = %v", waited, served)
		}
	}
	if err := s.Ready(s.at); err != errMissedRevocation {
		t.Errorf("Ready = %v; want %v", err, errMissedRevocation)
	}
	s.submit(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: math.MaxInt64}}})
	if !s.servesAfter(0, s.catalog.RevokedKeys.Revision) {
		t.Error("the server has the list, and still issues nothing")
	}
}

func TestPrimaryThatHearsOfARevocationLateGetsNoGrace(t *testing.T) {
	s := begin(t)
	if s.servesAfter(10*time.Second, s.catalog.Applied.Revision+1) {
		t.Error("the server issued, though it may have lacked a revocation for 10 s")
	}
}

// The member's key is then revoked, and its address is given to an honest member.
func TestFalseNewsOfARevocationEndsWithTheLiarsGrants(t *testing.T) {
	s := begin(t)
	s.servesAfter(10*time.Second, 1<<60)
	s.servesAfter(0, 0) // This request arrives before the honest grant.
	if !s.servesAfter(0, 0) {
		t.Error("an earlier grant's news still stops the server")
	}
}
