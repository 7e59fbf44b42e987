package msg

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Succession is what a member of a restored cluster says in a call to the cluster that it has replaced.
type Succession struct {
	_                   struct{} `cbor:",toarray"`
	From                ids.Address
	Replaced, Successor ids.ClusterID
	Stopped             stamp.Timestamp  // By when the replaced cluster had stopped, if the operator was right.
	Restored            stamp.Timestamp  // When the caller's cluster was restored, by its own clocks. Zero before release 0.3.0.
	Real                bool             // The caller vouches that its cluster is no rehearsal.
	Ancestry            catalog.Ancestry // Of the caller's cluster. Empty before release 0.3.0.
}
