package node

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/transport"
)

func TestProcessHearsNoPeerBeforeItKnowsWhichKeysAreRevoked(t *testing.T) {
	s := Shell{startedAt: clock.Never, Keyring: ticket.NewKeyring(trust.Server, 0, new(trust.Revocations))}
	receive := s.onceInformed(func([]transport.Arrival) { t.Error("a peer's message was delivered") })
	receive([]transport.Arrival{{From: "thief:1", Role: trust.Store}})
}

// The list on a member's disk, or beside its certificate, may lack the key of a member that has been revoked since.
func TestMemberWithAnOldListOfRevokedKeysHearsNoPeer(t *testing.T) {
	s := Shell{startedAt: clock.Never, Keyring: ticket.NewKeyring(trust.Store, ticket.DefaultLife, new(trust.Revocations))}
	s.Keyring.Revoke(time.Now(), []ids.RevokedKey{{Key: 7, Until: time.Now().Add(time.Hour).UnixMilli()}})
	receive := s.onceInformed(func([]transport.Arrival) { t.Error("a peer's message was delivered") })
	receive([]transport.Arrival{{From: "thief:1", Role: trust.Store}})
}

func TestCallerIsAskedForRevokedKeysOnlyIfItIsAMemberAndKnownMembersStaySilent(t *testing.T) {
	s := Shell{startedAt: 1}
	due := s.startedAt.Add(callerDelay)
	if s.shouldAsk(s.startedAt, trust.Store) || s.shouldAsk(due-1, trust.Store) {
		t.Error("a caller was asked before the known members had had their time")
	}
	if member, server := s.shouldAsk(due, trust.Store), s.shouldAsk(due, trust.Server); !member || server {
		t.Errorf("a member is asked: %t; a server is asked: %t", member, server)
	}
}
