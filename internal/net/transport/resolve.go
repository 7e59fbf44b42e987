package transport

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Resolve answers a client's request in the mode wire.Resolve.
func (e *Endpoint) Resolve(request *wire.Request) wire.Reply {
	reply := wire.Reply{ID: request.ID, Verdict: wire.Redirected}
	if peer, address := e.names.InUse(request.Cluster); address.IsValid() {
		reply.Route.Members, reply.Forwarder = []ids.Address{ids.Address(peer)}, ids.Address(address.String())
	}
	return reply
}
