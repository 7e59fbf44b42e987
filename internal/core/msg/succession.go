package msg

import (
	"cmp"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Succession is what a member of a restored cluster says in a call to the cluster that it has replaced. A server may
// say the same from its file.
type Succession struct {
	_                   struct{} `cbor:",toarray"`
	From                ids.Address
	Replaced, Successor ids.ClusterID
	Stopped             stamp.Timestamp  // By when the replaced cluster had stopped, if the operator was right.
	Restored            stamp.Timestamp  // When the caller's cluster was restored, by its own clocks. Zero before release 0.3.0.
	Real                bool             // The caller vouches that its cluster is no rehearsal.
	Ancestry            catalog.Ancestry // Of the caller's cluster. Empty before release 0.3.0.
}

// Replaces reports whether the successor has taken a cluster's place: it descends from that cluster, or they share an ancestor and
// the successor was restored later. Stopped cannot order two restores, since under --old-clocks-ahead an operator has typed it.
func (s Succession) Replaces(cluster ids.ClusterID, its catalog.Descent) bool {
	ancestry := append(catalog.Ancestry{s.Replaced}, s.Ancestry...)
	switch {
	case cluster == 0 || s.Successor == cluster:
		return false
	case ancestry.HasAny(cluster): // Of two that name each other, the earlier halts.
		return !its.Ancestry.HasAny(s.Successor) || cmp.Or(s.Restored, s.Stopped) > its.Restored
	}
	return its.Ancestry.HasAny(ancestry...) && !its.Ancestry.HasAny(s.Successor) && s.Restored > its.Restored
}
