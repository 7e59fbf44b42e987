package report

import (
	"fmt"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Recollection is how far ahead of the clock the tenants of an earlier cluster were, by the files of some servers.
type Recollection struct {
	Cluster string        `json:"cluster"`
	Servers []ids.Address `json:"servers"`

	GroupsLeadMS  uint64                  `json:"groups_lead_ms"` // What wrong clocks had added to every offset.
	LeastOffsetMS uint64                  `json:"least_offset_ms"`
	MostOffsetMS  uint64                  `json:"most_offset_ms"`
	OffsetsMS     map[ids.TenantID]uint64 `json:"offsets_ms"` // Of the tenants that were advanced last.
}

func (r Recollection) String() string {
	return fmt.Sprintf("by the files of %s, cluster %s had timestamps up to %d s ahead", Abridge(r.Servers), r.Cluster, (r.GroupsLeadMS+r.MostOffsetMS+999)/1000)
}

// InitGoesBack are the words by which `tso init` knows that only recollections stand in its way.
const InitGoesBack = "`tso init` would send those timestamps back"
