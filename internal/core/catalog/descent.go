package catalog

import (
	"cmp"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/cells"
)

// Descent says where a cluster's tenants came from. Members tell it to servers, which keep it: see server/ancestry.go.
type Descent struct {
	// Live says that the cluster has groups, and is no drill.
	Live     bool            `cbor:"1,keyasint,omitempty"`
	Ancestry Ancestry        `cbor:"2,keyasint,omitempty"`
	Restored stamp.Timestamp `cbor:"3,keyasint,omitempty"` // When the cluster was restored, by its own clocks.
	Partial  bool            `cbor:"4,keyasint,omitempty"` // See FounderUnknown.
	// Unsure says that the member's catalog has no groups, and may only lag. It is sent at any cluster version, and never saved.
	Unsure bool `cbor:"5,keyasint,omitempty" since:"6"`

	// Cells are some of the other cells, and Line is this one's ID. They tell a restore whom to ask, if its backup is older than the link.
	Cells []cells.Contact `cbor:"170,keyasint,omitempty" since:"5"`
	Line  ids.ClusterID   `cbor:"171,keyasint,omitempty" since:"5"`
}

// CellsInDescent keeps a Descent to a small datagram. Each of those cells names the rest.
const CellsInDescent = 3

// Descent returns the cluster's.
func (c *Catalog) Descent() Descent {
	d := Descent{Live: len(c.Groups) > 0 && !c.IsDrill(), Ancestry: c.Ancestry(), Restored: c.Horizon.RestoredAt, Partial: c.FounderUnknown()}
	if others := c.Cells.Others(); d.Live && len(others) > 0 {
		d.Cells, d.Line = others[:min(len(others), CellsInDescent)], c.Line()
	}
	return d
}

// Line returns the ID of the first cluster in the line of restores that led to this one, which may be this one itself.
func (c *Catalog) Line() ids.ClusterID {
	return cmp.Or(c.Founder, c.RestoredFrom.Replaced(), c.Cluster)
}

// Includes reports whether the cluster is known to have the tenants of another, whose own descent may be unknown.
func (d *Descent) Includes(other ids.ClusterID, its *Descent) bool {
	return d.Ancestry.HasAny(other) || its != nil && d.Ancestry.HasAny(its.Ancestry...)
}
