package catalog

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

// maxPredecessors has room for the members of the last three clusters, and so bounds the calls that each member makes.
const maxPredecessors = 3 * view.MaxMembers

// Predecessor is a member of a cluster that this one has replaced. Its disk may still exist, so this cluster's members keep
// calling its address: see store/witness/successors.go.
type Predecessor struct {
	_       struct{} `cbor:",toarray"`
	Cluster ids.ClusterID
	Member  ids.Address
	Stopped stamp.Timestamp // When the restore began, as near as is known by the old cluster's clocks.
}

// Ancestry is the clusters that are known to have had a cluster's tenants before it. Two clusters whose ancestries meet have
// the same tenants, so only one of them may serve.
type Ancestry []ids.ClusterID

func ancestryOf(predecessors []Predecessor, clusters ...ids.ClusterID) Ancestry {
	for _, p := range predecessors {
		clusters = append(clusters, p.Cluster)
	}
	slices.Sort(clusters)
	return slices.DeleteFunc(slices.Compact(clusters), func(id ids.ClusterID) bool { return id == 0 })
}

// Ancestry is empty unless the cluster was restored in place of another.
func (c *Catalog) Ancestry() Ancestry {
	return ancestryOf(c.Predecessors, c.RestoredFrom.Replaced(), c.Founder)
}

// Ancestry returns that of a cluster which is restored from b.
func (b *Backup) Ancestry() Ancestry {
	return ancestryOf(b.Predecessors, b.RestoredFrom.Replaced(), b.Founder, b.Cluster)
}

// HasAny reports whether any of some clusters is in the ancestry.
func (a Ancestry) HasAny(clusters ...ids.ClusterID) bool {
	return slices.ContainsFunc(clusters, func(id ids.ClusterID) bool { return slices.Contains(a, id) })
}

// HasTenantsOf says whether b's cluster has had the same tenants as another backup's. A restore below version 4 records no founder,
// and drops the ancestors whose addresses it takes over.
func (b *Backup) HasTenantsOf(other *Backup) trail.Containment {
	if b.Ancestry().HasAny(other.Ancestry()...) {
		return trail.Contained
	}
	if b.founderUnknown() {
		return trail.Undecided
	}
	return trail.Lacking
}

// FounderUnknown reports whether the cluster may have ancestors that its Ancestry lacks.
func (c *Catalog) FounderUnknown() bool {
	return c.LineIsLonger || c.Founder == 0 && c.RestoredFrom.Replaced() != 0
}

func (b *Backup) founderUnknown() bool {
	return b.LineIsLonger || b.Founder == 0 && b.RestoredFrom.Replaced() != 0
}

// Replaced returns the members that a restore of b replaces: its cluster's, and the latest of those which that had replaced in
// turn. The restore checks that they have stopped, and the new members call them.
func (b *Backup) Replaced(stopped stamp.Timestamp) []Predecessor {
	all := slices.Clone(b.Predecessors)
	for _, member := range b.Peers {
		all = append(all, Predecessor{Cluster: b.Cluster, Member: member, Stopped: stopped})
	}
	return slices.DeleteFunc(all[max(0, len(all)-maxPredecessors):], func(p Predecessor) bool { return !ids.ValidName(p.Member) })
}

// notePredecessors records whom a restore replaces. Below version 4 it leaves out the addresses that this cluster has taken over.
func (c *Catalog) notePredecessors(op Operation) {
	if c.Version < version.Witnesses {
		return
	}
	b, stopped := op.Backup, c.stoppedAt(op)
	if op.Force {
		stopped = op.To
	}
	for _, p := range b.Replaced(stopped) {
		if c.Version >= version.Founders || !c.Membership.Has(p.Member) {
			c.Predecessors = append(c.Predecessors, p)
		}
	}
	if c.Version >= version.Founders && c.RestoredFrom.Replaced() != 0 {
		c.Founder, c.LineIsLonger = cmp.Or(b.Founder, b.RestoredFrom.Replaced(), b.Cluster), b.founderUnknown()
	}
}
