package witness

import (
	"fmt"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// checkInterval is the least time between two checks of one witness's word.
const checkInterval = 500 * time.Millisecond

// Testimony is the cluster that a process remembers and, if it has said so, that cluster's membership.
type Testimony struct {
	Cluster    ids.ClusterID
	Membership view.Membership
	FromMember bool

	heard   clock.Instant
	checked clock.Instant // When this member last asked the members that the same process named.
}

// Hear records a testimony, and reports whether to check it with the members that it names. That is only if it may be of this
// member's own cluster. Each witness has a timer of its own for that, so a liar neither crowds out the others nor has this member
// dial many addresses.
func (e *Evidence) Hear(now clock.Instant, from ids.Address, t Testimony, own ids.ClusterID) (check bool) {
	if t.Cluster == 0 || e.Overruled(now, from) || len(e.testimony) >= maxWitnesses {
		return false
	}
	t.heard, t.checked = now, e.testimony[from].checked
	check = (own == 0 || own == t.Cluster) && t.checked.TryReset(checkInterval, now)
	e.testimony[from] = t
	return check
}

// hasUnknownChange reports whether a testimony has a settled change of a cluster's members that latest lacks.
func (t Testimony) hasUnknownChange(cluster ids.ClusterID, latest *view.Membership) bool {
	return t.Cluster == cluster && !latest.Includes(&t.Membership)
}

// against returns what the testimony remembers and a log that ends at last lacks, or "".
func (t Testimony) against(last ids.Position, s Store, marksDecide bool) (remembers string) {
	later := last.Before(t.Membership.Updated)
	counts := t.Cluster == s.Cluster && (t.FromMember || !marksDecide)
	//plant:forms-despite-witness drop term2.term1
	//plant:formed-ignores-witness value = s.Cluster == 0
	isNew := len(s.Catalog.Groups) == 0 && (s.Cluster == 0 || s.Serving)
	switch {
	case t.hasUnknownChange(s.Cluster, s.Latest) || later && counts:
		return fmt.Sprintf("the members %v", t.Membership.Members)
	case s.Cluster == 0 && !later:
		// The log may hold the entry that formed that very cluster, and not know it to be committed.
	case t.Cluster != s.Cluster && isNew:
		return fmt.Sprintf("cluster %016x", t.Cluster)
	}
	return ""
}

// HasRival reports whether a member of a second store is heard that neither store can yield to, because each
// has changed its members since they parted. Both then stop granting, since they would issue the same timestamps.
func (e *Evidence) HasRival(cluster ids.ClusterID, latest *view.Membership) bool {
	for _, t := range e.testimony {
		if t.FromMember && t.hasUnknownChange(cluster, latest) {
			return true
		}
	}
	return false
}

// MembersNamedBy returns the members that the first of some addresses to testify as a member has named, or nil.
func (e *Evidence) MembersNamedBy(addresses []ids.Address) []ids.Address {
	for _, address := range addresses {
		if t := e.testimony[address]; t.FromMember {
			return t.Membership.Members
		}
	}
	return nil
}
