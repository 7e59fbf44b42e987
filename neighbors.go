package tso

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// A store knows which of its tenants' IDs the cells that it is linked to may have too. A client of several cells asks it for that
// when one of them is slow to answer, so that a cell which is down holds up only those IDs. See net/cells/vouch.go.

const (
	// neighborsLife is how long a store's word counts.
	neighborsLife = 10 * time.Second
	// neighborsGap is the time after a question until the next member is asked. It doubles while none answers, since each
	// question may cost a handshake, and the members may only be slow.
	neighborsGap = wire.SlowWait / 2
	// neighborsPause is what it doubles to, and the time between questions while the word counts.
	neighborsPause = time.Second
)

// neighbors is a member's word. It is never changed.
type neighbors struct {
	wire.Neighbors
	cluster ids.ClusterID
	heard   clock.Instant
}

// isVacant reports whether the cell has no tenant that it would serve to this client. That lasts until the client hears its ID.
func (c *cell) isVacant() bool {
	n := c.neighbors.Load()
	return n != nil && n.Vacant && (c.identity.Load().Cluster == 0 || n.heard.Within(neighborsLife, clock.Now()))
}

// Vouches implements async.Cell. A cell that has never answered is known only by its addresses.
func (c asyncClient) Vouches(now clock.Instant, tenant ids.TenantID, other async.Cell) bool {
	own, theirs, n := c.identity.Load(), other.(asyncClient), c.neighbors.Load()
	founder := theirs.identity.Load().Descent.Founder
	if founder != 0 && founder == own.Descent.Founder {
		return true
	}
	if n == nil || n.cluster != own.Cluster || !n.heard.Within(neighborsLife, now) {
		return false
	}
	isConfigured := func(a ids.Address) bool { return slices.Contains(theirs.config.Store, a) }
	isOther := func(cell wire.Neighbor) bool {
		return cell.Founder == founder || founder == theirs.config.Cluster && slices.ContainsFunc(cell.Store, isConfigured)
	}
	// A doubt toward any cell counts. The namesake may have gone to a third, or the vacant cluster may be awaiting its restore.
	doubts := slices.ContainsFunc(n.Cells, func(cell wire.Neighbor) bool { return cell.Doubted.Has(tenant) })
	//plant:namesake-vouched-for drop term1
	return !doubts && (slices.ContainsFunc(n.Cells, isOther) || theirs.isVacant())
}

// AskForNeighbors implements async.Cell.
func (c asyncClient) AskForNeighbors() {
	now := c.beginEvent()
	defer c.endEvent(now)
	q, n := &c.inquiries, c.neighbors.Load()
	gap := min(neighborsGap<<min(q.vainAsks, 16)/2, neighborsPause)
	if n != nil && n.heard.Within(neighborsLife, now) {
		gap = neighborsPause
	}
	if !c.closed && q.askedNeighbors.TryReset(gap, now) {
		q.neighborsTurn++
		q.vainAsks++
		c.inquire(c.core.Store()[(uint(q.id)+uint(q.neighborsTurn))%uint(len(c.core.Store()))], forNeighbors, c.core.Cluster()) // The ID is random.
	}
}

func (c *cell) takeNeighbors(reply *wire.Reply) {
	word := reply.Neighbors
	if reply.Reason == wire.Drill && c.core.Cluster() == 0 {
		word = &wire.Neighbors{Vacant: true}
	}
	if word == nil || wire.Foreign(reply.Cluster, c.core.Cluster()) {
		return
	}
	c.neighbors.Store(&neighbors{*word, reply.Cluster, clock.Now()})
	c.inquiries.neighborsTurn -= min(c.inquiries.vainAsks, 1) // The same member is asked next, on the same stream.
	c.inquiries.vainAsks = 0
}
