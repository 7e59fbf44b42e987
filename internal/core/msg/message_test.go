package msg

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

func FuzzMessage(f *testing.F) {
	f.Add(codec.Encode(Message{Cluster: 1, Relay: &wire.Request{ID: 1, Tenant: 2, Count: 3}, Relayed: &wire.Reply{ID: 1, Verdict: wire.Redirected, Route: wire.Route{Group: 4, Members: []ids.Address{"a:1"}}}, Renew: &Renew{Round: 1}, Heartbeat: &Heartbeat{Last: ids.Position{Term: 5, Revision: 6}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if message := new(Message); codec.Decode(data, message) == nil {
			codec.Encode(message)
		}
	})
}
