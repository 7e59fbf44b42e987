package tso

import (
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A member that was revoked long ago can still sign milestones, and may be the first that a new client hears. So a new client
// does not take one member's milestone as final. Its requests carry it at once, since that is the safe side. It becomes final
// when an audit clears that member, when another member names it, or when the client returns its first value. If two members
// list the first as revoked before any of that, the client goes on as if it had never heard it.

// hearsay is a milestone that one member alone has named.
type hearsay struct {
	cluster   ids.ClusterID
	milestone ids.Milestone
	by        trust.Identity
}

// noteNamer records who has named the milestone in a reply of the store's, before the core takes it.
func (c *Client) noteNamer(reply *wire.Reply) {
	who, number := c.source.Speaker(), reply.Milestone.Number()
	if c.returned || who == nil {
		return
	}
	switch first, heard := c.hearsay[number]; {
	case c.core.NamesLater(reply):
		c.hearsay[number] = hearsay{c.core.Cluster(), reply.Milestone, *who}
	case heard && first.milestone == reply.Milestone && first.by.Key != who.Key:
		delete(c.hearsay, number)
	}
}

// disregardImpostors takes from a core the milestones that never became final, and whose members are now refused.
func (c *Client) disregardImpostors(core *client.Core) {
	for number, h := range c.hearsay {
		if c.conn.IsImpostor(h.by) {
			core.Disregard(h.cluster, h.milestone)
			delete(c.hearsay, number)
		}
	}
}
