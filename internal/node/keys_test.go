package node

import (
	"testing"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/transport"
)

func TestProcessHearsNoPeerBeforeItKnowsWhichKeysAreRevoked(t *testing.T) {
	s := shell{keyring: ticket.NewKeyring(trust.Server, 0, new(trust.Revocations))}
	receive := s.onceInformed(func([]transport.Arrival) { t.Error("a peer's message was delivered") })
	receive([]transport.Arrival{{From: "thief:1", Role: trust.Store}})
}
