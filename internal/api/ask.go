package api

import (
	"context"
	"fmt"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// ask makes one request and waits for the reply, on behalf of an HTTP request or a unary gRPC call. The request is
// always confirmed, because these clients keep no anchor against which to check the primary's clock.
func ask(ctx context.Context, oracle Oracle, req wire.Request) (wire.Reply, error) {
	replies := make(chan wire.Reply, 1)
	askAs(identityOf(ctx), oracle, req, func(reply wire.Reply) { replies <- reply })
	select {
	case reply := <-replies:
		if reply.Verdict == wire.Redirected && len(reply.Route.Members) == 0 {
			reply.Verdict, reply.Reason = wire.Refused, wire.NoPrimary
		}
		return reply, nil
	case <-ctx.Done():
		return wire.Reply{}, ctx.Err()
	}
}

// askAs checks that who may use the tenant, and passes the request to the oracle. HTTP, gRPC and PD requests all come
// through here. No later step checks the tenant again, even if the request is relayed to another server.
func askAs(who trust.Identity, oracle Oracle, req wire.Request, reply func(wire.Reply)) {
	if !who.Tenants.Allow(req.Tenant) {
		reply(wire.Reply{ID: req.ID, Verdict: wire.Forbidden})
		return
	}
	oracle.Ask(req, reply)
}

var malformed = fmt.Sprintf("the tenant must be a number from 1, and the count a number from 1 to %d", stamp.MaxCount)

// explain returns the error message for a reply that holds no timestamps.
func explain(req wire.Request, reply wire.Reply) string {
	switch reply.Verdict {
	case wire.Redirected:
		return fmt.Sprintf("tenant %d is served at %s; ask there", req.Tenant, reply.Route.Members[0])
	case wire.UnknownTenant:
		return fmt.Sprintf("there is no tenant %d; make it with `tso tenant create`", req.Tenant)
	case wire.Forbidden:
		return fmt.Sprintf("this certificate is limited to other tenants than %d", req.Tenant)
	case wire.Malformed:
		return malformed
	}
	return reply.Reason.String() + "; retry shortly"
}
