package node

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/transport"
)

func TestProcessHearsNoPeerBeforeItKnowsWhichKeysAreRevoked(t *testing.T) {
	s := shell{keyring: ticket.NewKeyring(trust.Server, 0, new(trust.Revocations))}
	receive := s.onceInformed(func([]transport.Arrival) { t.Error("a peer's message was delivered") })
	receive([]transport.Arrival{{From: "thief:1", Role: trust.Store}})
}

// The list on a member's disk, or beside its certificate, may lack the key of a member that has been revoked since.
func TestMemberWithAnOldListOfRevokedKeysHearsNoPeer(t *testing.T) {
	s := shell{keyring: ticket.NewKeyring(trust.Store, ticket.DefaultLife, new(trust.Revocations))}
	s.keyring.Revoke(time.Now(), []ids.RevokedKey{{Key: 7, Until: time.Now().Add(time.Hour).UnixMilli()}})
	receive := s.onceInformed(func([]transport.Arrival) { t.Error("a peer's message was delivered") })
	receive([]transport.Arrival{{From: "thief:1", Role: trust.Store}})
}

func TestCallerIsAskedForRevokedKeysOnlyIfItIsAMemberAndKnownMembersStaySilent(t *testing.T) {
	s, began := shell{keyring: ticket.NewKeyring(trust.Store, ticket.DefaultLife, new(trust.Revocations))}, clock.Instant(1)
	for _, now := range []clock.Instant{began, began.Add(callerDelay - 1)} {
		s.noteCallers(now, []transport.Arrival{{From: "member:1", Role: trust.Store}, {From: "server:1", Role: trust.Server}})
		if asked := s.callersToAsk(now); asked != nil {
			t.Errorf("asked %v before the known members had had their time", asked)
		}
	}
	if asked := s.callersToAsk(began.Add(callerDelay)); !slices.Equal(asked, []ids.Address{"member:1"}) {
		t.Errorf("asked %v; want member:1", asked)
	}
}
