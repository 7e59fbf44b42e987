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
	// neighborsLife is how long a store's word counts. It is asked again from half of that on.
	neighborsLife = 10 * time.Second
	// neighborsGap is the least time between two questions. Each goes to the next member, so it is what a silent one costs.
	neighborsGap = wire.SlowWait / 2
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
	if founder != 0 && founder == own.Descent.Founder || theirs.isVacant() {
		return true
	}
	if n == nil || n.cluster != own.Cluster || !n.heard.Within(neighborsLife, now) {
		return false
	}
	isConfigured := func(a ids.Address) bool { return slices.Contains(theirs.config.Store, a) }
	isOther := func(cell wire.Neighbor) bool {
		return cell.Founder == founder || founder == theirs.config.Cluster && slices.ContainsFunc(cell.Store, isConfigured)
	}
	// A namesake in a third cell counts too, since it may have gone there from the other.
	//plant:namesake-vouched-for drop term2
	return slices.ContainsFunc(n.Cells, isOther) && !slices.ContainsFunc(n.Cells, func(cell wire.Neighbor) bool { return cell.Doubted.Has(tenant) })
}

// AskForNeighbors implements async.Cell.
func (c asyncClient) AskForNeighbors() {
	now := c.beginEvent()
	defer c.endEvent(now)
	q, gap := &c.inquiries, neighborsGap
	if n := c.neighbors.Load(); n != nil && n.heard.Within(neighborsLife/2, now) { // What it doubts may clear at any moment.
		gap = inquiryGap * 4
	}
	if !c.closed && q.askedNeighbors.TryReset(gap, now) {
		q.turn++
		c.inquire(c.core.Store()[q.turn%len(c.core.Store())], forNeighbors, c.core.Cluster())
	}
}

func (c *cell) takeNeighbors(reply *wire.Reply) {
	switch {
	case wire.Foreign(reply.Cluster, c.core.Cluster()):
	case reply.Reason == wire.Drill && c.core.Cluster() == 0:
		c.neighbors.Store(&neighbors{Neighbors: wire.Neighbors{Vacant: true}, heard: clock.Now()})
	case reply.Neighbors != nil:
		c.neighbors.Store(&neighbors{*reply.Neighbors, reply.Cluster, clock.Now()})
	}
}
