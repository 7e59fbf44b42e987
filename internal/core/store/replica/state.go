package replica

import (
	"cmp"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/view"
)

// This file has what a replica's owner may ask of it. None of the results may be changed.

// Serving reports whether this member may act on its catalog. The member must be proven (see join.go), and the
// catalog must already show the end of any restart of the store that has begun.
func (r *Replica) Serving() bool {
	return r.failure == nil && r.life.IsProven() && servable(r.catalog, ids.EraOf(r.log.Term()))
}

// servable reports whether a catalog has opened an era, at a version that this build serves: see upgrade.go.
func servable(c *catalog.Catalog, era ids.Era) bool {
	return c.Era == era && !c.Restarting() && !c.Version.BelowFloor()
}

// Send sends a message in the name of the cluster.
func (r *Replica) Send(to ids.Address, message *msg.Message) {
	message.Cluster = r.cluster
	r.config.Outbox.Send(to, message)
}

// Err is non-nil once this member must stop, because it was started in the wrong cluster or its build is too old. The
// member applies no entry after that.
func (r *Replica) Err() error { return r.failure }

// Cluster returns the ID of this member's cluster, or zero if it knows of none.
func (r *Replica) Cluster() ids.ClusterID { return cmp.Or(r.catalog.Cluster, r.cluster) }

// ClusterHeardOf is like Cluster, but ignores the catalog, which may be a second store's.
func (r *Replica) ClusterHeardOf() ids.ClusterID { return r.cluster }

// Installing reports whether this member is saving a log or a term that replaces its own.
func (r *Replica) Installing() bool { return r.life.Installing() }

// Latest returns the latest committed membership that this member has heard of, or else its --peers.
func (r *Replica) Latest() *view.Membership { return &r.latest }

// Peers returns what this member knows of the others.
func (r *Replica) Peers() *peers.Table { return &r.peers }

// Log returns the member's log.
func (r *Replica) Log() *storage.Log { return &r.log }

// Leader returns the store's leader, or nil if there is none or it has gone quiet.
func (r *Replica) Leader() *peers.Peer { return r.role.leader }

// Led returns when this member last knew of a leader.
func (r *Replica) Led() clock.Instant { return r.led }

// AppliedOwnTerm reports whether the catalog holds an entry of the present term, and so all that earlier leaders committed.
func (r *Replica) AppliedOwnTerm() bool { return r.catalog.Applied.Term == r.log.Term() }

// Hears reports whether the process at an address sends this member heartbeats, as a peer or as an outsider.
func (r *Replica) Hears(address ids.Address) bool {
	return r.outsiders[address].Within(peers.ReachTimeout, r.now) || r.peers.ReachableAt(address)
}

// ReplacedBy returns the ID of a cluster that has been restored in place of this one, in hexadecimal, or "".
func (r *Replica) ReplacedBy() string { return r.hearsay.ReplacedBy() }
