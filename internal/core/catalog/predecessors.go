package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// maxPredecessors has room for the members of the last three clusters, and so bounds the calls that each member makes.
const maxPredecessors = 3 * MaxMembers

// Predecessor is a member of a cluster that this one has replaced. Its disk may still exist, so this cluster's members keep
// calling its address: see store/witness/successors.go.
type Predecessor struct {
	_       struct{} `cbor:",toarray"`
	Cluster ids.ClusterID
	Member  ids.Address
	Stopped stamp.Timestamp // When the restore began, as near as is known by the old cluster's clocks.
}

// notePredecessors records the members of a backup's cluster, and of those that it had replaced in turn. An address that one
// of this cluster's members has taken over is left out.
func (c *Catalog) notePredecessors(op Operation) {
	if c.Version < version.Witnesses {
		return
	}
	b, stopped := op.Backup, c.stoppedAt(op)
	if op.Force {
		stopped = op.To
	}
	all := slices.Clone(b.Predecessors)
	for _, member := range b.Peers {
		all = append(all, Predecessor{Cluster: b.Cluster, Member: member, Stopped: stopped})
	}
	for _, p := range all[max(0, len(all)-maxPredecessors):] {
		if ids.ValidName(p.Member) && !c.Membership.Has(p.Member) {
			c.Predecessors = append(c.Predecessors, p)
		}
	}
}
