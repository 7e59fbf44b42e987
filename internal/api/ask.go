package api

import (
	"context"
	"fmt"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// ask makes a single request, for HTTP and unary calls. It is always confirmed:
// their clients keep no anchor to check the primary's clock with.
func ask(ctx context.Context, oracle Oracle, req wire.Request) (wire.Reply, error) {
	replies := make(chan wire.Reply, 1)
	askFor(identityOf(ctx), oracle, req, func(reply wire.Reply) { replies <- reply })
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

// askFor is the way from every door to the oracle. A request that gets past it may be relayed with no further check.
func askFor(who trust.Identity, oracle Oracle, req wire.Request, reply func(wire.Reply)) {
	if !who.Tenants.Allow(req.Tenant) {
		reply(wire.Reply{ID: req.ID, Verdict: wire.Forbidden})
		return
	}
	oracle.Ask(req, reply)
}

var malformed = fmt.Sprintf("the tenant must be a number from 1, and the count a number from 1 to %d", stamp.MaxCount)

// explain words a reply that holds no timestamps.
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
