package tso

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// A restore makes a cluster with a new ID, whose members refuse the old cluster's clients. But each of their answers has the
// cluster's descent. If that shows it to have taken the place of the client's own, the client follows: it starts a new core
// for that cluster, and keeps its high-water marks. A drill gives no descent, and an earlier cluster's never passes the test.

// unrestored returns the identity of a cluster that has given no descent.
func unrestored(cluster ids.ClusterID) *async.Identity {
	return &async.Identity{Cluster: cluster, Descent: wire.Descent{Founder: cluster}}
}

// noteCluster keeps the identity up to date with the core's choice of a cluster.
func (c *cell) noteCluster(cluster ids.ClusterID) {
	if c.identity.Load().Cluster != cluster {
		c.identity.Store(unrestored(cluster))
	}
}

// noteDescent takes in what a member says of the client's own cluster.
func (c *cell) noteDescent(reply *wire.Reply) {
	c.noteCluster(c.core.Cluster())
	own := c.identity.Load()
	if reply.Descent != nil && reply.Cluster == own.Cluster && *reply.Descent != own.Descent {
		next := *own
		next.Descent = *reply.Descent
		c.identity.Store(&next)
	}
}

// follows moves the client to the cluster of a member that has answered, if that is its own one's successor, and reports whether it did.
func (c *cell) follows(reply *wire.Reply, from ids.Address) bool {
	own := c.identity.Load()
	if c.misled && reply.Cluster == own.Cluster && c.conn.BelievesMember(c.source, from) {
		c.misled = false
	}
	//plant:follow-despite-option drop term2
	if !wire.Foreign(reply.Cluster, own.Cluster) || c.config.Cluster != 0 {
		return false
	}
	next := unrestored(reply.Cluster)
	if reply.Descent != nil {
		next.Descent = *reply.Descent
	}
	isFormer := slices.Contains(own.Former, next.Cluster)
	rebuilt := !isFormer && c.isRebuiltAs(next.Descent.Founder)
	if isFormer && !c.misled || !isFormer && !rebuilt && !next.Descent.Succeeds(own.Descent) {
		c.askOthersForNeighbors()
		return false
	}
	if !c.conn.BelievesMember(c.source, from) {
		return false
	}
	next.Former = append(slices.DeleteFunc(slices.Clone(own.Former), func(id ids.ClusterID) bool { return id == next.Cluster }), own.Cluster)
	news := "the timestamp oracle's cluster was restored, and the client follows it"
	switch {
	case isFormer:
		next.MadeUp = [2]clock.Instant{own.Since, clock.Now()}
	case rebuilt:
		next.Since, news = own.Since, "a new cell has taken the addresses of one that was removed, and the client follows it"
	default:
		next.Since = clock.Now()
	}
	c.identity.Store(next)
	c.served.Store(uint64(next.Cluster))
	c.misled, c.inquiries.stranger = false, ""
	c.replaceCore(next.Cluster, c.withConfigured(c.core.Store()))
	c.core.LocateAt(clock.Now(), from, c.tenant) // Most of the other addresses may be dead.
	c.warnLater(news, "from", own.Cluster.Hex(), "to", next.Cluster.Hex())
	return true
}

// doubtDescent is called when a member proves to be revoked. Its thief may have made a successor up. So until a member that is
// believed answers for the present cluster, the client may return to one that it has left.
func (c *cell) doubtDescent() { c.misled = len(c.identity.Load().Former) > 0 }
