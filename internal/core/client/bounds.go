package client

import (
	"github.com/ledgerline/tso/internal/core/client/batch"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A call for wire.AllTenants asks for the bounds of every tenant's timestamps. That tenant never gets a route, so its requests
// end up at the store, as those for an unknown tenant do.

// serveBounds gives bounds to the calls that had begun when their request was built.
func (c *Core) serveBounds(t *tenant, e *entry, reply *wire.Reply) {
	ended := len(c.Done)
	c.end(t, batch.Span{To: e.begun}, nil)
	for _, call := range c.Done[ended:] {
		call.First, call.Max, call.Origin = reply.First, reply.Max, Origin{Milestone: e.Milestone, asked: e.Milestone}
	}
}
