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
// when one of them is slow to answer, so that a cell which is down holds up only those IDs. See net/cells/vouch.go. The same word
// tells which IDs its callers may still go by. It never shows that a cell has no tenants: one that was removed can run on.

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

// word returns what the cell's store has lately said, or nil.
func (c *cell) word(now clock.Instant) *neighbors {
	if n := c.neighbors.Load(); n != nil && n.cluster == c.identity.Load().Cluster && n.heard.Within(neighborsLife, now) {
		return n
	}
	return nil
}

// is reports whether a store's neighbor is this cell. A cell that has never answered is known only by its addresses.
func (c *cell) is(neighbor wire.Neighbor) bool {
	founder := c.identity.Load().Descent.Founder
	isConfigured := func(a ids.Address) bool { return slices.Contains(c.config.Store, a) }
	return neighbor.Founder == founder || founder == c.config.Cluster && slices.ContainsFunc(neighbor.Store, isConfigured)
}

// isSilentAs reports whether a neighbor is this cell, and has yet to answer. A cell that was given its ID knows no more than that.
func (c *cell) isSilentAs(neighbor wire.Neighbor) bool {
	unheard := c.served.Load() == 0 && c.identity.Load().Cluster == c.config.Cluster
	return unheard && c.is(neighbor) && !wire.Foreign(neighbor.Cluster, c.config.Cluster)
}

// isRebuiltAs reports whether another of the client's cells is linked to a stranger at all of this one's addresses, and knows that this
// one is nowhere else. The client then has that cell, as it would if it were started now.
func (c *cell) isRebuiltAs(stranger ids.ClusterID) bool {
	own, now := c.identity.Load().Descent.Founder, clock.Now()
	return stranger != own && slices.ContainsFunc(c.all, func(other *cell) bool {
		n := other.word(now)
		if n == nil || other == c {
			return false
		}
		theirs, _ := n.addressesOf(stranger)
		haveGoneOver := func(addresses []ids.Address) bool {
			return !slices.ContainsFunc(addresses, func(a ids.Address) bool { return !slices.Contains(theirs, a) })
		}
		old, known := n.addressesOf(own)
		return known && haveGoneOver(c.config.Store) && (slices.Contains(n.Former, own) || haveGoneOver(old))
	})
}

func (n *neighbors) addressesOf(founder ids.ClusterID) (_ []ids.Address, known bool) {
	at := slices.IndexFunc(n.Cells, func(cell wire.Neighbor) bool { return cell.Founder == founder })
	if at < 0 {
		return nil, false
	}
	return n.Cells[at].Store, true
}

// askOthersForNeighbors gets the word that isRebuiltAs needs. Each cell has a lock of its own, so that is left to goroutines.
func (c *cell) askOthersForNeighbors() {
	if !c.inquiries.askedOthers.TryReset(neighborsPause, clock.Now()) {
		return
	}
	for _, other := range c.all {
		if other != c && other.identity.Load().Cluster != 0 {
			go asyncClient{other}.AskForNeighbors()
		}
	}
}

// Vouches implements async.Cell.
func (c asyncClient) Vouches(now clock.Instant, tenant ids.TenantID, other async.Cell) bool {
	theirs, n := other.(asyncClient), c.word(now)
	if founder := theirs.identity.Load().Descent.Founder; founder != 0 && founder == c.identity.Load().Descent.Founder {
		return true
	}
	if n == nil {
		return false
	}
	//plant:namesake-vouched-for drop term1
	return !n.Doubts(tenant) && (slices.ContainsFunc(n.Cells, theirs.is) || theirs.isVacant())
}

// Accounts implements async.Cell.
func (c asyncClient) Accounts(cluster ids.ClusterID) (accounts, sure bool) {
	n := c.neighbors.Load()
	if n == nil {
		return false, false
	}
	sure = c.word(clock.Now()) != nil
	if slices.Contains(n.Former, cluster) {
		return true, sure
	}
	isSilentCell := func(neighbor wire.Neighbor) bool {
		//plant:linked-name-accepted value = true
		given := slices.ContainsFunc(c.all, func(own *cell) bool { return own.isSilentAs(neighbor) })
		return given && (neighbor.Founder == cluster || neighbor.Cluster == cluster)
	}
	return slices.ContainsFunc(n.Cells, isSilentCell), sure
}

// AskForNeighbors implements async.Cell.
func (c asyncClient) AskForNeighbors() {
	now := c.beginEvent()
	defer c.endEvent(now)
	q := &c.inquiries
	gap := min(neighborsGap<<min(q.vainAsks, 16)/2, neighborsPause)
	if c.word(now) != nil {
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
